#include "kernel/shed_shares.h"

#include <algorithm>

#include "os/clock.h"

namespace cw::kernel {
namespace {

constexpr Nanos kPlaceRests = kSecond;

static_assert(Share::kMostNamed == ShedShare::kMostNamed &&
              sizeof Share::factors == sizeof(packet::TagHash::Factors));

}  // namespace

ShedShares::ShedShares(Share* places) : places_(places) {
  for (uint32_t place = 0; places != nullptr && place < kMostShares; ++place) free_.push_back(place);
}

uint32_t ShedShares::set(uint32_t slot, const tap::Lapse& lapse, const tap::ShedPlan& plan, Nanos now) {
  for (Used& used : used_) {
    if (used.slot != slot || used.left_at < kForever) continue;
    if (used.lapse.shed == plan.share && used.lapse.key_print == plan.key_print) return used.place + 1;
    used.left_at = now;
  }
  if (plan.share.empty() || free_.empty()) return 0;
  const uint32_t place = free_.front();
  free_.pop_front();
  Share& share = places_[place] = {.level = plan.share.level,
                                   .named_count = static_cast<__u32>(plan.share.named.size())};
  std::ranges::copy(plan.factors, share.factors);
  std::ranges::copy(plan.share.named, share.named);
  used_.push_back(
      {place,
       slot,
       {tap::Lapse::Kind::kShed, lapse.side, now, now, 0, lapse.chain, {}, plan.share, plan.key_print}});
  return place + 1;
}

// A packet is counted before it passes on.
void ShedShares::count(const Tell& tell) {
  const Nanos start = io::monotonic_now();
  for (Used& used : used_) {
    const uint64_t packets = __atomic_load_n(&places_[used.place].packets, __ATOMIC_ACQUIRE);
    used.lapse.packets = packets - std::exchange(used.told, packets);
  }
  const Nanos end = io::monotonic_now();
  std::erase_if(used_, [&](Used& used) {
    used.lapse.to = end;
    if (used.lapse.packets > 0) tell(used.slot, used.lapse);
    used.lapse.from = start;
    const bool has_rested = start - kPlaceRests > used.left_at;
    if (has_rested) free_.push_back(used.place);
    return has_rested;
  });
}

void ShedShares::take_levels(ChainId chain, const std::function<void(const tap::ShedFilter::Counts&)>& take) {
  for (const Used& used : used_) {
    if (used.lapse.chain != chain) continue;
    tap::ShedFilter::Counts counts;
    for (size_t level = 0; LevelCount & count : places_[used.place].counts) {
      const auto [packets, tag, lead] = std::exchange(count, {});
      counts[level++] = {packets, tag, std::min(lead, packets)};
    }
    take(counts);
  }
}

}  // namespace cw::kernel
