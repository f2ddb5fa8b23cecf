#include "kernel/ip_ids.h"

#include "packet/bytes.h"

namespace cw::kernel {
namespace {

using packet::load;

constexpr int kCacheBits = 14;
constexpr uint8_t kTcpSyn = 0x02;

uint64_t mixed(uint64_t hash, uint64_t word) { return (hash ^ hash >> 32 ^ word) * 0x9e3779b97f4a7c15; }

}  // namespace

// Untagged IPv4 and TCP with id 0, which is the one that nearly all such senders keep.
bool IpIds::may_tell(Bytes frame) {
  constexpr size_t kIp = packet::kEthernetSize;
  return frame.size() >= kIp + packet::kIpv4Size && load<uint16_t>(&frame[kIp + 4]) == 0 &&
         frame[kIp + 9] == packet::kTcp && packet::load_be16(&frame[kIp - 2]) == packet::kEtherIpv4;
}

IpIds::Pattern IpIds::note(uint32_t slot, const packet::Parsed& packet) {
  const Bytes tcp = packet.body.subspan(packet.transport);
  if (packet.connection.family != 4 || packet.connection.proto != packet::kTcp || packet.fragment ||
      tcp.size() < packet::kTcpSize || !packet::fragment_of(packet).forbidden) {
    return Pattern::kRising;
  }
  // Linux answers a SYN with id 0, and counts from then on.
  if ((tcp[packet::kTcpFlagsAt] & kTcpSyn) != 0) return Pattern::kRising;

  Last now{mixed(mixed(mixed(0, slot), load<uint64_t>(&packet.body[12])), load<uint32_t>(tcp.data())),
           load<uint32_t>(&tcp[4]), load<uint16_t>(&packet.body[4])};
  last_.resize(size_t{1} << kCacheBits);
  Last& last = last_[now.connection >> (64 - kCacheBits)];
  if (last.connection != now.connection) {
    now.pattern = now.id == 0 ? Pattern::kUnknown : Pattern::kRising;
  } else if (last.id != now.id) {
    now.pattern = Pattern::kRising;
  } else {
    const bool is_copy = last.sequence == now.sequence && last.pattern == Pattern::kRising;
    now.pattern = is_copy ? Pattern::kRising : Pattern::kFixed;
  }
  last = now;
  return now.pattern;
}

}  // namespace cw::kernel
