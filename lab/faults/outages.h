#pragma once

#include <mutex>

#include "base/verdict.h"
#include "control.pb.h"
#include "lab/check/tally.h"
#include "lab/check/truth.h"

namespace cw::lab {

// Checks that packets flow past taps in the kernel whatever befalls their processes, and that nothing is
// clean which a dead tap let pass. It reads no clock, and may be called from any thread.
class Outages {
 public:
  // A packet takes less than this to pass every tap, unless it waits for one.
  static constexpr Nanos kLongestTrip = 500 * kMillisecond;

  // Before anything else. Only these chains are checked.
  void add_chain(const pb::ChainSpec& chain);

  // Call the first two just after the signal, and the last just before it. A paused node may be killed.
  void paused(const std::string& node, Nanos time);
  void killed(const std::string& node, Nanos time);
  void back(const std::string& node, Nanos time);

  void see(uint32_t vni, const Truth& truth);
  void hear(uint32_t vni, const Verdict& verdict);

  Tally tally() const;

 private:
  struct Spell {
    Nanos from = 0;
    Nanos dead_from = kForever;
    Nanos to = kForever;
  };

  struct Chain {
    std::string name;
    std::vector<std::string> taps;  // The tagger first.
  };

  Spell& spell_of(const std::string& node, Nanos time);
  void check(const Chain& chain, const PacketTruth& packet);

  mutable std::mutex mutex_;
  std::map<uint32_t, Chain> chains_;
  std::map<std::string, std::vector<Spell>> spells_;
  Tally tally_;
};

}  // namespace cw::lab
