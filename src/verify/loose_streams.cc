#include "verify/loose_streams.h"

namespace cw::verify {
namespace {

// Among more packets than these, runs seldom end in a copy, so a stream that is out of step fails their sums.
constexpr size_t kMostStreams = 8192;

constexpr uint64_t kFewestCopies = 3;  // Two are a retry.

}  // namespace

void LooseStreams::begin_run(const PointLog::Entry& run) {
  Nanos until = blind_until_.value_or(evidence_.logs[hop_].began_at(run.id));
  // The order below a hop is only as good as the hops below it. But only its own taps can miscount its
  // copies.
  Nanos unsure = std::max(until, unsure_until_);
  for (size_t point = hop_; point < evidence_.logs.size(); ++point) {
    const PointLog& log = evidence_.logs[point];
    // The last owner's word is of its last run, and blindness may have come between that and this one.
    if (resumed_in_step_ && log.trouble.unsure_until(until - kStallLimit, run.last)) resumed_in_step_ = false;
    Nanos& end = point <= hop_ + 1U ? until : unsure;
    end = std::max(end, log.trouble.unsure_until(end, run.last).value_or(end));
  }
  // A tagger with other settings may have sent copies straight to this hop's lower end.
  const PointLog& tagger = evidence_.logs[0];
  unsure = std::max(unsure, until);
  if (blind_until_ && tagger.restarted())
    unsure = std::max(unsure, tagger.trouble.unsure_until(unsure, run.last).value_or(unsure));
  if (blind_until_ != until || unsure_until_ != unsure) {
    only_misled_ = blind_until_ == until && (in_step_ || only_misled_);
    unsure_until_ = unsure;
    if (std::exchange(in_step_, false)) evidence_.hops[hop_].in_step.back().to = run.first;
    const auto restarted = [](const PointLog& log) { return log.restarted() || log.has_gap; };
    // A replay looks at their order anew, since the groups that it resumes keep their excuses until then.
    was_blind_ = blind_until_ || restarted(evidence_.logs[hop_]) || restarted(evidence_.logs[hop_ + 1]);
    blind_until_ = until;
    for (auto& [digest, stream] : streams_) stream.in_step_at = kForever;
  }
  admits_ = was_blind_ && run.first <= unsure + kStallLimit;
}

bool LooseStreams::needs_order(std::span<const Trace> traces) const {
  return admits_ && std::ranges::any_of(traces, [&](const Trace& trace) {
           const auto found = streams_.find(trace.digest);
           return found != streams_.end() && found->second.in_step_at == kForever;
         });
}

void LooseStreams::end_run(const PointLog::Entry& run, std::span<const Trace> traces, bool in_order) {
  if (!admits_ && streams_.empty() && in_step_) return;
  for (const Trace& trace : traces) {
    auto found = streams_.find(trace.digest);
    if (found == streams_.end() && admits_ && streams_.size() < kMostStreams)
      found = streams_.emplace(trace.digest, Stream{.first = run.first}).first;
    if (found == streams_.end()) continue;
    Stream& stream = found->second;
    ++stream.copies;
    stream.last = &trace == &traces.back() ? run.last : run.first;
    if (std::exchange(stream.admitted, admits_) != admits_) stream.spared = 0;
  }
  if (in_order && run.first > unsure_until_) note_order(run, traces);
  if (run.last < next_sweep_) return;
  next_sweep_ = run.last + kOvertakenLimit;
  forget_ended(run.first);
  if (admits_ || in_step_ || std::ranges::any_of(streams_ | std::views::values, &Stream::loose)) return;
  in_step_ = true;
  auto& spells = evidence_.hops[hop_].in_step;
  std::erase_if(spells, [&](const Spells::Spell& spell) { return spell.to + kLateLimit < run.first; });
  spells.push_back({run.last, kForever});
}

void LooseStreams::note_order(const PointLog::Entry& run, std::span<const Trace> traces) {
  const auto stream_of = [&](const Trace& trace) {
    const auto found = streams_.find(trace.digest);
    return found != streams_.end() && found->second.copies > 1 ? &found->second : nullptr;
  };
  if (std::ranges::all_of(traces, stream_of)) return;
  for (Stream* stream : traces | std::views::transform(stream_of)) {
    if (stream != nullptr)
      stream->in_step_at = std::min(stream->in_step_at, traces.back().last_seen(run.last));
  }
}

void LooseStreams::forget_ended(Nanos time) {
  erase_if(streams_, [&](const auto& each) {
    const Stream& stream = each.second;
    return std::min(stream.last, stream.in_step_at) + kStallLimit < time || (!admits_ && stream.copies == 1);
  });
  if (streams_.empty()) streams_ = {};
}

// Reading in full leaves the spare copies over at once. Otherwise they show when the next copy is overdue.
bool LooseStreams::take_spare(const Trace& trace, Nanos seen) {
  const auto found = streams_.find(trace.digest);
  if (found == streams_.end() || found->second.copies < kFewestCopies || seen > found->second.in_step_at)
    return false;
  Stream& stream = found->second;
  const Nanos period = std::max<Nanos>((stream.last - stream.first) / (stream.copies - 1), 1);
  // One that began later has had all its copies counted.
  if (stream.first > *blind_until_ + period + kClockError) return false;
  const bool overdue = seen > stream.last + period * 3 / 4 && seen <= stream.last + kStallLimit;
  if (!overdue && seen > *blind_until_ + kStallLimit) return false;
  return stream.spared++ < static_cast<uint64_t>(kStallLimit / period);
}

}  // namespace cw::verify
