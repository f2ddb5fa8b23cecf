#pragma once

#include <array>

#include "base/runtime.h"
#include "verify/chain_verifier.h"

namespace cw::verify {

struct VerdictCounts {
  uint64_t clean = 0;
  uint64_t tampered = 0;
  uint64_t unverifiable = 0;
  uint64_t clean_packets = 0;
  uint64_t tampered_packets = 0;
  uint64_t unverifiable_packets = 0;
  uint64_t counted_packets = 0;             // That entered chains while they were only counted.
  std::array<uint64_t, 4> found_packets{};  // Those that findings with no label name, by Kind.

  void add(const Verdict& verdict);
  void add(const VerdictCounts& other);
};

// What one advance() of a ChainVerifier gave. It has all that takes a walk over the verdicts or the
// verifier's memory, since the thread that made those has them in its cache.
struct Step {
  // Any thread may call it. It stops after about `longest`.
  static Step of(ChainVerifier& verifier, const Runtime& clock, Nanos longest, bool is_checkpoint_due,
                 Edition edition);

  std::vector<Verdict> verdicts;
  size_t bytes = 0;  // Theirs, by bytes_at_most().
  VerdictCounts counts;
  std::optional<Checkpoint> checkpoint;  // It must be saved with them, or else the verifier dropped.
  size_t bytes_held = 0;
};

}  // namespace cw::verify
