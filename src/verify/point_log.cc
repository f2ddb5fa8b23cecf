#include "verify/point_log.h"

#include "verify/limits.h"

namespace cw::verify {

void PointLog::start(LogId log, uint64_t run, std::optional<Nanos> since, Nanos offset) {
  offset_ = offset;
  if (since) add_blind(through_, *since);
  next_ = {static_cast<uint32_t>(logs_.size()), run};
  logs_.push_back(log);
}

void PointLog::add(tap::Run& run, Nanos offset, SumState sum_state) {
  if (run.count > 0) {
    runs_.push({{run.count, run.manifest.marker, run.first, run.last, run.unhealthy, run.unhealthy_sum,
                 run.sum, std::move(run.absent)},
                next_,
                offset,
                sum_state});
  }
  skip_run();
}

void PointLog::add(tap::Lapse lapse, Nanos offset) {
  lapse.from += offset;
  lapse.to += offset;
  lapses_.push(lapse);
}

void PointLog::progress(Nanos through) { through_ = std::max(through_, through); }

const std::vector<tap::Detail>* PointLog::details(RunId id) {
  const auto [entry, is_new] = details_.try_emplace(id);
  if (is_new) questions_.push_back({.log = log_of(id), .run = id.number});
  return entry->second ? &*entry->second : nullptr;
}

void PointLog::forget_details_before(RunId id) { details_.erase(details_.begin(), details_.lower_bound(id)); }

void PointLog::ask_sums(RunId first, uint32_t count) {
  questions_.push_back({.log = log_of(first), .run = first.number, .sums = count});
}

void PointLog::ask_unasked_sums() {
  const auto was_asked = [](const Entry& entry) { return entry.sum_state != SumState::kUnasked; };
  for (Entry* entry = std::partition_point(runs_.begin(), runs_.end(), was_asked); entry != runs_.end();) {
    const RunId first = entry->id;
    const RunId beyond{first.life, first.number + kMostSums};
    uint32_t count = 0;
    for (; entry != runs_.end() && entry->id < beyond; ++entry) {
      entry->sum_state = SumState::kAsked;
      count = entry->id.number - first.number + 1;
    }
    ask_sums(first, count);
  }
}

void PointLog::answer(tap::Evidence evidence) {
  const tap::Question& question = evidence.question;
  if (question.sums == 0) {
    for (uint32_t life = 0; life < logs_.size(); ++life) {
      const auto entry = details_.find({life, question.run});
      if (logs_[life] == question.log && entry != details_.end() && !entry->second) {
        entry->second = std::move(evidence.details);
        return;
      }
    }
    return;
  }
  for (uint32_t life = 0; life < logs_.size(); ++life) {
    if (logs_[life] != question.log) continue;
    const auto from = [&](uint64_t run) {
      return std::ranges::lower_bound(runs_, RunId{life, run}, {}, &Entry::id);
    };
    for (Entry& entry : std::span(from(question.run), from(question.run + question.sums))) {
      if (entry.sum_state != SumState::kAsked) continue;
      const uint64_t index = entry.id.number - question.run;
      entry.sum_state = index < evidence.sums.size() ? SumState::kKnown : SumState::kGone;
      if (index < evidence.sums.size()) entry.run.sum = evidence.sums[index];
    }
  }
}

bool PointLog::lost_packets(tap::Lapse::Kind kind, Nanos from, Nanos to) const {
  return std::ranges::any_of(lapses_, [&](const tap::Lapse& lapse) {
    return lapse.kind == kind && lapse.from - kClockError <= to && from <= lapse.to + kClockError;
  });
}

Nanos PointLog::deadline(Nanos time, Nanos limit) const {
  Nanos deadline = time + limit;
  for (const tap::Lapse& lapse : lapses_) {
    if (lapse.kind == tap::Lapse::Kind::kStall && lapse.from <= deadline && lapse.to + kClockError >= time) {
      deadline = std::max(deadline, lapse.to + limit);
    }
  }
  return deadline;
}

Nanos PointLog::stalled_from(Nanos from, Nanos to) const {
  Nanos earliest = kForever;
  for (const tap::Lapse& lapse : lapses_) {
    if (lapse.kind == tap::Lapse::Kind::kStall && lapse.to >= from && lapse.to <= to + kClockError)
      earliest = std::min(earliest, lapse.from);
  }
  return earliest;
}

void PointLog::forget_lapses_before(Nanos time) {
  while (!lapses_.empty() && lapses_.front().to < time) lapses_.pop();
  blind_.forget_before(time);
  guessed_.forget_before(time);
}

}  // namespace cw::verify
