#include "kernel/ip_ids.h"

#include <algorithm>

#include "packet/bytes.h"

namespace cw::kernel {
namespace {

using packet::load;

constexpr int kBucketBits = 15;
constexpr uint8_t kTcpSyn = 0x02;

uint64_t mixed(uint64_t hash, uint64_t word) { return (hash ^ hash >> 32 ^ word) * 0x9e3779b97f4a7c15; }

}  // namespace

IpIds::Pattern IpIds::pattern_after(const Last& last, const Last& now) {
  if (last.connection != now.connection || now.opens) return Pattern::kUnknown;
  if (last.id != now.id) return last.pattern == Pattern::kFixed ? Pattern::kUnknown : Pattern::kRising;
  // Some senders number the answer to a SYN apart from the rest, so the same id may be chance.
  if (last.opens) return Pattern::kUnknown;
  const bool may_be_copy = last.sequence == now.sequence && last.has_data == now.has_data;
  if (may_be_copy) return last.pattern;
  return last.pattern == Pattern::kRising ? Pattern::kUnknown : Pattern::kFixed;
}

IpIds::Pattern IpIds::note(uint32_t slot, const packet::Parsed& packet) {
  const Bytes tcp = packet.body.subspan(packet.transport);
  if (packet.connection.family != 4 || packet.connection.proto != packet::kTcp || packet.fragment ||
      tcp.size() < packet::kTcpSize) {
    return Pattern::kRising;
  }
  Last now{.connection =
               mixed(mixed(mixed(0, slot), load<uint64_t>(&packet.body[12])), load<uint32_t>(tcp.data())),
           .sequence = load<uint32_t>(&tcp[4]),
           .id = load<uint16_t>(&packet.body[4]),
           .opens = (tcp[packet::kTcpFlagsAt] & kTcpSyn) != 0,
           .has_data = packet.payload < packet.body.size()};
  buckets_.resize(size_t{1} << kBucketBits);
  Bucket& bucket = buckets_[now.connection >> (64 - kBucketBits)];
  Last* const last = std::ranges::find(bucket.begin(), bucket.end() - 1, now.connection, &Last::connection);
  now.pattern = pattern_after(*last, now);
  std::shift_right(bucket.begin(), last + 1, 1);
  bucket.front() = now;
  return now.pattern;
}

}  // namespace cw::kernel
