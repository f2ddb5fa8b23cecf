#include "tests/captures/changes.h"

#include "packet/chatter.h"
#include "packet/segmenter.h"

namespace cw::test {

using packet::kTcp;
using packet::kUdp;

Trace call_traffic() { return call_and_queries(6 * kSecond, 100); }

Frame numbered_bytes(size_t from, size_t size) {
  Frame bytes(size);
  for (size_t i = 0; i < size; ++i) bytes[i] = (from + i) * 2654435761 >> 13;
  return bytes;
}

std::function<Trace()> bulk(Connection connection, size_t size) {
  return [=] {
    Trace trace;
    for (uint32_t i = 0; i < 900; ++i) {
      const Frame data = numbered_bytes(i * size, size);
      trace.push_back({kStart + i / 3 * 20 * kMillisecond,
                       lab::build_frame({.connection = connection,
                                         .payload = data,
                                         .ip_id = static_cast<uint16_t>(i),
                                         .tcp_seq = static_cast<uint32_t>(0xfff80000 + i * size)})});
    }
    return trace;
  };
}

Change each(const std::function<Frame(Frame)>& change) {
  return [=](Trace trace) {
    for (Packet& packet : trace) packet.bytes = change(packet.bytes);
    return trace;
  };
}

Change each_into(const std::function<std::vector<Frame>(const Frame&)>& change) {
  return [=](const Trace& trace) {
    Trace changed;
    for (const Packet& packet : trace) {
      for (Frame& frame : change(packet.bytes)) changed.push_back({packet.time, std::move(frame)});
    }
    return changed;
  };
}

Change then(const Change& first, const Change& second) {
  return [=](Trace trace) { return second(first(std::move(trace))); };
}

Trace unchanged(Trace trace) { return trace; }

Change wrapped(lab::Wrapping wrapping, uint32_t id) {
  return each([=](const Frame& frame) { return lab::wrap(frame, wrapping, id); });
}

Change header(size_t at, size_t count, const std::string& with) {
  return each([=](const Frame& frame) { return splice(frame, at, count, hex(with)); });
}

Change snapped(size_t size) {
  return [=](Trace trace) {
    for (Packet& packet : trace) {
      const size_t kept = std::min(size, packet.bytes.size());
      packet.bytes_cut += packet.bytes.size() - kept;
      packet.bytes.resize(kept);
    }
    return trace;
  };
}

Frame offloaded(Frame frame) {
  lab::leave_checksum_to_offload(frame);
  return frame;
}

Frame finished(Frame frame) {
  lab::fix_checksums(frame);
  return frame;
}

Change merged(size_t most) {
  return [=](const Trace& trace) {
    Trace out;
    for (const Packet& next : trace) {
      const packet::Parsed ours = packet::parse(next.bytes);
      const Bytes data = ours.body.subspan(ours.payload);
      Frame* last = out.empty() ? nullptr : &out.back().bytes;
      const size_t held = last == nullptr ? 0 : last->size() - kIp - ours.payload;
      const auto number = [&](const Frame& frame) {
        return ours.connection.proto == kTcp
                   ? packet::load_be32(&frame[kIp + ours.transport + 4])
                   : static_cast<uint32_t>(packet::load_be16(&frame[kIp + 4]) * data.size());
      };
      if (last == nullptr || held >= most * data.size() ||
          static_cast<uint32_t>(number(*last) + held) != number(next.bytes)) {
        out.push_back(next);
        continue;
      }
      last->insert(last->end(), data.begin(), data.end());
      const size_t size = last->size() - kIp;
      const bool ipv4 = ours.connection.family == 4;
      packet::store_be16(&(*last)[kIp + (ipv4 ? 2 : 4)], ipv4 ? size : size - packet::kIpv6Size);
      if (ours.connection.proto == kUdp)
        packet::store_be16(&(*last)[kIp + ours.transport + 4], size - ours.transport);
      lab::fix_checksums(*last);
      lab::leave_checksum_to_offload(*last);
    }
    return out;
  };
}

Change split(size_t size) {
  return each_into([=](const Frame& frame) {
    std::vector<Frame> pieces;
    const packet::Segmenter segmenter = packet::Segmenter::of(frame, size).value();
    for (size_t i = 0; i < segmenter.count(); ++i) {
      Frame& piece = pieces.emplace_back(frame.size());
      piece.resize(segmenter.write(i, piece).size());
    }
    return pieces;
  });
}

Change fragmented(size_t size) {
  return each_into([=](const Frame& frame) {
    const packet::Parsed whole = packet::parse(frame);
    const size_t id_at = whole.connection.family == 4 ? 4 : whole.payload;
    std::vector<Frame> pieces = lab::build_fragments({.connection = whole.connection,
                                                      .payload = whole.body.subspan(whole.payload),
                                                      .ip_id = packet::load_be16(&whole.body[id_at])},
                                                     size);
    std::ranges::reverse(pieces);
    return pieces;
  });
}

std::string sll2(int interface) { return fmt::format("08000000{:08x}000100060200000000010000", interface); }

Change twice(const std::string& first, const std::string& second) {
  return each_into([=](const Frame& frame) {
    return std::vector{splice(frame, 0, kIp, hex(first)), splice(frame, 0, kIp, hex(second))};
  });
}

Change logged(const std::vector<int>& hooks) {
  return each_into([=](const Frame& frame) {
    std::vector<Frame> records;
    for (const int hook : hooks) {
      Frame& record = records.emplace_back(
          splice(frame, 0, kIp, hex(fmt::format("02000005080001000800{:02x}0000000900", hook))));
      packet::store<uint16_t>(&record[12], record.size() - 12);
    }
    return records;
  });
}

Change with_chatter(const Frame& chatter, uint8_t sender) {
  return [=](Trace trace) {
    Frame frame = chatter;
    frame[11] = frame.back() = sender;
    for (Nanos time = sender * kMillisecond; time < 6 * kSecond; time += kSecond)
      trace.push_back({kStart + time, frame});
    sort_by_time(trace);
    return trace;
  };
}

Frame lldp() { return hex("0180c200000e02000000000188cc02070402000000000104020501"); }

Trace without_chatter(Trace trace) {
  std::erase_if(trace, [](const Packet& each) {
    return chatter_of(packet::parse(each.bytes)) != packet::Chatter::kNone;
  });
  return trace;
}

Frame routed(Frame frame) {
  --frame[kIp + 8];
  lab::fix_checksums(frame);
  return frame;
}

Trace joined(Trace trace) {
  std::ranges::stable_partition(trace, [](const Packet& packet) { return packet.bytes.size() > 100; });
  return trace;
}

}  // namespace cw::test
