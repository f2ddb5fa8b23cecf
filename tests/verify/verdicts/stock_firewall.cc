#include "tests/verify/verdicts/stock_firewall.h"

namespace cw::lab {
namespace {

using packet::kTcp;
using packet::kUdp;
using packet::Shape;

constexpr size_t kLasting = 12;
constexpr uint16_t kFirstServerPort = 10'000;
constexpr uint16_t kFirstClientPort = 30'000;

Shape shape_of(const Frame& frame) { return Shape(packet::parse(frame)); }

PacketSpec spec_of(const Shape& shape) {
  return {.connection = shape.ends,
          .payload = shape.data,
          .ip_id = static_cast<uint16_t>(shape.id),
          .tcp_seq = shape.seq,
          .tcp_ack = shape.ack,
          .tcp_flags = shape.flags};
}

}  // namespace

StockFirewall::StockFirewall(Permissions allowed, uint64_t seed) : allowed_(allowed), random_(seed) {
  for (size_t each = 0; each < kLasting; ++each)
    lasting_.push_back(add_talk(each % 3 == 0 ? kUdp : kTcp).inner.dest_port);
}

StockFirewall::Talk& StockFirewall::add_talk(uint8_t proto) {
  const auto number = static_cast<uint16_t>(talks_.size());
  Talk& talk = talks_[kFirstServerPort + number];
  talk.inner = talk.outer = make_connection(proto, "10.0.0.5", kFirstClientPort + number, "198.51.100.9",
                                            kFirstServerPort + number);
  if (may(kNat))
    talk.outer = make_connection(proto, "203.0.113.1", 65'000 - number, "198.51.100.9", talk.inner.dest_port);
  if (may(kNormalize) && proto == kTcp && random_.chance(0.7)) talk.offset = random_.bits();
  talk.sent = random_.bits();
  talk.answered = random_.bits();
  return talk;
}

Frame StockFirewall::make(const Connection& ends, size_t size, uint32_t seq, uint32_t ack, uint8_t flags) {
  Frame data(size);
  for (uint8_t& byte : data) byte = random_.bits();
  return build_frame({.connection = ends,
                      .payload = data,
                      .ip_id = next_id_++,
                      .tcp_seq = seq,
                      .tcp_ack = ack,
                      .tcp_flags = flags});
}

std::vector<Frame> StockFirewall::next_traffic() {
  const double lot = random_.between(0, 1);
  if (lot < 0.15) return {make(add_talk(kUdp).inner, 40)};
  if (lot < 0.17) {
    const Frame whole = make(add_talk(kUdp).inner, 2000);
    datagrams_[shape_of(whole).id].first = whole;
    return build_fragments(spec_of(shape_of(whole)), 1480);
  }
  if (lot < 0.18) lasting_[1 + random_.below(2)] = add_talk(kTcp).inner.dest_port;
  if (lot < 0.7 || last_talk_ == 0) last_talk_ = lasting_[random_.below(kLasting)];

  Talk& talk = talks_.at(last_talk_);
  const size_t size = 20 + random_.below(1400);
  const bool from_server = !talk.is_new && random_.chance(0.3);
  if (talk.inner.proto == kUdp) return {make(from_server ? packet::reversed(talk.outer) : talk.inner, size)};
  if (!std::exchange(talk.opened, true)) return {make(talk.inner, 0, talk.sent++, 0, packet::kTcpSyn)};
  if (!from_server)
    return {make(talk.inner, size, std::exchange(talk.sent, talk.sent + size), talk.answered)};
  const size_t answer = last_talk_ % 2 == 0 ? 0 : size;
  return {make(packet::reversed(talk.outer), answer, std::exchange(talk.answered, talk.answered + answer),
               talk.sent + talk.offset)};
}

Frame StockFirewall::answer_to(const Frame& blocked) const {
  const Shape shape = shape_of(blocked);
  if (shape.ends.proto == kUdp) return icmp_error(blocked, "192.0.2.1", 28);
  return build_frame({.connection = packet::reversed(shape.ends),
                      .tcp_seq = shape.ack,
                      .tcp_ack = shape.seq + 1,
                      .tcp_flags = packet::kTcpRst | packet::kTcpAck});
}

std::vector<StockFirewall::Output> StockFirewall::pass(Carried packet) {
  std::vector<Output> out;
  const Shape shape = shape_of(packet.frame);
  if (shape.fragment) {
    auto& [whole, parts] = datagrams_.at(shape.id);
    parts.push_back(packet);
    if (!may(kNormalize)) {
      PacketSpec spec = spec_of(shape_of(whole));
      spec.connection = talks_.at(spec.connection.dest_port).outer;
      out.push_back({{build_fragments(spec, 1480)[shape.follows ? 1 : 0], packet.holds}});
    } else if (parts.size() == 2) {
      out.push_back({{with_ends(whole, talks_.at(shape_of(whole).ends.dest_port).outer),
                      {parts[0].holds[0], parts[1].holds[0]}}});
    }
    return out;
  }
  if (random_.chance(0.01)) {
    if (may(kReject)) out.push_back({{answer_to(packet.frame), {}}, true});
    return out;
  }

  if (kept_) {
    const Shape kept = shape_of(kept_->frame);
    if (kept.ends == shape.ends && kept.seq + kept.size == shape.seq && shape.size != 0) {
      Frame data(kept.data.begin(), kept.data.end());
      data.insert(data.end(), shape.data.begin(), shape.data.end());
      PacketSpec joined = spec_of(random_.chance(0.5) ? kept : shape);
      joined.payload = data;
      joined.tcp_seq = kept.seq;
      packet = {build_frame(joined), {kept_->holds[0], packet.holds[0]}};
      kept_.reset();
      send_on(std::move(packet), out);
      return out;
    }
    out = flush();
  }
  if (may(kNormalize) && is_stream_data(shape) && random_.chance(0.5)) {
    kept_ = std::move(packet);
  } else {
    send_on(std::move(packet), out);
  }
  return out;
}

std::vector<StockFirewall::Output> StockFirewall::flush() {
  std::vector<Output> out;
  if (kept_) send_on(*std::exchange(kept_, std::nullopt), out);
  return out;
}

void StockFirewall::send_on(Carried packet, std::vector<Output>& out) {
  const Shape shape = shape_of(packet.frame);
  const bool from_client = shape.ends.dest_port < kFirstClientPort;
  Talk& talk = talks_.at(from_client ? shape.ends.dest_port : shape.ends.src_port);
  talk.is_new = false;
  Frame frame = rewritten(packet.frame, [&](Frame& bytes) {
    set_ends(&bytes[kIpAt], from_client ? talk.outer : packet::reversed(talk.inner));
    if (may(kNormalize)) packet::store_be16(&bytes[kIpAt + 4], random_.bits());
    if (shape.ends.proto != kTcp) return;
    uint8_t* number = &bytes[kIpAt + packet::kIpv4Size + (from_client ? 4 : 8)];
    packet::store_be32(number, packet::load_be32(number) + (from_client ? talk.offset : -talk.offset));
  });
  // The pieces of a joined segment do not each hold bytes of both.
  for (Frame& piece : packet.holds.size() == 1 ? cut(frame) : std::vector<Frame>{frame})
    out.push_back({{std::move(piece), packet.holds}});
}

std::vector<Frame> StockFirewall::cut(const Frame& whole) {
  const Shape shape = shape_of(whole);
  if (!may(kNormalize) || shape.size < 600 || random_.chance(0.5)) return {whole};
  PacketSpec spec = spec_of(shape);
  if (shape.ends.proto == kUdp) return build_fragments(spec, 512);
  std::vector<Frame> pieces;
  for (uint32_t from = 0; from < shape.size; from += 500) {
    spec.payload = shape.data.subspan(from, std::min(shape.size - from, 500U));
    spec.tcp_seq = shape.seq + from;
    pieces.push_back(build_frame(spec));
  }
  return pieces;
}

}  // namespace cw::lab
