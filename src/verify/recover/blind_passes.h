#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "decide/output.h"
#include "verify/recover/point_log.h"
#include "verify/spells.h"

namespace cw::recover {

// Follows packets past a blind tap. Each is missing on the hop above it, and unless it was lost it is extra
// on a link below. So such a gap can hide the loss of only those that do not turn up.
class BlindPasses {
 public:
  void add_gap(Bounds time) { gaps_.add(time.lo, time.hi); }

  // Whether that packet may have passed such a tap.
  bool is_near(const decide::Seen& seen) const {
    return gaps_.overlap(seen.lo - decide::kStallLimit, seen.hi + decide::kStallLimit);
  }

  // These two are for a packet that is near a gap.
  void turn_up(int link, uint64_t digest) { turned_up_[digest] |= 1U << link; }
  // When it may have entered the link that lost it, unless it has turned up. A function may have held it, and
  // it may have come out in the place of an earlier twin.
  std::optional<Bounds> lose(int hop, const decide::Seen& entry, uint64_t digest) {
    const auto found = turned_up_.find(digest);
    if (const uint32_t below = found == turned_up_.end() ? 0 : found->second & ~1U << hop; below != 0) {
      found->second &= ~(below & -below);
      if (found->second == 0) turned_up_.erase(found);
      return std::nullopt;
    }
    ++lost_;
    const auto later = gaps_.overlapping(entry.hi, entry.hi + decide::kStallLimit);
    const Nanos held_until =
        later.empty() ? entry.hi : std::min(later.back().to, entry.hi + decide::kStallLimit);
    return Bounds{entry.lo - decide::kStallLimit, held_until};
  }

  // It should then be emptied, and its gaps stand for any losses.
  bool is_full() const { return turned_up_.size() + lost_ > kMostFollowed; }
  std::span<const verify::Spells::Spell> gaps() const { return gaps_.overlapping(kLongAgo, kForever); }

  void forget_before(Nanos time) {
    if (gaps_.empty()) return;
    gaps_.forget_before(time);
    if (gaps_.empty()) *this = {};
  }

  size_t bytes() const { return turned_up_.bucket_count() * sizeof(decltype(turned_up_)::value_type); }

 private:
  static constexpr size_t kMostFollowed = 200'000;

  verify::Spells gaps_;
  boost::unordered_flat_map<uint64_t, uint32_t> turned_up_;  // By digest, a bit for each link.
  size_t lost_ = 0;
};

}  // namespace cw::recover
