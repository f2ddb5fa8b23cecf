#pragma once

#include <deque>
#include <map>

#include "tap/records.h"
#include "verify/fifo.h"

namespace cw::verify {

// One tap's lapses, for all the chains that use it. Each chain reads them when it next has work, so idle
// chains pay nothing. The oldest are merged and not dropped, since a forgotten loss of the tap's own would
// read as tampering. Each chain has its own room, so another's lapses merge none of its.
class LapseHistory {
 public:
  // How many a reader has had of its chain's, and of those that name no chain.
  struct Position {
    uint64_t own = 0;
    uint64_t shared = 0;
  };

  // A new session is sent all the tap's lapses again, and they must not be budgets twice.
  void begin_session() { known_through_ = heard_through_; }
  void begin_boot() { known_through_ = heard_through_ = {}; }

  void add(const tap::Lapse& lapse, Nanos offset, Nanos error);

  // Visits those from `position` on, each with its offset to the timeline and the error of that, and moves it
  // to the end.
  void read(ChainId chain, Position& position, const auto& visit) const {
    shared_.read(position.shared, visit);
    if (const auto own = by_chain_.find(chain); own != by_chain_.end()) own->second.read(position.own, visit);
  }

 private:
  using Cause = std::tuple<tap::Lapse::Kind, tap::Side, ChainId>;

  struct Placed {
    tap::Lapse lapse;
    Nanos offset;
    Nanos error;
    uint64_t number;  // Of the last that it stands for.

    void merge(const Placed& later);
  };

  struct List {
    Fifo<Placed> recent;
    uint64_t first = 0;
    std::map<Cause, std::deque<Placed>> merged;

    void add(const tap::Lapse& lapse, Nanos offset, Nanos error, size_t most);

    void read(uint64_t& position, const auto& visit) const {
      for (auto cause = merged.begin(); position < first && cause != merged.end(); ++cause) {
        for (const Placed& each : cause->second) {
          if (each.number >= position) visit(each.lapse, each.offset, each.error);
        }
      }
      for (position = std::max(position, first); position < first + recent.size(); ++position) {
        const Placed& each = recent[position - first];
        visit(each.lapse, each.offset, each.error);
      }
    }
  };

  List shared_;
  std::map<ChainId, List> by_chain_;
  std::map<Cause, Nanos> heard_through_;  // On the tap's clock.
  std::map<Cause, Nanos> known_through_;  // The same, before this session.
};

}  // namespace cw::verify
