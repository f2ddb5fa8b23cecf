#include "verify/exit_copies.h"

#include "tap/records.h"
#include "tap/steering.h"

namespace cw::verify {

ExitCopies::ExitCopies(const pb::Chain& chain) : has_way_back_(has_way_back(chain)) {
  if (chain.more_exits().empty()) return;
  is_switched_ = {is_last_link_switched(chain, false), is_last_link_switched(chain, true)};
}

void ExitCopies::add(decide::Source source, std::span<const Sighting> packets, Nanos offset, Nanos error) {
  if (!is_switched_[0] && !is_switched_[1]) return;
  for (const Sighting& packet : packets) {
    if (!is_switched_[has_way_back_ && (packet.envelope >> tap::Steering::kMarksAt & kBackMark) != 0 ? 1 : 0])
      continue;
    const Logged own{source.instance, packet.time + offset - error, packet.time + offset + error};
    const uint64_t key = tap::mac_term(packet);
    const Logged* twin = logged_.find(key);
    if (twin == nullptr || twin->instance == own.instance || twin->hi + kWindow < own.lo ||
        own.hi + kWindow < twin->lo) {
      logged_.put(key, own, own.lo);
      continue;
    }
    copies_.emplace(std::min(twin->lo, own.lo), Copy{packet.tag, {*twin, own}});
    logged_.erase(key);
    while (copies_.size() > kMostCopies || copies_.begin()->first < copies_.rbegin()->first - kMemory)
      copies_.erase(copies_.begin());
  }
}

bool ExitCopies::take(const decide::Finding& injection, Tag own_tag) {
  const decide::Seen& seen = injection.seen;
  const bool is_flood = injection.counted > 0;
  const auto fits = [&](const Logged& twin) {
    return (is_flood || twin.instance == seen.source.instance) && twin.lo <= seen.hi && seen.lo <= twin.hi;
  };
  const size_t wanted = std::max(injection.counted, 1U);
  std::vector<decltype(copies_)::iterator> taken;
  for (auto each = copies_.lower_bound(seen.lo - 2 * kWindow);
       each != copies_.end() && each->first <= seen.hi && taken.size() < wanted; ++each) {
    if ((is_flood || each->second.tag == seen.connection || each->second.tag == own_tag) &&
        std::ranges::any_of(each->second.twins, fits))
      taken.push_back(each);
  }
  if (taken.size() < wanted) return false;
  for (const auto each : taken) copies_.erase(each);
  return true;
}

}  // namespace cw::verify
