#include "verify/recover/exit_copies.h"

#include "verify/recover/shape.h"

namespace cw::recover {
namespace {

constexpr uint64_t kMixer = 0x9e37'79b9'7f4a'7c15;

// The queues get a quarter of the room, the tables as much, and so does each filter.
constexpr size_t kParts = 4;
constexpr size_t kFewestFilterWords = 1 << 14;

RecentNames filter_of(Nanos kept, size_t most_bytes) {
  return RecentNames(kept, std::max(most_bytes / kParts / (2 * sizeof(uint64_t)), kFewestFilterWords));
}

}  // namespace

ExitCopies::ExitCopies(const pb::Chain& chain, size_t most_bytes)
    : has_way_back_(has_way_back(chain)),
      most_bytes_(most_bytes),
      once_(filter_of(kMemory, most_bytes)),
      twice_(filter_of(kMemory, most_bytes)) {
  if (chain.more_exits().empty()) return;
  is_switched_ = {is_last_link_switched(chain, false), is_last_link_switched(chain, true)};
  if (!is_wanted()) return;
  const decide::Chain shape = shape_of(chain);
  kept_ = kept_by(shape.back().rules, has_two_headers(tap::Steering::of(chain).get(), shape.size()));
}

void ExitCopies::add(uint8_t instance, Name packet, Bounds time) {
  const bool is_back = has_way_back_ && (packet.envelope >> tap::Steering::kMarksAt & kBackMark) != 0;
  if (!is_switched_[is_back ? 1 : 0]) return;
  const uint64_t is_spoilt = packet.health == Health::kSpoilt ? 1 : 0;
  const uint64_t is_dead = packet.health == Health::kDead ? 2 : 0;
  const uint64_t kept = ((padded(packet.envelope) & kept_) << 2 | is_spoilt | is_dead) * kMixer;
  const Nanos width_ms = std::min<Nanos>((time.hi - time.lo) / kMillisecond + 1, UINT16_MAX);
  queues_[instance].push_back(
      {time.lo, packet.digest, static_cast<uint32_t>(kept >> 32), static_cast<uint16_t>(width_ms), instance});
  due_at_ = std::min(due_at_, time.lo);
  if (++queued_ * sizeof(Arrival) > most_bytes_ / kParts) pair_until(kForever);
}

void ExitCopies::advance(Nanos now) {
  if (now <= now_ || !is_wanted()) return;
  now_ = now;
  once_.advance(now);
  twice_.advance(now);
  if (!copies_.empty()) pair_until(now + kAhead);
  for (auto& [instance, queue] : queues_) {
    for (; !queue.empty() && queue.front().hi() + kMemory < now; --queued_) queue.pop_front();
  }
  if (now < swept_at_ + kMemory) return;
  swept_at_ = now;
  const auto is_over = [&](const auto& each) { return each.second.last + kMemory < now; };
  boost::unordered::erase_if(packets_, is_over);
  boost::unordered::erase_if(copies_, is_over);
  for (auto& [name, packets] : packets_)
    packets.too_old = std::max(packets.too_old, std::exchange(packets.aging, packets.count));
  if (packets_.empty()) packets_ = {};
  if (copies_.empty()) copies_ = {};
}

void ExitCopies::pair_until(Nanos time) {
  if (time < due_at_) return;
  std::vector<Arrival> due;
  due_at_ = kForever;
  for (auto& [instance, queue] : queues_) {
    for (; !queue.empty() && queue.front().lo <= time; --queued_, queue.pop_front())
      due.push_back(queue.front());
    if (!queue.empty()) due_at_ = std::min(due_at_, queue.front().lo);
  }
  if (!std::ranges::is_sorted(due, {}, &Arrival::lo)) std::ranges::stable_sort(due, {}, &Arrival::lo);
  for (const Arrival& arrival : due) pair(arrival);
}

void ExitCopies::pair(const Arrival& arrival) {
  if (const auto copies = copies_.find(arrival.digest); copies != copies_.end())
    copies->second.last = std::max(copies->second.last, arrival.hi());
  const uint64_t name = arrival.digest ^ uint64_t { arrival.kept } << 32;
  auto found = packets_.find(name);
  if (found == packets_.end()) {
    if (once_.may_have(name)) twice_.add(arrival.digest);
    if (table_bytes() > most_bytes_ / kParts) return once_.add(name);
    found = packets_.try_emplace(name).first;
  }
  Packets& packets = found->second;
  if (packets.last + kWindow < arrival.lo) packets.too_old = packets.count;
  packets.last = std::max(packets.last, arrival.hi());
  auto own = std::ranges::find(packets.next, arrival.instance, &std::pair<uint8_t, uint64_t>::first);
  if (own == packets.next.end()) own = packets.next.emplace(own, arrival.instance, 0);
  own->second = std::max(own->second, packets.too_old) + 1;
  if (own->second > packets.count) return void(++packets.count);
  Copies& copies = copies_[arrival.digest];
  copies = {std::max(copies.last, packets.last), copies.left + 1};
}

bool ExitCopies::has(Digest digest, Nanos now) {
  advance(now);
  pair_until(now + kAhead);
  return copies_.contains(digest) || twice_.may_have(digest);
}

bool ExitCopies::take(Digest digest, Nanos now) {
  if (!has(digest, now)) return false;
  if (const auto copies = copies_.find(digest); copies != copies_.end() && --copies->second.left == 0)
    copies_.erase(copies);
  return true;
}

}  // namespace cw::recover
