#include "captures/inside.h"

namespace cw::verify {
namespace {

constexpr size_t kMinSweepPeriod = 1 << 12;

}  // namespace

void Inside::enter(uint64_t name, Entry entry) { coming_.emplace_back(name, entry); }

std::optional<Inside::Entry> Inside::leave(uint64_t name, Nanos since, Nanos until) {
  const auto found = classes_.find(name);
  if (found == classes_.end()) return std::nullopt;
  auto& [all, gone] = found->second;
  while (gone + 1 < all.size() && all[gone].hi < since) ++gone;
  const Entry oldest = all[gone];
  if (oldest.lo > until) return std::nullopt;
  if (++gone == all.size()) {
    classes_.erase(found);
  } else if (2 * gone > all.size()) {
    all.erase(all.begin(), all.begin() + static_cast<ptrdiff_t>(std::exchange(gone, 0)));
  }
  return oldest;
}

void Inside::advance(Nanos since, Nanos until) {
  for (; !coming_.empty() && coming_.front().second.lo <= until; coming_.pop_front()) {
    classes_[coming_.front().first].all.push_back(coming_.front().second);
    if (until_sweep_-- > 0) continue;
    boost::unordered::erase_if(classes_, [&](const auto& each) { return each.second.all.back().hi < since; });
    until_sweep_ = std::max(kMinSweepPeriod, classes_.bucket_count());
  }
}

}  // namespace cw::verify
