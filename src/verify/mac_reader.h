#pragma once

#include "base/prefetch.h"
#include "chain.pb.h"
#include "verify/legacy_lanes.h"
#include "verify/spell_carry.h"

namespace cw::verify {

// What a verifier has to tell a chain's tagger.
struct Feedback {
  std::vector<timing::Report> reports;  // Oldest first.
  bool urgent = false;                  // A MAC may be lost if they wait for the next poll.
};

// Recomputes the MACs of one log of a tagger, and reads each from the timing of the packets that follow it.
//
// For each run in order: read(); then, if it closes blocks, add_block() for each; then, if it ends a round,
// end_round().
class MacReader {
 public:
  explicit MacReader(const pb::Chain& chain) : keys_(chain), mac_bits_(chain.mac_bits()) {}

  // Forgets all but the keys.
  void begin_log(LogId log);

  // The arguments are the run's. `traces` are what was found for it, as in TimedRun. One with no exit time
  // gives no evidence, and a wrong one only costs some.
  void read(const tap::Manifest& manifest, uint32_t count, Nanos first, Nanos last,
            std::span<const Trace> traces);

  // The count and the sum are of the packets that were found for the block.
  void add_block(uint64_t flow, uint64_t number, uint32_t packets, uint64_t digest_sum);

  // Ends the last round's Carry, and begins this one's.
  std::shared_ptr<Carry> end_round(const tap::Round& round);

  Feedback take_feedback();

  void prefetch() const { prefetch_object(carry_.get()); }

 private:
  void finish();
  void note_report();

  timing::Keys keys_;
  uint32_t mac_bits_;
  LogId log_ = 0;
  Nanos last_ = kLongAgo;  // When the last packet reached the tagger.
  timing::RoundMac mac_;
  std::shared_ptr<SpellCarry> carry_;
  std::unique_ptr<timing::PathModel> path_;  // Null until a round ends.
  std::unique_ptr<LegacyLanes> legacy_;      // Null unless the manifest is an old one.
  Feedback feedback_;
  timing::Report reported_;
  bool last_showed_ = false;
  bool warned_ = false;  // Of this MAC, urgently.
};

}  // namespace cw::verify
