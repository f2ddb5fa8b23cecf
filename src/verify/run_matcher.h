#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "verify/hop_ends.h"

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

  // The first packet of the later runs that no trace has claimed or passed over.
  struct Unclaimed {
    size_t run = 1;
    size_t index = 0;
    const std::vector<tap::Detail>* details = nullptr;
  };
  static constexpr uint32_t kNone = UINT32_MAX;

  struct Copies {
    uint32_t first;    // The packets with one digest, linked by `next_copy_`.
    uint32_t unfound;  // The first of them that has no place yet.
  };

  const PointLog::Entry& entry() const { return ends_.up.runs().front(); }

  bool search();
  void scan(const Segment& segment);
  void displace_ghost(uint32_t first_copy, uint64_t place);
  Answer past_limit(Nanos time);
  bool only_absent_unfound() const;
  Answer find_overtaker();

  void learn_delay();
  std::optional<Nanos> sent_at(uint64_t place) const;
  Nanos horizon_of(const Match& match) const {
    return ends_.below.segment_of(match.place).last + kOvertakenLimit;
  }
  bool yield_to_later_copies();
  bool yield_copies(std::span<Match* const> copies);
  Answer belongs_to_later_copy(const Match& match);
  uint64_t undelivered_copy_after(const Match& match) const;
  Answer find_later_copy(uint64_t place, Nanos seen_by, Unclaimed& next);
  void choose_among_copies();

  HopEnds& ends_;
  std::vector<Match> matches_;
  boost::unordered_flat_map<Digest, Copies> copies_;
  std::vector<uint32_t> next_copy_;
  size_t unfound_;
  size_t passed_ = 0;
  uint64_t scanned_ = 0;
  uint64_t overtaker_scanned_ = 0;
  std::optional<Nanos> tail_overtaken_;
  Nanos due_ = 0;
  bool searched_ = false;
};

}  // namespace cw::verify
