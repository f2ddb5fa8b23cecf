#pragma once

#include "kernel/reader.h"
#include "lab/traffic/packet_builder.h"

namespace cw::kernel {

using Packet = std::vector<uint8_t>;

inline Packet in_vxlan(Packet frame, uint32_t vni) {
  frame.insert(frame.begin(), packet::kVxlanSize, 0);
  packet::write_vxlan(frame.data(), vni);
  return frame;
}

inline Packet numbered_frame(uint16_t number, size_t payload = 20) {
  return lab::build_frame({.connection = lab::make_connection(packet::kUdp, "192.0.2.1", 9, "192.0.2.2", 53),
                           .payload = Packet(payload, 'x'),
                           .ip_id = number});
}

// `size` bytes of one TCP stream, from `offset` on.
inline Packet stream_frame(size_t offset, size_t size, uint16_t ip_id) {
  Packet payload(size);
  for (size_t i = 0; i < size; ++i) payload[i] = (offset + i) % 251;
  return lab::build_frame({.connection = lab::make_connection(packet::kTcp, "192.0.2.1", 9, "192.0.2.2", 80),
                           .payload = payload,
                           .ip_id = ip_id,
                           .tcp_seq = static_cast<uint32_t>(offset)});
}

inline Packet unfragmentable(Packet frame) {
  frame[packet::kEthernetSize + 6] |= 0x40;
  lab::fix_checksums(frame);
  return frame;
}

// One arrival for each packet. They last as long as the cutter's buffers.
inline std::vector<tap::Arrival> cut_apart(std::span<const tap::Arrival> arrivals, tap::Cutter& cutter) {
  std::vector<tap::Arrival> all;
  for (const tap::Arrival& arrival : arrivals)
    arrival.merged != nullptr ? cutter.cut(arrival, *arrival.merged, all) : all.push_back(arrival);
  return all;
}

struct RecordingSink : Sink {
  void take(tap::Side side, std::span<const tap::Arrival> arrivals) override {
    tap::Cutter cutter;
    for (const tap::Arrival& arrival : cut_apart(arrivals, cutter)) {
      got[static_cast<size_t>(side)].emplace_back(arrival.datagram.begin(), arrival.datagram.end());
      Packet& before = aliases[static_cast<size_t>(side)].emplace_back(got[static_cast<size_t>(side)].back());
      const std::span<uint8_t> frame = std::span(before).subspan(std::min(before.size(), packet::kVxlanSize));
      if (arrival.raised_id.by != 0 || packet::may_have_chosen_id(packet::parse(frame)))
        packet::restore_id(frame, arrival.raised_id);
      times.push_back(arrival.time);
      outer_ecn = arrival.outer_ecn;
      is_nameless = arrival.is_nameless;
      story += (arrival.astray ? "IO" : "io")[static_cast<size_t>(side)];
    }
  }

  void add_lapse(const tap::Lapse& lapse) override {
    if (lapse.kind == tap::Lapse::Kind::kSendFailed && lapse.packets == 0) return unread.push_back(lapse);
    lapses.push_back(lapse);
    story += 'L';
  }

  void miss_unselected(ChainId /*chain*/, uint64_t packets, Nanos /*time*/) override {
    unselected += packets;
    story += 'U';
  }

  uint64_t unlogged(ChainId chain) const {
    uint64_t packets = 0;
    for (const tap::Lapse& lapse : lapses) packets += lapse.chain == chain ? lapse.packets : 0;
    return packets;
  }

  std::array<std::vector<Packet>, 2> got;      // By side.
  std::array<std::vector<Packet>, 2> aliases;  // The same, before Linux may have chosen their ids.
  std::vector<Nanos> times;
  std::vector<tap::Lapse> lapses;
  std::vector<tap::Lapse> unread;  // Those that say only that a port's guest has read nothing.
  uint64_t unselected = 0;
  uint8_t outer_ecn = 0;     // Of the last.
  bool is_nameless = false;  // Likewise.
  std::string story;         // A letter for each packet or lapse. One that is astray has a capital.
};

}  // namespace cw::kernel
