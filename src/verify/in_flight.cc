#include "verify/in_flight.h"

#include <bit>

namespace cw::verify {
namespace {

// When the tagger sent each copy of a packet in one run, first to last.
class SendTimes {
 public:
  SendTimes(const Segment& run, const std::vector<tap::Detail>* details, Copies& copies) : first_(run.first) {
    if (details == nullptr || details->empty()) return;
    const DetailTimes times(*details, run.first, run.last);
    for (const tap::Detail& detail : *details | std::views::reverse) {
      if (copies.joins(detail.sighting.digest, run.first))
        left_[detail.sighting.digest].push_back(times.earliest(detail));
    }
  }

  Nanos next(Digest digest) {
    const auto found = left_.find(digest);
    if (found == left_.end() || found->second.empty()) return first_;
    const Nanos time = found->second.back();
    found->second.pop_back();
    return time;
  }

 private:
  Nanos first_;
  boost::unordered_flat_map<Digest, std::vector<Nanos>> left_;
};

}  // namespace

// By a run's times alone, a keepalive would often seem to follow its last copy too closely.
bool InFlight::ready(const Segment& run, std::span<const Trace> traces) {
  has_copies_ = copies_.watching(run.first) && std::ranges::any_of(traces, [&](const Trace& trace) {
                  return copies_.joins(trace.digest, run.first);
                });
  return !needs_times(run) || evidence_.logs[0].details(run.run) != nullptr;
}

void InFlight::add(const Segment& run, std::span<const Trace> traces, Nanos ended) {
  while (!inside_.empty() && inside_.front().last_seen < run.first) inside_.pop();
  last_run_ = run.run;
  SendTimes times(run, needs_times(run) ? evidence_.logs[0].details(run.run) : nullptr, copies_);
  const bool any_rolling =
      std::ranges::any_of(evidence_.hops, [](const Differences& hop) { return hop.exposure.any_rolling(); });
  for (const Trace& trace : traces) {
    Nanos last_seen = trace.last_seen(run.last);
    // A copy that a tap missed may have been given the next one's sighting there, so it waits for that one.
    if (any_rolling && rolls(trace.digest, run)) [[unlikely]]
      last_seen = std::max(last_seen, run.last + Copies::kTrailing);
    if (trace.flags != 0) [[unlikely]] {
      if (trace.is(Trace::kNothing)) continue;
      // A witness may have listed the wrong copy as blocked, if both were in its function at once.
      if (trace.is(Trace::kMissing)) last_seen = std::max(last_seen, last_delivered_);
    }
    last_seen_ = std::max(last_seen_, last_seen);
    if (trace.delivered()) last_delivered_ = last_seen;
    if (has_copies_ || trace.flags != 0) [[unlikely]] {
      const auto ref = std::bit_cast<Ref>(trace.exit_time);
      const bool awaited = trace.is(Trace::kMissing) && !ref.blocked && ref.number != Ref::kNoRecord;
      const Nanos sent = times.next(trace.digest);
      if (awaited || (has_copies_ && copies_.joins(trace.digest, sent))) {
        has_copies_ = true;  // Its own may follow in this run.
        join(trace, sent, last_seen);
        continue;
      }
    }
    if (last_seen >= ended) inside_.push({trace, last_seen});
  }
}

bool InFlight::rolls(Digest digest, const Segment& run) const {
  return std::ranges::any_of(evidence_.hops, [&](Differences& hop) {
    const Exposure::Entry* entry =
        hop.exposure.rolling(digest) ? hop.exposure.find_recent(digest, kLongAgo) : nullptr;
    return entry != nullptr && entry->since <= run.last + kClockError && run.first <= entry->last_sent;
  });
}

void InFlight::cut(Nanos time, std::span<const Tag> sorted_tags) {
  for (Packet& packet : inside_) {
    if (packet.last_seen < time) continue;
    if (!sorted_tags.empty() && !std::ranges::binary_search(sorted_tags, packet.trace.tag)) continue;
    join(packet.trace, time, std::exchange(packet.last_seen, kLongAgo));
  }
}

void InFlight::join(const Trace& trace, Nanos sent, Nanos last_seen) {
  const Copies::Sent packet{trace.digest, home_of_(trace.tag), last_run_, sent,
                            last_seen - evidence_.spare_error};
  if (trace.delivered()) return copies_.add_delivered(packet);
  const std::shared_ptr<CopyGroup> group = copies_.add(packet);
  const auto ref = std::bit_cast<Ref>(trace.exit_time);
  if (Missing* missing = evidence_.find(ref)) missing->group = group;
  group->note({ref.hop, true, sent});
  if (ref.number == Ref::kNoRecord) {
    group->harmed = true;
  } else if (!ref.blocked)
    copies_.await(*group, ref);
}

}  // namespace cw::verify
