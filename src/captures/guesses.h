#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "captures/given.h"
#include "verify/spells.h"

namespace cw::verify {

// Follows the ties at one NAT that were guesses among lookalikes. Guesses are harmless if all the packets
// that they passed over leave too, and go on unharmed. Otherwise the harmed packet may be any of those.
//
// That can show long after a guess, so a first reading of the captures finds it out for the second.
class Guesses {
 public:
  using Guess = packet::Interior::Guess;

  // Each has a bit for each such point.
  struct Later {
    uint32_t all = 0;
    uint32_t after_dropper = 0;  // Just after a function that may drop.
  };

  Guesses(bool may_drop, Later later) : may_drop_(may_drop), later_(later) {}

  // These are for the first reading. `left` is what the chosen packet goes on as.
  void note(const Guess& guess, const Original& chosen, Original& left);
  void note_stranger(Nanos time);  // This or a later function let out a packet that it may not send.

  // Gives up on the packets that were passed over and are from before this time.
  void settle(Nanos before, const std::function<bool(Original&)>& has_left);

  void read_again();
  bool is_doubtful(const Guess& guess, const Original& chosen) const;

 private:
  // Guesses among packets of the same contents, for as long as some that were passed over are awaited.
  struct Run {
    uint64_t contents = 0;
    Nanos from = kForever;
    Nanos to = kLongAgo;
    size_t awaited = 0;
    bool has_loss = false;
  };

  struct Followed {
    std::shared_ptr<Original> original;
    std::shared_ptr<Run> run;
  };

  struct Left {
    std::shared_ptr<Original::Fate> fate;
    std::shared_ptr<Run> run;
    Nanos time = 0;
  };

  void note_loss(Run& run);
  void settle_oldest_left();

  bool may_drop_;
  Later later_;
  bool read_ = false;
  boost::unordered_flat_map<uint64_t, std::shared_ptr<Run>> open_;  // By contents.
  std::deque<Followed> passed_over_;
  boost::unordered_flat_set<const Original*> awaited_;  // Of those.
  std::deque<Left> left_;
  boost::unordered_flat_map<uint64_t, Spells> losses_;  // The runs that lost a packet, by contents.

  // A loss is some function's policy unless its run has one of these.
  Spells harms_;
};

}  // namespace cw::verify
