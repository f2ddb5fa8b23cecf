#include "verify/told_before.h"

#include "verify/copy_group.h"

namespace cw::verify {

void ToldBefore::resume(std::span<const BlockName> doubted, Nanos began, Nanos complete_from) {
  for (const BlockName& block : doubted) blocks_[block] = {began, true};
  complete_from_ = std::max(complete_from_, std::min(complete_from, began));
  resumed_complete_from_ = complete_from;
}

// One that is awaited is never given up, or it would be told again.
void ToldBefore::add(const Half& half, bool awaited) {
  if (halves_.size() - awaited_ >= 2 * Notes::kMostHalves) {
    size_t too_many = halves_.size() - awaited_ - Notes::kMostHalves;
    std::erase_if(halves_, [&](const Told& told) {
      if (told.awaited || too_many == 0) return false;
      --too_many;
      complete_from_ = std::max(complete_from_, told.half.until);
      return true;
    });
  }
  halves_.push_back({half, awaited});
  awaited_ += awaited;
}

bool ToldBefore::take(const Half& half, bool exactly) {
  if (awaited_ == 0) return false;
  if (!exactly && take(half, true)) return true;
  const bool any = half.digest == Half::kAnyDigest;
  const auto same = [&](const Half& told) {
    if (any) return told.point == half.point + (told.missing ? 0 : 1);
    return told.digest == half.digest && told.point == half.point && told.missing == half.missing &&
           (!exactly || told.paired == half.paired);
  };
  const auto found = std::ranges::find_if(halves_, [&](const Told& told) {
    return told.awaited && !(any && told.lent) && same(told.half) &&
           told.half.since <= half.until + kClockError && half.since <= told.half.until + kClockError;
  });
  if (found == halves_.end()) return false;
  if (any) return found->lent = true;
  found->awaited = false;
  --awaited_;
  return true;
}

bool ToldBefore::tell(const Notes& notes) {
  for (const Half& half : notes.halves) add(half, false);
  complete_from_ = std::max(complete_from_, notes.unlisted_until);
  return !notes.halves.empty() || notes.unlisted_until > kLongAgo;
}

bool ToldBefore::tell(BlockName block, Nanos time, const Notes& notes) {
  const bool doubted = std::ranges::any_of(notes.groups, &CopyGroup::spoils);
  if (doubted) blocks_[block] = {time, true};
  return doubted;
}

void ToldBefore::skip(BlockName block, Nanos time, const Notes& notes) {
  if (!notes.groups.empty() && !notes.retold)
    blocks_.try_emplace(block, Block{time, false}).first->second.time = time;
}

void ToldBefore::trim_range(Verdict& verdict) const {
  for (; verdict.blocks_before > 0; --verdict.blocks_before) {
    const auto first = blocks_.find({verdict.flow, verdict.block - verdict.blocks_before});
    if (first == blocks_.end() || first->second.doubted) break;
  }
}

std::vector<BlockName> ToldBefore::doubted() const {
  std::vector<BlockName> names;
  for (const auto& [name, block] : blocks_) {
    if (block.doubted) names.push_back(name);
  }
  return names;
}

std::vector<Half> ToldBefore::halves(size_t point) const {
  std::vector<Half> halves;
  for (const Told& told : halves_) {
    if (told.half.point == point) halves.push_back(told.half);
  }
  return halves;
}

void ToldBefore::forget_before(Nanos time) {
  std::erase_if(blocks_, [&](const auto& each) { return each.second.time < time; });
  std::erase_if(halves_, [&](const Told& told) { return told.half.until < time; });
  awaited_ = std::ranges::count_if(halves_, &Told::awaited);
  if (complete_from_ < time) complete_from_ = kLongAgo;
}

}  // namespace cw::verify
