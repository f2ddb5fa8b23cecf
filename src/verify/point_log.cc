#include "verify/point_log.h"

namespace cw::verify {

void PointLog::start(LogId log, uint64_t run, Nanos since, Nanos offset) {
  offset_ = offset;
  next_ = {static_cast<uint32_t>(lives_.size()), run};
  lives_.push_back({log, run, since});
  if (run == 0) trouble.add_unset(through_, since);
}

PointLog::Past PointLog::count(const tap::Run& run, Nanos offset, Nanos error) {
  Past past{next_, run.first + offset - error, run.last + offset + error};
  past.reach = std::max(past.last, past_.empty() ? kLongAgo : past_.back().reach);
  if (run.count > 0) past_.push(past);
  error_ = error;
  offset_ = offset;
  ++next_.number;
  return past;
}

void PointLog::add(tap::Run& run, Nanos offset, Nanos error, SumState sum_state) {
  const Past past = count(run, offset, error);
  if (run.count == 0) return;
  runs_.push({past.id, past.first, past.last, past.last - 2 * error - kMillisecond, run.count,
              run.manifest.marker, run.unhealthy, run.unhealthy_sum, run.sum, run.envelopes, run.header,
              std::move(run.absent), sum_state});
}

PointLog::Past PointLog::run_reaching(Nanos time) const {
  const Past* run = std::ranges::lower_bound(past_, time, {}, &Past::reach);
  return run == past_.end() ? Past{next_, time, time} : *run;
}

RunId PointLog::run_after(Nanos time) const {
  const Past* run = std::ranges::find_if(past_, [&](const Past& each) { return each.first > time; });
  return run == past_.end() ? next_ : run->id;
}

Nanos PointLog::end_of_runs_begun_by(Nanos time) const {
  const Past* after = std::ranges::upper_bound(past_, time, {}, &Past::first);
  return after == past_.begin() ? kLongAgo : (after - 1)->reach;
}

void PointLog::forget_past_before(RunId id) {
  const std::span old(past_.begin(), std::ranges::lower_bound(past_, id, {}, &Past::id));
  for (const Past& run : old) listed_free_ -= run.seam.free.size();
  past_.pop(old.size());
}

void PointLog::note_seam(RunId id, Seam after) {
  Past* run = std::ranges::lower_bound(past_, id, {}, &Past::id);
  if (run != past_.end() && run->id == id) {
    listed_free_ += next_seam_.free.size();
    run->seam = std::move(next_seam_);
  }
  first_unseamed_ = {id.life, id.number + 1};
  next_seam_ = std::move(after);
}

void PointLog::pass_over(Seam after) {
  const Entry& run = runs_.front();
  trouble.add_blind(run.first, run.last);
  passed_over = {passed_over ? passed_over->from : run.first, run.last};
  if (!first_passed_over) first_passed_over = run.id;
  note_seam(run.id, std::move(after));
  runs_.pop();
}

const PointLog::Seam& PointLog::seam_before(RunId id) const {
  const Past* run = std::ranges::lower_bound(past_, id, {}, &Past::id);
  return run != past_.end() && run->id < first_unseamed_ ? run->seam : next_seam_;
}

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
    for (uint32_t life = 0; life < lives_.size(); ++life) {
      const auto entry = details_.find({life, question.run});
      if (lives_[life].log == question.log && entry != details_.end() && !entry->second) {
        entry->second = std::move(evidence.details);
        return;
      }
    }
    return;
  }
  for (uint32_t life = 0; life < lives_.size(); ++life) {
    if (lives_[life].log != question.log) continue;
    const auto from = [&](uint64_t run) {
      return std::ranges::lower_bound(runs_, RunId{life, run}, {}, &Entry::id);
    };
    for (Entry& entry : std::span(from(question.run), from(question.run + question.sums))) {
      if (entry.sum_state != SumState::kAsked) continue;
      const uint64_t index = entry.id.number - question.run;
      entry.sum_state = index < evidence.sums.size() ? SumState::kKnown : SumState::kGone;
      if (index < evidence.sums.size()) entry.sum = evidence.sums[index];
    }
  }
}

}  // namespace cw::verify
