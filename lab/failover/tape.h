#pragma once

#include <map>
#include <string>
#include <vector>

#include "lab/failover/halves.h"
#include "lab/path/path.h"
#include "tap/log.h"

// Tap logs that are made once and played many times. All times on a tape are on one clock, from 0.
namespace cw::lab {

inline constexpr Nanos kTrafficStart = 4 * kSecond;
inline constexpr Nanos kTapeWallOffset = 1'800'000'000 * kSecond;

// All that one tap logged.
struct Tape {
  // An encoded tap::PullAnswer with the runs since the frame before. It has one Evidence for each run, in
  // order: a tagger's sum, and the run's details if its chain is tampered with.
  struct Frame {
    Nanos time = 0;
    std::string answer;
  };

  tap::Role role = tap::Role::kExit;
  uint64_t seed = 0;                                        // From which its log ids come.
  std::vector<std::pair<tap::LogKey, tap::LogStart>> logs;  // In the order that they began.
  std::vector<Frame> frames;
};

// What was done on one chain, or what its verdicts say was.
struct ChainTotals {
  uint64_t packets = 0;
  uint64_t policy_drops = 0;
  // Of those, the ones after which the function let nothing out while it might still hold them. Verdicts may
  // tell these as `function_silent`, and leave this at 0.
  uint64_t lone_drops = 0;
  PacketsByDeed findings;

  bool operator==(const ChainTotals&) const = default;
};

struct ServerTapes {
  std::vector<Tape> taps;                    // The tagger, the witnesses, the exit.
  std::map<std::string, ChainTotals> truth;  // By chain name.
};

}  // namespace cw::lab
