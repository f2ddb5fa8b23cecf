#include "verify/run_matcher.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <ranges>

namespace cw::verify {
namespace {

std::vector<Match> unmatched(const std::vector<tap::Detail>& details) {
  std::vector<Match> matches;
  matches.reserve(details.size());
  for (const tap::Detail& detail : details)
    matches.push_back({detail.sighting, Match::kNowhere, &detail.connection});
  return matches;
}

}  // namespace

RunMatcher::RunMatcher(HopEnds& ends, const std::vector<tap::Detail>& details)
    : ends_(ends), matches_(unmatched(details)), copies_(ends, matches_), unfound_(details.size()) {}

bool RunMatcher::advance() {
  searched_ = searched_ || search();
  return searched_ && copies_.tell_apart();
}

bool RunMatcher::search() {
  const TraceStream& below = ends_.below;
  due_ = entry().last();
  scanned_ = std::max(scanned_, below.head());
  while (unfound_ > 0) {
    if (scanned_ == below.end()) return past_limit(below.through()) == Answer::kYes;
    const Segment& segment = below.segment_of(scanned_);
    // Ghosts did not cross this hop, so they may have overtaken a stall and say nothing about it.
    const Answer past = segment.ghosts_only ? Answer::kNo : past_limit(segment.first);
    if (past != Answer::kNo) return past == Answer::kYes;
    if (HopEnds::can_follow(segment, entry().first())) scan(segment);
    scanned_ = segment.end;
  }
  return true;
}

void RunMatcher::scan(const Segment& segment) {
  const bool late = !segment.ghosts_only && segment.first > ends_.deadline(entry().last(), kClockError);
  for (uint64_t place = scanned_; place < segment.end; ++place) {
    const Trace& trace = ends_.below[place];
    passed_ += late && !trace.is(Trace::kTaken);  // An earlier run's packet has passed nothing.
    if (!trace.is(Trace::kTaken | Trace::kMade) && copies_.offer(trace.digest, place)) --unfound_;
  }
}

// Whether a packet that arrives at `time` is too late. Sets `due_`.
RunMatcher::Answer RunMatcher::past_limit(Nanos time) {
  if (only_absent_unfound()) return time > entry().last() + kClockError ? Answer::kYes : Answer::kNo;
  if (passed_ < kPassedLimit && time <= entry().last() + kOvertakenLimit - kClockError) return Answer::kNo;

  const auto last_unfound = std::ranges::find(matches_ | std::views::reverse, false, &Match::found);
  auto overtakers =
      std::span(last_unfound.base(), matches_.end()) |
      std::views::filter([&](const Match& match) { return !ends_.below[match.place].is(Trace::kGhost); });
  std::optional<Nanos> overtaken;
  if (const auto enough = std::ranges::next(overtakers.begin(), overtakers_needed() - 1, overtakers.end());
      enough != overtakers.end()) {
    overtaken = ends_.below.segment_of(enough->place).last;
  } else if (find_overtaker() == Answer::kWait) {
    return Answer::kWait;
  } else {
    overtaken = tail_overtaken_;
  }

  const Nanos stalled = ends_.deadline(entry().last(), kStallLimit);
  due_ = std::min(overtaken.value_or(kForever), std::min(stalled, time));
  const bool past = passed_ >= kPassedLimit || time > stalled ||
                    (overtaken && time > ends_.deadline(*overtaken, kOvertakenLimit));
  return past ? Answer::kYes : Answer::kNo;
}

// A stray copy of a packet that its sender repeats looks like an overtaker. It must not turn a whole stall
// into drops.
size_t RunMatcher::overtakers_needed() const { return std::clamp<size_t>(unfound_ - 1, 1, 3); }

// The witness has already waited for those that it lists as absent.
bool RunMatcher::only_absent_unfound() const {
  const std::vector<tap::Absent>& absent = entry().run.absent;
  if (unfound_ > absent.size()) return false;
  return std::ranges::count_if(absent, [&](const tap::Absent& packet) {
           return !matches_[packet.index].found();
         }) == static_cast<ptrdiff_t>(unfound_);
}

// The run's last packet is missing. Only a packet of the next run can show that the hop is not stalled.
RunMatcher::Answer RunMatcher::find_overtaker() {
  if (tail_overtaken_) return Answer::kYes;
  overtaker_scanned_ = std::max(overtaker_scanned_, ends_.below.head());
  if (ends_.up.runs().size() < 2 || overtaker_scanned_ >= scanned_) return Answer::kNo;
  const std::vector<tap::Detail>* details = ends_.up.details(ends_.up.runs()[1].id);
  if (details == nullptr) return Answer::kWait;

  boost::unordered_flat_set<Digest> later;
  for (const tap::Detail& detail : *details) {
    if (!copies_.contains(detail.sighting.digest)) later.insert(detail.sighting.digest);
  }
  for (; overtaker_scanned_ < scanned_; ++overtaker_scanned_) {
    const Trace& trace = ends_.below[overtaker_scanned_];
    if (!trace.is(Trace::kTaken | Trace::kGhost) && later.contains(trace.digest) &&
        ++tail_overtakers_ >= std::min(overtakers_needed(), later.size())) {
      tail_overtaken_ = ends_.below.segment_of(overtaker_scanned_).last;
      return Answer::kYes;
    }
  }
  return Answer::kNo;
}

}  // namespace cw::verify
