#pragma once

#include <mutex>

#include "base/verdict.h"
#include "control.pb.h"
#include "lab/check/excuses.h"
#include "lab/check/tally.h"
#include "lab/check/truth.h"

namespace cw::lab {

// Checks that packets flow past taps in the kernel whatever befalls their processes, and that nothing is
// clean which a dead tap let pass. It reads no clock, and may be called from any thread.
class Outages {
 public:
  // On a busy machine, a signal may take this long to stop a tagger.
  static constexpr Nanos kStillHolding = 250 * kMillisecond;

  // A tagger counts a loss once its stall is over.
  static constexpr Nanos kLongestStall = 3 * kSecond;

  // A tagger that was not stopped gives held packets up only once they have waited for a second.
  static constexpr Nanos kLeastStall = 900 * kMillisecond;

  // A packet takes less than this to pass every tap, unless it waits for one.
  static constexpr Nanos kLongestTrip = 500 * kMillisecond;

  // Before anything else. Only these chains are checked.
  void add_chain(const pb::ChainSpec& chain);

  // Call the first two just after the signal, and the last just before it. A paused node may be killed.
  void paused(const std::string& node, Nanos time);
  void killed(const std::string& node, Nanos time);
  void back(const std::string& node, Nanos time);

  // A tagger's count of the held packets that it has lost since it started, in answer to a question at
  // `asked`. A loaded machine may stall a tagger unasked, so these excuse as many losses, and no more, and
  // only where the lab saw the chain stand still.
  void reported(const std::string& tagger, uint64_t lost, Nanos asked);

  void see(uint32_t vni, const Truth& truth);
  void hear(uint32_t vni, const Verdict& verdict);

  Tally tally() const;

 private:
  struct Spell {
    Nanos from = 0;
    Nanos dead_from = kForever;
    Nanos to = kForever;
  };

  // Of the packets sent in this time, none left the tagger before its end.
  struct Standstill {
    Nanos from = 0;
    Nanos to = 0;
  };

  struct Reports {
    Nanos asked = 0;  // For the last one.
    uint64_t lost = 0;
    Excuses excuses;
    Excuses::Spent spent;
  };

  struct Chain {
    std::string name;
    std::vector<std::string> taps;  // The tagger first.
    Nanos last_sent = 0;            // Of the packets that have left the tagger.
    std::vector<Standstill> standstills;
  };

  Spell& spell_of(const std::string& node, Nanos time);
  bool excuse_loss(const std::string& tagger, Nanos sent);
  bool stood_still(const Chain& chain, Nanos sent);
  void check(const Chain& chain, const PacketTruth& packet);

  mutable std::mutex mutex_;
  std::map<uint32_t, Chain> chains_;
  std::map<std::string, std::vector<Spell>> spells_;
  std::map<std::string, Reports> reports_;
  Tally tally_;
};

}  // namespace cw::lab
