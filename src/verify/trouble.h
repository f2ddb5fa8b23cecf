#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <ranges>

#include "tap/records.h"
#include "verify/checkpoint.h"
#include "verify/layout.h"
#include "verify/spells.h"
#include "verify/stalls.h"
#include "verify/trace_stream.h"
#include "verify/wake.h"

namespace cw::verify {

// The times in which one point cannot vouch for itself, and how many packets each of them may explain.
class Trouble {
 public:
  // What a packet asks of a budget: to have been missed at some time in this span.
  struct Claim {
    enum Use : uint8_t {
      kLost,    // It went missing at a hop.
      kPassed,  // The same, but it was seen further on.
      kExtra,
    };

    Use use;
    Nanos from;
    Nanos to;
    Nanos sent_on_by = kLongAgo;  // By the tap above, if it is lost.

    Claim merged(const Claim& other) const {
      return {use, std::min(from, other.from), std::max(to, other.to),
              std::max(sent_on_by, other.sent_on_by)};
    }
    bool operator==(const Claim&) const = default;
  };
  using Claims = std::array<std::optional<Claim>, 3>;  // All those of each use, as one.

  // Some excused packets, any of which may be the one that a later finding is really about.
  struct Blame {
    using Flow = std::pair<uint32_t, uint64_t>;  // As Home::whole_flow().

    struct Blocks {
      uint64_t first;
      uint64_t last;
    };

    boost::container::flat_map<Flow, Blocks> by_flow;
    boost::container::flat_set<Tag> tags;  // Two are enough.
    bool lacks_flows = false;  // There were too many to keep, so any flow may have had one in any block.
    Points skipped_with = 0;   // The points that they passed unlogged.

    void add(Tag tag);
    void add(Flow flow, uint64_t block);
    void add(const Blame& other);
    void keep_few();
  };

  // A lapse in which the tap lost or missed packets.
  struct Budget {
    tap::Lapse::Kind kind;
    Nanos from;
    Nanos to;
    uint64_t missing;  // How many it may still excuse.
    uint64_t extra;
    uint64_t packets;  // How many it could at first.
    Nanos ended;       // On the tap's clock, which names it to any verifier.
    bool borrowed = false;
    Claims paid;
    Blame blame;

    // The missing packets that it was spent on: so many, of the runs before that one at their hop's upper
    // end.
    boost::container::small_vector<std::pair<RunId, uint64_t>, 1> spent;

    bool granted = false;  // Its hop's MissedParts has counted it.

    void spend(RunId before, uint64_t count);
    void refund();
  };

  // These take times that are good to half of kClockError.
  void add(const tap::Lapse& lapse, Nanos ended);
  void add_blind(Nanos from, Nanos to);

  // The blindness before a log began, when the tap may have run with other settings. No flood causes it.
  void add_unset(Nanos from, Nanos to);

  // An earlier point has passed merged packets unlogged, which may be cut on either side of this one. A
  // replay is given all of this budget again.
  void borrow(const tap::Lapse& lapse);

  // The tagger's packets were matched without evidence. If `short_of_some`, too few were found.
  void add_guess(Nanos from, Nanos to, bool short_of_some);

  bool blind(Nanos from, Nanos to) const { return blind_.overlap(from, to); }
  bool unset(Nanos from, Nanos to) const { return unset_.overlap(from, to); }
  bool unwatched(Nanos from, Nanos to) const { return unwatched_.overlap(from, to); }  // By its own word.
  bool guessed(Nanos from, Nanos to) const { return guessed_.overlap(from, to); }
  bool guessed_short(Nanos from, Nanos to) const { return guessed_short_.overlap(from, to); }

  // Whether a packet of that time may have reached the point and not be in its log; may have gone on from it
  // without being so; or may be in its log and not have gone on.
  bool missed(Nanos from, Nanos to) const {
    return passed_unlogged(from, to) || overflows_.overlap(from, to);
  }
  bool passed_unlogged(Nanos from, Nanos to) const { return blind(from, to) || unlogged_.overlap(from, to); }
  bool lapsed_unlogged(Nanos from, Nanos to) const { return unlogged_.overlap(from, to); }
  bool failed_to_send(Nanos from, Nanos to) const { return send_failures_.overlap(from, to); }

  // Whether it may have lost packets of that time, and has not said that it passed any on.
  bool only_lost(Nanos from, Nanos to) const { return missed(from, to) && !unlogged_.overlap(from, to); }

  // Whether it may have been blind then, however long ago, and whether lapses of that time have been
  // forgotten.
  bool was_blind(Nanos from, Nanos to) const { return blind(from, to) || from < blindness_forgotten_; }
  bool forgot(Nanos from) const { return from < forgotten_; }

  // The budgets of that time, spent or not, those that end first coming first.
  static auto budgets_of(auto& trouble, Nanos from, Nanos to) {
    auto& all = trouble.budgets_;
    const auto first = std::ranges::lower_bound(all, from, {}, &Budget::to);
    const auto last = std::ranges::upper_bound(first, all.end(), to + trouble.longest_, {}, &Budget::to);
    return std::span(first, last) | std::views::filter([to](const Budget& each) { return each.from <= to; });
  }
  auto budgets(Nanos from, Nanos to) { return budgets_of(*this, from, to); }
  auto budgets(Nanos from, Nanos to) const { return budgets_of(*this, from, to); }

  // When the wait for a packet that was logged at `time` ends. It begins once the tap has sent the packet,
  // and begins anew after a stall that interrupts it. It does so only once, so stall after stall holds
  // nothing up.
  Nanos deadline(Nanos time, Nanos limit) const;

  // The start of a stall that was going on in that time, if it is earlier than `from`.
  Nanos stalled_from(Nanos from, Nanos to) const;

  // The end of the last blindness or guess that began in this time or lasted into it.
  std::optional<Nanos> unsure_until(Nanos from, Nanos to) const;

  // The same for passed_unlogged().
  std::optional<Nanos> unlogged_until(Nanos from, Nanos to) const;

  // The end of the last lapse with a budget that began by this time.
  Nanos last_lapse_by(Nanos time) const;

  // What the budgets that last to `from` have spent on the runs before `cursor`, in that life of the tagger.
  // A replay takes it up with owe(), so that a packet which no lapse can explain is still left over in the
  // end.
  Debt debt(tap::Lapse::Kind kind, RunId cursor, Nanos from, uint32_t life) const;
  void owe(const Debt& debt, Nanos offset);

  void forget_before(Nanos time);

  Wake wake;  // Only the tagger has one.

 private:
  struct Owed {
    Debt debt;
    Nanos until;  // On the timeline.
  };

  void charge(Budget& budget);
  Blame blame_through(const Budget& last) const;

  Spells blind_;
  Spells unset_;
  Spells unwatched_;
  Spells guessed_;
  Spells guessed_short_;
  Stalls stalls_;
  Spells overflows_;
  Spells unlogged_;
  Spells send_failures_;
  std::vector<Budget> budgets_;  // Rising by `to`.
  std::vector<Owed> owed_;
  Nanos longest_ = 0;
  Nanos forgotten_ = kLongAgo;  // The end of the last lapse that is.
  Nanos blindness_forgotten_ = kLongAgo;
};

}  // namespace cw::verify
