#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "verify/evidence.h"

namespace cw::verify {

// The streams of identical packets that one hop may have out of step.
//
// Nothing says how many copies a hop held when a tap stopped being blind. If the next ones take those
// arrivals, the hop seems quick, and the stream ends with copies to spare. So each packet that is repeated
// after blindness is loose, until a run of it has come out in order with some other packet.
class LooseStreams {
 public:
  LooseStreams(Evidence& evidence, uint8_t hop) : evidence_(evidence), hop_(hop) {}

  // The last owner had no loose stream where this replay begins. So none has spares, until a tap is blind.
  void resume_in_step() { resumed_in_step_ = true; }
  bool in_step() const { return in_step_ || resumed_in_step_ || only_misled_; }

  // Call it before each attempt to match a run.
  void begin_run(const PointLog::Entry& run);

  // If so, a copy that seems to overtake may have taken an old one's arrival.
  bool lately_blind() const { return admits_; }

  // Whether a run that seems to hold these packets must be read in full, to see their order.
  bool needs_order(std::span<const Trace> traces) const;

  // The run's packets. They are `in_order` if they were read in full, and came out as they went in.
  void end_run(const PointLog::Entry& run, std::span<const Trace> traces, bool in_order);

  // If not, none need be offered.
  bool has_spares() const { return !streams_.empty() && !resumed_in_step_ && !only_misled_; }

  // No run has taken this trace. Returns whether it may be a copy that a loose stream has to spare.
  bool take_spare(const Trace& trace, Nanos seen);

 private:
  struct Stream {
    Nanos first = 0;
    Nanos last = 0;  // No later than its last copy was sent.
    uint64_t copies = 0;
    uint64_t spared = 0;          // Since `admitted` last changed.
    bool admitted = true;         // Whether its last copy came just after blindness.
    Nanos in_step_at = kForever;  // When the run that showed it had left.

    bool loose() const { return copies > 1 && in_step_at == kForever; }
  };

  void note_order(const PointLog::Entry& run, std::span<const Trace> traces);
  void forget_ended(Nanos time);

  Evidence& evidence_;
  uint8_t hop_;
  boost::unordered_flat_map<Digest, Stream> streams_;
  std::optional<Nanos> blind_until_;  // Or since when the log has been read.
  Nanos unsure_until_ = kLongAgo;     // The same, or until when a tap further off was blind.
  bool only_misled_ = false;          // It was in step before that, so it holds no uncounted copies.
  bool was_blind_ = false;
  bool admits_ = false;  // A stream that shows in this run may have met that blindness.
  bool in_step_ = false;
  bool resumed_in_step_ = false;
  Nanos next_sweep_ = kLongAgo;
};

}  // namespace cw::verify
