#pragma once

#include <map>

#include "tap/records.h"
#include "verify/fifo.h"

namespace cw::verify {

// One tap's lapses, on the timeline, for all the chains that use it. Each chain reads them when it next has
// work, so idle chains pay nothing. The oldest are merged and not dropped, since a forgotten loss of the
// tap's own would read as tampering.
class LapseHistory {
 public:
  // A new session is sent all the tap's lapses again, and they must not be budgets twice.
  void begin_session() { known_through_ = heard_through_; }
  void begin_boot() { known_through_ = heard_through_ = {}; }

  void add(tap::Lapse lapse, Nanos offset) {
    const Cause cause{lapse.kind, lapse.side, lapse.chain};
    if (const auto known = known_through_.find(cause);
        known != known_through_.end() && lapse.to <= known->second)
      return;
    Nanos& heard = heard_through_.try_emplace(cause, lapse.to).first->second;
    heard = std::max(heard, lapse.to);

    lapse.from += offset;
    lapse.to += offset;
    recent_.push(lapse);
    if (recent_.size() <= kMost) return;
    const tap::Lapse& old = recent_.front();
    if (const auto [merged, is_new] = merged_.try_emplace({old.kind, old.side, old.chain}, old); !is_new) {
      merged->second = {old.kind,
                        old.side,
                        std::min(merged->second.from, old.from),
                        std::max(merged->second.to, old.to),
                        merged->second.packets + old.packets,
                        old.chain};
    }
    recent_.pop();
    ++first_;
  }

  // Visits those from `position` on, and moves it to the end.
  template <typename Visit>
  void read(uint64_t& position, Visit visit) const {
    if (position < first_) {
      for (const auto& [key, lapse] : merged_) visit(lapse);
      position = first_;
    }
    for (; position < first_ + recent_.size(); ++position) visit(recent_[position - first_]);
  }

 private:
  static constexpr size_t kMost = 2048;
  using Cause = std::tuple<tap::Lapse::Kind, tap::Side, ChainId>;

  Fifo<tap::Lapse> recent_;
  uint64_t first_ = 0;
  std::map<Cause, tap::Lapse> merged_;
  std::map<Cause, Nanos> heard_through_;  // On the tap's clock.
  std::map<Cause, Nanos> known_through_;  // The same, before this session.
};

}  // namespace cw::verify
