#include "verify/recover/point_log.h"

namespace cw::recover {
namespace {

constexpr uint64_t kMostSums = 2048;  // In one question.

}  // namespace

void PointLog::start(const tap::LogStart& start, Nanos offset, Nanos error) {
  lives_.push_back({start, offset, error, through_, next_.number});
  next_ = {static_cast<uint32_t>(lives_.size() - 1), start.run};
  offset_ = offset;
  error_ = error;
}

void PointLog::add(tap::Run&& run, Nanos offset, Nanos error) {
  packets_ += run.count;
  offset_ = offset;
  error_ = error;
  Run& added = runs_.push(
      {.id = next_, .offset = offset, .error = error, .after = through_, .summary = std::move(run)});
  if (added.summary.contents) added.for_sum = Asked::kAnswered;
  ++next_.number;
}

void PointLog::progress(Nanos through, Nanos error) {
  if (lives_.empty() || through <= kLongAgo) return;
  through_ = std::max(through_, through >= kForever ? kForever : through - error);
  error_ = error;
}

void PointLog::pop() {
  packets_ -= runs_.front().summary.count;
  runs_.front() = {};
  runs_.pop();
}

Nanos PointLog::cursor_time() const {
  if (runs_.empty()) return through_;
  return std::min(through_, std::max(runs_.front().after, runs_.front().bounds().lo - 1));
}

void PointLog::ask_sums() {
  const auto lacks_sum = [](const Run& run) { return run.summary.count > 0 && !run.summary.contents; };
  Run* run = std::ranges::lower_bound(runs_, first_unasked_, {}, &Run::id);
  first_unasked_ = next_;
  while ((run = std::find_if(run, runs_.end(), lacks_sum)) != runs_.end()) {
    const RunId first = run->id;
    uint32_t count = 0;
    for (; run != runs_.end() && run->id < RunId{first.life, first.number + kMostSums}; ++run, ++count)
      run->for_sum = Asked::kWaiting;
    questions_.push_back({.log = log_of(first), .run = first.number, .sums = count});
  }
}

void PointLog::ask_details(Run& run) {
  if (run.for_details != Asked::kNot || run.summary.count == 0) return;
  run.for_details = Asked::kWaiting;
  ask_details(run.id);
}

// A log may have several lives, if it overran, but no run is in two.
std::span<PointLog::Run> PointLog::find(LogId log, uint64_t first, uint64_t count) {
  for (uint32_t life = cursor().life; life < lives_.size(); ++life) {
    const auto from = [&](uint64_t run) {
      return std::ranges::lower_bound(runs_, RunId{life, run}, {}, &Run::id);
    };
    const std::span found(from(first), from(first + count));
    if (lives_[life].start.log == log && !found.empty()) return found;
  }
  return {};
}

bool PointLog::answer(tap::Evidence& evidence) {
  const tap::Question& question = evidence.question;
  const std::span<Run> runs = find(question.log, question.run, std::max(question.sums, 1U));
  for (Run& run : runs) {
    if (const uint64_t index = run.id.number - question.run; question.sums > 0) {
      run.for_sum = index < evidence.sums.size() ? Asked::kAnswered : Asked::kGone;
      if (index < evidence.sums.size()) run.summary.contents = evidence.sums[index];
    } else {
      run.for_details = evidence.details.size() == run.summary.count ? Asked::kAnswered : Asked::kGone;
      run.details = std::move(evidence.details);
    }
  }
  return !runs.empty();
}

}  // namespace cw::recover
