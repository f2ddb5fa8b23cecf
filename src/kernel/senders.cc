#include "kernel/senders.h"

#include <algorithm>

#include "packet/bytes.h"

namespace cw::kernel {
namespace {

using packet::load;

constexpr int kBucketBits = 15;
constexpr uint8_t kTcpSyn = 0x02;

uint64_t mixed(uint64_t hash, uint64_t word) { return (hash ^ hash >> 32 ^ word) * 0x9e3779b97f4a7c15; }

uint64_t hash_of(uint32_t slot, const packet::Parsed& packet) {
  const Bytes addresses =
      packet.connection.family == 4 ? packet.body.subspan(12, 8) : packet.body.subspan(8, 32);
  uint64_t hash = mixed(0, slot);
  for (size_t at = 0; at < addresses.size(); at += 8) hash = mixed(hash, load<uint64_t>(&addresses[at]));
  return mixed(hash, load<uint32_t>(&packet.body[packet.transport]));
}

}  // namespace

Senders::Habits Senders::note(uint32_t slot, const packet::Parsed& packet) {
  const Bytes tcp = packet.body.subspan(packet.transport);
  if (packet.connection.proto != packet::kTcp || packet.fragment || tcp.size() < packet::kTcpSize) return {};
  const bool opens = (tcp[packet::kTcpFlagsAt] & kTcpSyn) != 0;
  Last now{.connection = hash_of(slot, packet),
           .sequence = load<uint32_t>(&tcp[4]),
           .id = load<uint16_t>(&packet.body[4]),
           .has_data = packet.payload < packet.body.size(),
           .had_ae = !opens && (tcp[packet::kTcpFlagsAt - 1] & 1) != 0,
           .lacked_cwr = opens || (tcp[packet::kTcpFlagsAt] & packet::kTcpCwr) == 0};
  buckets_.resize(size_t{1} << kBucketBits);
  Bucket& bucket = buckets_[now.connection >> (64 - kBucketBits)];
  Last* const last = std::ranges::find(bucket.begin(), bucket.end() - 1, now.connection, &Last::connection);
  const bool known = last->connection == now.connection && !opens;
  if (known) {
    const bool may_be_copy = last->sequence == now.sequence && last->has_data == now.has_data;
    now.one_id = last->id == now.id && (!may_be_copy || last->one_id);
    now.had_ae |= last->had_ae;
    now.lacked_cwr |= last->lacked_cwr;
  } else {
    now.one_id = now.id == 0;  // Nearly every sender that keeps one id keeps that one.
  }
  std::shift_right(bucket.begin(), last + 1, 1);
  bucket.front() = now;
  return {now.one_id, now.had_ae || (known && !now.lacked_cwr)};
}

}  // namespace cw::kernel
