#pragma once

#include <map>

#include "tap/records.h"
#include "verify/fifo.h"

namespace cw::verify {

// One tap's lapses, for all the chains that use it. Each chain reads them when it next has
// work, so idle chains pay nothing. The oldest are merged and not dropped, since a forgotten loss of the
// tap's own would read as tampering.
class LapseHistory {
 public:
  // A new session is sent all the tap's lapses again, and they must not be budgets twice.
  void begin_session() { known_through_ = heard_through_; }
  void begin_boot() { known_through_ = heard_through_ = {}; }

  void add(const tap::Lapse& lapse, Nanos offset) {
    const Cause cause{lapse.kind, lapse.side, lapse.chain};
    if (const auto known = known_through_.find(cause);
        known != known_through_.end() && lapse.to <= known->second)
      return;
    Nanos& heard = heard_through_.try_emplace(cause, lapse.to).first->second;
    heard = std::max(heard, lapse.to);

    recent_.push({lapse, offset});
    if (recent_.size() <= kMost) return;
    const auto [old, old_offset] = recent_.front();
    if (const auto [entry, is_new] = merged_.try_emplace({old.kind, old.side, old.chain}, recent_.front());
        !is_new) {
      auto& [merged, merged_offset] = entry->second;
      const Nanos shift = std::exchange(merged_offset, old_offset) - old_offset;
      merged.from = std::min(merged.from + shift, old.from);
      merged.to = std::max(merged.to + shift, old.to);
      merged.packets += old.packets;
    }
    recent_.pop();
    ++first_;
  }

  // Visits those from `position` on, each with its offset to the timeline, and moves it to the end.
  template <typename Visit>
  void read(uint64_t& position, Visit visit) const {
    if (position < first_) {
      for (const auto& [key, each] : merged_) std::apply(visit, each);
      position = first_;
    }
    for (; position < first_ + recent_.size(); ++position) std::apply(visit, recent_[position - first_]);
  }

 private:
  static constexpr size_t kMost = 2048;
  using Cause = std::tuple<tap::Lapse::Kind, tap::Side, ChainId>;
  using Placed = std::pair<tap::Lapse, Nanos>;

  Fifo<Placed> recent_;
  uint64_t first_ = 0;
  std::map<Cause, Placed> merged_;
  std::map<Cause, Nanos> heard_through_;  // On the tap's clock.
  std::map<Cause, Nanos> known_through_;  // The same, before this session.
};

}  // namespace cw::verify
