#pragma once

#include <memory>

#include "verify/run_matcher.h"
#include "verify/settler.h"

namespace cw::verify {

// Rebuilds what passed one point from what passed the next.
//
// Nearly every run is simply the next packets below, and costs one sum. Only a run that is not is read in
// full from its tap, so evidence follows the differences and not the traffic.
class Hop {
 public:
  explicit Hop(const HopEnds& ends) : ends_(ends), settler_(ends_) {}
  Hop(const Hop&) = delete;
  Hop& operator=(const Hop&) = delete;

  // Call once, when both ends have started. The times are those at which the chain's logs begin.
  void begin(const RecentLosses::Saved& losses, Nanos earliest, Nanos latest);

  void advance();

  Settler& settler() { return settler_; }

 private:
  enum class Fit : uint8_t { kWhole, kDiffers, kWait };

  // The next free traces below, as many as a run says went on.
  struct Guess {
    uint64_t begin = 0;
    uint64_t end = 0;
    uint64_t sum = 0;
    uint64_t tags = 0;
    uint32_t unhealthy = 0;
    uint32_t unhealthy_sum = 0;
    bool has_dead = false;
    bool has_gaps = false;  // Some traces in between are taken, or ghosts.
    bool has_taken = false;
  };

  bool step();
  Fit fit(const PointLog::Entry& entry, Guess& guess);
  Fit fit_count(const PointLog::Entry& entry, uint64_t begin, Guess& guess) const;
  static bool gather_plain(std::span<const Trace> traces, Guess& guess);
  bool gather(size_t count, Guess& guess) const;
  bool adds_up(const PointLog::Entry& entry, Guess guess) const;
  Fit fit_in_time(const PointLog::Entry& entry, const Guess& guess) const;
  Fit fit_absent(const PointLog::Entry& entry, const Guess& guess) const;
  void accept_whole(const PointLog::Entry& entry, const Guess& guess);
  bool match_in_full(const PointLog::Entry& entry);
  void doubt_guess(const PointLog::Entry& entry, std::span<const Match> matches);
  void accept(const Segment& segment, std::span<const Match> matches, Nanos due);
  void observe_delay(const Trace& trace, Nanos sent);

  HopEnds ends_;
  Settler settler_;

  std::unique_ptr<RunMatcher> matcher_;  // For the first run of `up`, while it waits.
  uint64_t cursor_ = 0;                  // Where the next run is expected to begin below.
  size_t read_ahead_ = 0;                // Grows while run after run has to be read in full.
  bool may_skip_too_many_ = false;  // A run that a replay was to rebuild and discard could not be rebuilt.
};

}  // namespace cw::verify
