#pragma once

#include <deque>
#include <functional>
#include <ranges>

#include "captures/doubts.h"
#include "captures/lookalikes.h"
#include "tap/logs.h"
#include "verify/chain_verifier.h"

namespace cw::verify {

// Stands in for the tap at one point of the chain, and feeds the verifier from files.
class Stage {
 public:
  static constexpr uint32_t kSettingsVersion = 1;

  // What a stage works with.
  struct Context {
    ChainVerifier& verifier;
    Doubts& doubts;
    Lookalikes& lookalikes;
    size_t point = 0;
    std::function<void(Landmark)> announce;       // To all the stages that follow.
    std::function<void(const Passage&)> pass_on;  // To the next one, for each packet.
  };

  virtual ~Stage() = default;

  // Reads one more run, or ends the point's input. Needs covered() < kForever.
  virtual Status step() = 0;

  // Every landmark before this time on the timeline has been announced.
  Nanos covered() const { return covered_; }

  // From the packets that have been logged; empty if there are none.
  void answer(tap::Question question) {
    const LogId asked = std::exchange(question.log, log_.id());
    tap::Evidence evidence = log_.answer(question);
    evidence.question.log = asked;
    verifier_.answer(point_, std::move(evidence));
  }

  // Of each packet of a run that the verifier has been given; empty if only the manifest knows them.
  std::span<const Bounds> bounds_of(uint64_t run) const {
    return run - first_bounded_ < bounds_.size() ? bounds_[run - first_bounded_] : std::span<const Bounds>();
  }

  // Frees what the verifier can no longer ask for.
  void release() {
    const uint64_t needed = verifier_.oldest_needed(point_);
    log_.release(needed);
    for (; first_bounded_ < needed && !bounds_.empty(); ++first_bounded_) bounds_.pop_front();
  }

 protected:
  // A file can wait where a live tap cannot, so this log evicts nothing.
  Stage(Context context, tap::Role role)
      : verifier_(context.verifier),
        doubts_(context.doubts),
        lookalikes_(context.lookalikes),
        point_(context.point),
        announce_(std::move(context.announce)),
        pass_on_(std::move(context.pass_on)),
        logs_(role, point_, SIZE_MAX),
        log_(logs_.begin({}, kSettingsVersion, kLongAgo)) {}

  // Call it after adding each packet to the log.
  void note_passage(const Passage& passage) {
    bounds_.resize(log_.open_run() + 1 - first_bounded_);
    bounds_.back().push_back(passage.bounds);
    pass_on_(passage);
  }

  // The packets that have been logged may all have passed by this time.
  void lower_bounds_to(Nanos time) {
    for (Bounds& bounds :
         bounds_ | std::views::reverse | std::views::transform(std::views::reverse) | std::views::join) {
      if (bounds.lo <= time) break;
      bounds.lo = time;
    }
  }

  void end_input() {
    covered_ = kForever;
    verifier_.progress(point_, kForever);
  }

  ChainVerifier& verifier_;
  Doubts& doubts_;
  Lookalikes& lookalikes_;
  size_t point_;
  std::function<void(Landmark)> announce_;
  std::function<void(const Passage&)> pass_on_;
  tap::Logs logs_;
  tap::Log& log_;
  Nanos covered_ = kLongAgo;

 private:
  std::deque<std::vector<Bounds>> bounds_;  // By run.
  uint64_t first_bounded_ = 0;
};

}  // namespace cw::verify
