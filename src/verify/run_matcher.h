#pragma once

#include "verify/copies.h"

namespace cw::verify {

// Finds each packet of one run in the stream below, for a run that did not add up as a whole. It changes
// nothing in the stream, and its result depends on the logs alone, not on when they were read.
class RunMatcher {
 public:
  // The run is the first of `ends.up`, and stays so. `details` outlives the matcher.
  RunMatcher(HopEnds& ends, const std::vector<tap::Detail>& details);

  // True once every packet is found or past its limit. Call again when there is more input.
  bool advance();

  const std::vector<Match>& matches() const { return matches_; }

  // The time by which the packets not found should have arrived.
  Nanos due() const { return due_; }

 private:
  enum class Answer : uint8_t { kYes, kNo, kWait };

  const PointLog::Entry& entry() const { return ends_.up.runs().front(); }

  bool search();
  void scan(const Segment& segment);
  Answer past_limit(Nanos time);
  bool only_absent_unfound() const;
  size_t overtakers_needed() const;
  Answer find_overtaker();

  HopEnds& ends_;
  std::vector<Match> matches_;
  Copies copies_;
  size_t unfound_;
  size_t passed_ = 0;
  uint64_t scanned_ = 0;
  uint64_t overtaker_scanned_ = 0;
  size_t tail_overtakers_ = 0;
  std::optional<Nanos> tail_overtaken_;
  Nanos due_ = 0;
  bool searched_ = false;
};

}  // namespace cw::verify
