#include "tap/answer_check.h"

#include <algorithm>

namespace cw::tap {
namespace {

constexpr Nanos kLatestClock = Nanos{1} << 60;  // 36 years after a machine's start.
constexpr Nanos kFarthest = Nanos{1} << 58;
constexpr Nanos kLongestRun = 4 * kSecond;  // All that PackedPackets can hold.

// A tap reads its clock before it makes the answer, and goes on logging meanwhile.
constexpr Nanos kMostAhead = 60 * kSecond;

constexpr uint64_t kHighestNumber = uint64_t{1} << 52;  // Of a log's runs or blocks.

bool within(Nanos time, Nanos earliest, Nanos latest) { return time >= earliest && time <= latest; }

bool fits_tagger(const Run& run, Nanos earliest) {
  const std::optional<Round>& round = run.manifest.round;
  if (!round) return run.count != 0 || !run.marked.empty();
  const auto is_past = [&](const Closed& block) {
    return within(block.first, earliest, block.last) && block.last <= run.last;
  };
  return round->first_number < kHighestNumber && std::ranges::all_of(round->blocks, is_past) &&
         (!round->pool || is_past(*round->pool)) &&
         within(round->wall_offset, -run.last, kForever - run.last);
}

bool fits_exit(const Run& run) {
  const auto is_inside = [&](const Sighting& each) { return within(each.time, run.first, run.last); };
  return std::ranges::all_of(run.sightings, is_inside) &&
         std::ranges::is_sorted(run.sightings, {}, &Sighting::time);
}

bool answers(const Evidence& evidence, Question question, Nanos now) {
  question.key =
      evidence.question.key;  // A tap blanks that of a chain which it takes for another verifier's.
  if (evidence.question != question) return false;
  if (question.shares) return evidence.details.empty();
  if (question.sums > 0)
    return evidence.details.empty() && (evidence.sums.empty() || evidence.sums.size() == question.sums);
  const auto time = [](const Detail& detail) { return detail.sighting.time; };
  const std::vector<Detail>& details = evidence.details;
  return evidence.sums.empty() &&
         (details.empty() || (within(time(details.front()), now - kFarthest, now + kMostAhead) &&
                              time(details.back()) <= time(details.front()) + kLongestRun &&
                              std::ranges::is_sorted(details, {}, time)));
}

}  // namespace

bool could_be_logged(const Run& run, Role role, Side side, Nanos earliest, Nanos latest) {
  if (!within(run.last, earliest, latest) ||
      !within(run.first, std::max(earliest, run.last - kLongestRun), run.last)) {
    return false;
  }
  const auto is_in_time = [&](const Marked& frame) { return within(frame.time, earliest, run.last); };
  if (!std::ranges::all_of(run.marked, is_in_time)) return false;
  const bool entering = role == Role::kWitness && side == Side::kIn;
  if ((!entering && !run.absent.empty()) || (role != Role::kWitness && !run.ties.empty()) ||
      run.sightings.size() != (role == Role::kExit ? run.count : 0)) {
    return false;
  }
  if (role == Role::kTagger) return fits_tagger(run, earliest);
  return (run.count > 0 || !run.marked.empty()) && run.manifest == Manifest() && fits_exit(run);
}

bool could_be_logged(const News& news, Role role, Nanos now) {
  if (news.start && std::max(news.start->run, news.start->blocks) >= kHighestNumber) return false;
  return std::ranges::all_of(news.runs, [&](const Run& run) {
    return could_be_logged(run, role, news.key.side, now - kFarthest, now + kMostAhead);
  });
}

bool could_answer(const PullAnswer& answer, const Pull& pull) {
  if (!within(answer.now, -kLatestClock, kLatestClock)) return false;
  if (answer.wall_offset && !within(*answer.wall_offset, -answer.now, kForever - answer.now)) return false;
  if (answer.woke && !within(*answer.woke, -kLatestClock, answer.now)) return false;
  return std::ranges::equal(
      answer.evidence, pull.questions,
      [&](const Evidence& given, const Question& asked) { return answers(given, asked, answer.now); });
}

void rein_in(PullAnswer& answer) {
  const Nanos earliest = answer.now - kFarthest;
  const auto past = [&](Nanos& time) {
    time = time < earliest ? kLongAgo : std::min(time, answer.now + kMostAhead);
  };
  answer.through = std::clamp(answer.through, earliest, answer.now + kMostAhead);
  for (Lapse& lapse : answer.lapses) {
    lapse.to = std::clamp(lapse.to, earliest, answer.now + kFarthest);
    lapse.from = std::clamp(lapse.from, earliest, lapse.to);
  }
  for (News& news : answer.news) {
    if (news.start) past(news.start->since);
    if (news.start && news.start->placing) {
      auto& [reader, time, offset, error, doubt_until] = *news.start->placing;
      for (Nanos* each : {&time, &offset}) *each = std::clamp(*each, -kLatestClock, kLatestClock);
      error = std::clamp<Nanos>(error, 0, kFarthest);
      doubt_until = doubt_until < time - kFarthest ? kLongAgo : std::min(doubt_until, time);
    }
    if (news.through) past(*news.through);
  }
}

}  // namespace cw::tap
