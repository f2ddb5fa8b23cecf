#pragma once

#include <optional>
#include <vector>

#include "lab/path/function.h"
#include "lab/path/link.h"

namespace cw::lab {

// Link i leads to function i, and the last link to the exit.
struct PathSettings {
  std::vector<LinkSettings> links;
  std::vector<FunctionSettings> functions;

  // As findings name them: "tagger>firewall".
  std::string link_name(size_t link) const;
};

// The defaults are the reference path.
struct PathConditions {
  Nanos jitter = 200 * kMicrosecond;  // Standard deviation over the whole chain.
  JitterShape shape = JitterShape::kNormal;
  std::shared_ptr<const Trace> trace;  // If set, it takes the place of the jitter.
  double load = 0.8;
  double own_load = FunctionSettings().own_load;
  double loss = 1e-5;  // Over the whole chain, as is `reorder`.
  double reorder = 0;
  Nanos stall_every = 0;
  Nanos stall_for = 0;
  StolenCpu::Settings stolen;  // From the tagger, each function and the exit, independently.
  uint64_t edge_seed = 0;      // Chains with the same one share their tagger's and their exit's stalls.
  Nanos jam = 0;
  Nanos restamp = 0;
  Nanos spread = 0;  // These five are the last link's.
  uint32_t paths = LinkSettings().paths;
  Nanos packet_time = 0;
  Nanos queue = 0;
  double others = 0;
  uint32_t functions = 3;  // Any more follow the DPI.
  double firewall_drops = 0.01;
  double ips_drops = 0;                          // If set, the IDS drops this share and sends resets.
  Translation translation = Translation::kNone;  // By the firewall.
};

// A firewall, an IDS and a DPI. The trace, stalls and jamming are on the link before the DPI.
PathSettings reference_path(const PathConditions& conditions = {});

// One packet's way along a path.
struct Passage {
  enum class End : uint8_t { kDelivered, kLost, kBlocked };

  End end = End::kDelivered;
  size_t hop = 0;  // The link that lost it, or the function that blocked it.

  // When it reached each point after the tagger: both sides of each function, then the exit. It stops
  // where the packet did.
  std::vector<Nanos> times;
};

// A whole path in one step, for simulations that need no tap between its parts.
class Path {
 public:
  Path(PathSettings settings, double own_rate, uint64_t seed);

  // Call it in the order that packets leave the tagger. The first function is sure to stop one that is
  // `blocked`. The answer lasts until the next call.
  const Passage& cross(Nanos departure, uint64_t connection = 0, bool blocked = false);

 private:
  PathSettings settings_;
  std::vector<Link> links_;
  std::vector<Function> functions_;
  uint64_t packets_;
  Passage passage_;
};

}  // namespace cw::lab
