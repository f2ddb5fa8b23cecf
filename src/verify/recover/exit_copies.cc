#include "verify/recover/exit_copies.h"

#include "tap/records.h"
#include "tap/steering.h"

namespace cw::recover {

ExitCopies::ExitCopies(const pb::Chain& chain) : has_way_back_(has_way_back(chain)) {
  if (chain.more_exits().empty()) return;
  is_switched_ = {is_last_link_switched(chain, false), is_last_link_switched(chain, true)};
}

std::optional<std::pair<Digest, Nanos>> ExitCopies::add(uint8_t instance, const Sighting& packet,
                                                        const std::optional<tap::KeyedName>& former,
                                                        Bounds bounds) {
  const bool is_back = has_way_back_ && (packet.envelope >> tap::Steering::kMarksAt & kBackMark) != 0;
  if (!is_switched_[is_back ? 1 : 0]) return std::nullopt;
  const Logged own{instance, bounds.lo, bounds.hi};
  const std::array both{tap::mac_term(packet), former ? tap::mac_term(*former) : 0};
  const std::span names = std::span(both).first(former ? 2 : 1);
  for (const uint64_t name : names) {
    const Logged* twin = logged_.find(name);
    if (twin == nullptr || twin->instance == instance || twin->hi + kWindow < own.lo ||
        own.hi + kWindow < twin->lo)
      continue;
    const std::pair copy(former ? former->digest : packet.digest, std::max(twin->hi, own.hi));
    copies_.emplace(std::min(twin->lo, own.lo), Copy{copy.first, {*twin, own}});
    for (const uint64_t each : names) logged_.erase(each);
    while (copies_.size() > kMostCopies || copies_.begin()->first < copies_.rbegin()->first - kMemory)
      copies_.erase(copies_.begin());
    return copy;
  }
  for (const uint64_t name : names) logged_.put(name, own, own.lo);
  return std::nullopt;
}

void ExitCopies::rename(const std::function<Digest(Digest)>& renamed) {
  for (auto& [time, copy] : copies_) copy.digest = renamed(copy.digest);
}

bool ExitCopies::take(const decide::Finding& injection) {
  const decide::Seen& seen = injection.seen;
  const bool is_flood = injection.counted > 0;
  const auto fits = [&](const Logged& twin) {
    return (is_flood || twin.instance == seen.source.instance) && twin.lo <= seen.hi && seen.lo <= twin.hi;
  };
  const size_t wanted = std::max(injection.counted, 1U);
  std::vector<decltype(copies_)::iterator> taken;
  for (auto each = copies_.lower_bound(seen.lo - 2 * kWindow);
       each != copies_.end() && each->first <= seen.hi && taken.size() < wanted; ++each) {
    if ((is_flood || each->second.digest == injection.digest) &&
        std::ranges::any_of(each->second.twins, fits))
      taken.push_back(each);
  }
  if (taken.size() < wanted) return false;
  for (const auto each : taken) copies_.erase(each);
  return true;
}

}  // namespace cw::recover
