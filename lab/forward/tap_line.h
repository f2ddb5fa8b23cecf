#pragma once

#include <thread>

#include "lab/forward/inline_runtime.h"
#include "lab/forward/stand_ins.h"
#include "tapd/tap_server.h"
#include "verify/service.h"

namespace cw::lab {

struct TapLineSettings {
  uint64_t seed = 1;
  size_t chains = 1;  // Their ids and VNIs count from 1.
  bool linked = false;
  Nanos tick = 0;  // Of the tagger and the witnesses; 0 for the product's.
};

// A tagger, three witnesses and an exit, each on its own thread as in a cluster, with a verifier. The
// functions pass everything at once and no link stands between, so all cost and jitter are the taps' own.
class TapLine {
 public:
  static Result<std::unique_ptr<TapLine>> open(const TapLineSettings& settings, const io::Endpoint& egress);

  const io::Endpoint& entrance() const { return taps_.front()->packet_endpoint(); }

  // Runs the verifier, and the taps' side of its pulls. All calls must come from one thread.
  void turn() { runtime_.turn(); }

  const CountingSink& tally() const { return tally_; }
  node::PumpStats pump_totals();
  Nanos function_cpu() const { return function_cpu_; }

 private:
  explicit TapLine(uint64_t seed) : runtime_(seed), tally_(runtime_), verifier_(runtime_, tally_) {}

  Status add_tap(const TapLineSettings& settings, tap::Role role, pb::Tap& tap);
  Status add_function(pb::Function& function);

  InlineRuntime runtime_;
  CountingSink tally_;
  verify::VerifierService verifier_;
  PassEverything linked_function_;
  std::vector<std::unique_ptr<node::TapServer>> taps_;
  std::atomic<Nanos> function_cpu_ = 0;
  std::vector<std::jthread> functions_;
};

}  // namespace cw::lab
