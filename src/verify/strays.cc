#include "verify/strays.h"

#include "tap/log.h"
#include "verify/tap_clock.h"

namespace cw::verify {
namespace {

// Each stray costs a checkpoint, so they are gathered for this long.
constexpr Nanos kOneWithFindings = 250 * kMillisecond;
constexpr Nanos kOneRecord = 500 * kMillisecond;

// A finding about a stream reaches back to the stream's start. While such findings keep coming one always
// waits here, so it may keep the chain incomplete only for as long as one about a lone packet does.
constexpr Nanos kLongestFinding = decide::kStallLimit + decide::kTick;

// Past this a checkpoint sums the rest: the findings, and the doubts of each reason and place.
constexpr size_t kMostSaved = 16;

}  // namespace

void Strays::set_wall_offset(Nanos offset, Nanos error, std::optional<Nanos> at) {
  wall_offset_ = offset;
  has_taggers_clock_ = true;
  wall_error_ = error;
  wall_known_at_ = at;
}

Nanos Strays::wall_error(Nanos time) const {
  return wall_error_ +
         (wall_known_at_ && time > kLongAgo ? std::abs(time - *wall_known_at_) / TapClock::kDriftDivisor : 0);
}

Notes& Strays::of(Key key, Nanos from, Nanos to) {
  const Nanos holds_from = key.sort == Sort::kFindings ? std::max(from, to - kLongestFinding) : from;
  auto found = waiting_.find(key);
  if (found == waiting_.end()) found = waiting_.emplace(std::move(key), Waiting());
  auto& [stray, oldest] = found->second;
  oldest = std::min(oldest, std::max(holds_from, called_complete_));
  stray.first = std::min(stray.first, from + wall_offset_ - wall_error(from));
  stray.last = std::max(stray.last, std::max(to + wall_error(to), called_complete_) + wall_offset_);
  return stray.notes;
}

Notes& Strays::with_findings(Nanos from, Nanos to) {
  return of({tap::ceil_to(to, kOneWithFindings), Sort::kFindings}, from, to);
}

Notes& Strays::with_doubt(Nanos from, Nanos to, Reason reason, const std::string& where) {
  Notes& notes =
      of({tap::ceil_to(std::max(to, called_complete_), kOneRecord), Sort::kDoubt, reason, where}, from, to);
  notes.doubt(reason, where);
  return notes;
}

Notes& Strays::with_sends(Nanos from, Nanos to) {
  return of({tap::ceil_to(to, kOneRecord), Sort::kSends}, from, to);
}

void Strays::add(Stray stray, std::optional<Nanos> wall_offset) {
  stray.last = std::max(stray.last, called_complete_ + wall_offset.value_or(wall_offset_));
  waiting_.emplace(Key(), Waiting{std::move(stray), called_complete_});
}

std::optional<Stray> Strays::take(Nanos told_through) {
  if (empty() || waiting_.begin()->first.due > told_through) return std::nullopt;
  return std::move(waiting_.extract(waiting_.begin()).mapped().stray);
}

Nanos Strays::complete_through() const {
  Nanos through = kForever;
  for (const auto& [key, waiting] : waiting_) through = std::min(through, waiting.from);
  return through;
}

std::vector<Stray> Strays::save() const {
  std::vector<Stray> saved;
  Stray found;
  std::map<std::pair<Reason, std::string>, Stray> doubted;
  for (const auto& [key, waiting] : waiting_) {
    const Stray& stray = waiting.stray;
    if (saved.size() < kMostSaved) {
      saved.push_back(stray);
      continue;
    }
    Verdict told;
    if (stray.notes.spoil()) stray.notes.tell_doubt(told);
    Stray& sum = stray.notes.has_findings() ? found : doubted[{told.reason, told.where}];
    sum = {std::min(sum.first, stray.first), std::max(sum.last, stray.last), std::move(sum.notes)};
    sum.notes.add(stray.notes);
  }
  if (found.first <= found.last) saved.push_back(std::move(found));
  for (auto& [cause, sum] : doubted) saved.push_back(std::move(sum));
  return saved;
}

}  // namespace cw::verify
