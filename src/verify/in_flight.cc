#include "verify/in_flight.h"

#include <bit>

#include "verify/look_back.h"
#include "verify/notebook.h"

namespace cw::verify {

bool InFlight::begin_run(const Segment& run, std::span<const Trace> traces) {
  run_ = run;
  watching_ = copies_.watching(run.first);
  margin_ = 0;
  for (const PointLog& witness : std::span(evidence_.logs).subspan(1, evidence_.logs.size() - 2))
    margin_ = std::max(margin_, 2 * witness.error() - 2 * evidence_.spare_error);
  slow_after_ = run.last + margin_ + 2 * kClockError;
  forget_before(run.first);
  sent_times_ = {};

  // By a run's times alone, a keepalive would often seem to follow its last copy too closely.
  if (run.last - run.first > 2 * kOrderTolerance) {
    for (const Trace& trace : traces) {
      if (const Digest name = evidence_.names.of(trace.digest); follows_a_copy(name, run)) sent_times_[name];
    }
  }
  if (!sent_times_.empty()) {
    const std::vector<tap::Detail>* details = evidence_.logs[0].details(run.run);
    if (details == nullptr) return false;
    for (const tap::Detail& detail : *details | std::views::reverse) {
      if (const auto times = sent_times_.find(evidence_.names.of(detail.sighting.digest));
          times != sent_times_.end())
        times->second.push_back(DetailTimes(*details, run.first, run.last).earliest(detail));
    }
  }
  recent_.begin_run(run.run, run.first, traces.size());
  return true;
}

void InFlight::forget_before(Nanos time) {
  looks_back_to_ = look_back(evidence_, time);
  recent_.forget_before(std::min(time - Copies::kStreakGap, looks_back_to_));
}

// Whether one of an earlier run may have been inside when it was sent.
bool InFlight::follows_a_copy(Digest name, const Segment& run) {
  if (watching_ && copies_.joins(name, run.first)) return true;
  const RecentPackets::Packet* before = recent_.find(name);
  return before != nullptr && run.first <= last_seen_of(*before);
}

Nanos InFlight::last_seen_of(const RecentPackets::Packet& packet) const {
  return packet.trace.last_seen(run_.last) - evidence_.spare_error;
}

// A blocked packet reached its function only once its witness's stall was over, with all that came meanwhile.
Nanos InFlight::let_in_at(const Trace& trace) const {
  const auto ref = std::bit_cast<Ref>(trace.exit_time);
  const Nanos seen = trace.last_seen(run_.last);
  return ref.blocked ? evidence_.deadline(ref.hop, seen, 0) : seen;
}

Nanos InFlight::sent_time(Digest digest) {
  const auto found = sent_times_.find(digest);
  if (found == sent_times_.end() || found->second.empty()) return run_.first;
  const Nanos time = found->second.back();
  found->second.pop_back();
  return time;
}

void InFlight::group(RecentPackets::Packet& packet, RecentPackets::Packet* before) {
  const Trace& trace = packet.trace;
  const Nanos sent = sent_time(trace.digest);
  if (before != nullptr) {
    const RecentPackets::Run& run = recent_.run_of(*before);
    if (run_.first <= last_seen_of(*before) + Copies::kStreakGap)
      copies_.note_repeat(trace.digest, run.id, run_.run, last_seen_of(packet));
    if (run_.first <= last_seen_of(*before) + Copies::kStreakGap || is_recent(before)) {
      packet.repeated_since = std::min(before->repeated_since, run.first);
      notebook_.of(packet.home).repeats.add({packet.repeated_since, run_.first, last_seen_of(packet)});
    }
    if (is_recent(before))
      notebook_.of(before->home).repeats.add({packet.repeated_since, run.first, last_seen_of(*before)});
    if (!before->grouped && sent <= last_seen_of(*before)) join(*before, run.id, run.first);
  }
  const auto ref = std::bit_cast<Ref>(trace.exit_time);
  const bool awaited = !trace.delivered() && !ref.blocked && ref.number != Ref::kNoRecord;
  const bool slow = trace.delivered() && trace.last_seen(run_.last) > slow_after_;
  if (awaited || slow || copies_.joins(trace.digest, sent)) join(packet, run_.run, sent);
}

void InFlight::join(RecentPackets::Packet& packet, RunId run, Nanos sent) {
  packet.grouped = true;
  watching_ = true;
  const Trace& trace = packet.trace;
  const std::shared_ptr<CopyGroup> group =
      copies_.add({trace.digest, trace.tag, packet.home, run, sent, last_seen_of(packet),
                   2 * (margin_ + 2 * evidence_.logs.back().error()) + kOrderTolerance});
  if (trace.delivered()) return;
  const auto ref = std::bit_cast<Ref>(trace.exit_time);
  Missing* missing = evidence_.find(ref);
  if (missing != nullptr) {
    missing->group = group;
    missing->earliest_arrival = group->unbroken_since - kOvertakenLimit;
  }
  if (ref.number == Ref::kNoRecord) {
    group->harmed = true;
  } else if (!ref.blocked) {
    copies_.await(*group, ref);
    suspect_earlier_copies(packet, group);
  } else if (MissingList& back = evidence_.hops[ref.hop].returned;
             back.find(missing != nullptr ? missing->digest : trace.digest, back.begin(), back.end(),
                       [&](const Missing& each) { return each.sent_by + kOvertakenLimit >= sent; })) {
    // Its witness has listed a copy too soon. So the hop has one too many for a while, which can hide a loss.
    copies_.extend(*group, last_seen_of(packet) + tap::kMaxRunTime);
  }
}

// If so, its block has no verdict yet. A stamp is rounded up, and the Judge goes by the time itself.
bool InFlight::is_recent(const RecentPackets::Packet* packet) const {
  return packet != nullptr && looks_back_to_ + (Nanos{1} << Trace::kStampShift) <= last_seen_of(*packet);
}

void InFlight::suspect_earlier_copies(RecentPackets::Packet& missed,
                                      const std::shared_ptr<CopyGroup>& group) {
  missed.missed = true;
  for (RecentPackets::Packet* copy = recent_.copy_before(missed); is_recent(copy);
       copy = recent_.copy_before(*copy)) {
    copies_.add_suspect(group, {copy->home, recent_.run_of(*copy).first});
    if (copy->missed) break;  // It is of this group, and has brought those before it.
  }
}

void InFlight::renumber(const Home& home) {
  recent_.renumber(home);
  copies_.renumber(home);
}

}  // namespace cw::verify
