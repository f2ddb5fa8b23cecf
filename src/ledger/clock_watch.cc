#include "ledger/clock_watch.h"

#include <ranges>

#include "ledger/period.h"

namespace cw::ledger {
namespace {

constexpr Nanos kNoticedWithin = 15 * kSecond;  // A tick, and an election.
constexpr int kMostSpans = 16;

using Span = pb::TaggersClock::Span;

bool is_right(Nanos skew) { return std::abs(skew) < kLeastStep; }

// Blocks from while the clock was right have their true dates, so no span reaches into such a time.
void note_step(Nanos from, Nanos to, Nanos seen_at, Nanos wall, pb::TaggersClock& clock) {
  const Nanos earliest = std::min(wall - kNoticedWithin, seen_at - kBehindAfter);
  if (is_right(from)) clock.set_wrong_since(earliest);
  auto& spans = *clock.mutable_stepped();
  const Nanos first =
      is_right(from) ? earliest : std::max(earliest + std::min(from, to), clock.wrong_since());
  add_span(first, std::max(wall + std::max(from, to), first), spans);
  for (Span& span : spans) {
    if (is_right(to)) span.set_last(std::min(span.last(), wall));
  }
}

// The two oldest are joined so that a period which reaches back to them begins no later for it.
void add_step(Nanos noticed, Nanos by, pb::TaggersClock& clock) {
  auto& steps = *clock.mutable_steps();
  pb::TaggersClock::Step& added = *steps.Add();
  added.set_noticed(noticed);
  added.set_by(by);
  if (steps.size() <= kMostSpans) return;
  steps[1].set_by(bounded(bounded(steps[1].by()) + std::max<Nanos>(bounded(steps[0].by()), 0)));
  steps.erase(steps.begin());
}

}  // namespace

void add_span(Nanos first, Nanos last, google::protobuf::RepeatedPtrField<Span>& spans) {
  Span& added = *spans.Add();
  added.set_first(first);
  added.set_last(last);
  if (spans.size() <= kMostSpans) return;
  spans[1].set_first(std::min(spans[0].first(), spans[1].first()));
  spans[1].set_last(std::max(spans[0].last(), spans[1].last()));
  spans.erase(spans.begin());
}

std::optional<pb::TaggersClock> clock_news(const pb::ChainHead& head, Nanos clock, Nanos wall, Nanos shift,
                                           Nanos booted, const Sighting& sighting) {
  const pb::TaggersClock& saved = head.clock();
  const Nanos skew = clock - wall;
  const Nanos was = bounded(saved.skew() - shift);
  const Nanos change = std::abs(skew - was);
  const bool same_boot = booted == 0 || has_run_on(saved, booted);
  const bool seen_again = sighting.fresh && saved.unseen_since() != 0;
  const bool same_verifiers_skew =
      !sighting.verifiers_skew || (saved.has_verifiers_skew() &&
                                   std::abs(*sighting.verifiers_skew - saved.verifiers_skew()) < kLeastSkew);
  if (head.has_clock() && same_boot && change < kLeastSkew && std::abs(shift) < kLeastSkew && !seen_again &&
      same_verifiers_skew)
    return std::nullopt;
  const Nanos seen = saved.unseen_since() != 0 ? saved.unseen_since() : sighting.looked_at;
  const Nanos seen_at = head.has_clock() && seen != 0
                            ? std::clamp<Nanos>(bounded(seen) + bounded(shift), 1, std::max<Nanos>(wall, 1))
                            : wall;
  pb::TaggersClock news = saved;
  if (head.has_clock() && change >= kLeastStep) note_step(was, skew, seen_at, wall, news);
  if (head.has_clock() && change >= kLeastSkew) add_step(clock, skew - was, news);
  news.set_unseen_since(sighting.fresh ? 0 : seen_at);
  if (sighting.verifiers_skew) news.set_verifiers_skew(*sighting.verifiers_skew);
  news.set_skew(skew_of(clock, wall));
  news.set_booted(booted);
  return news;
}

// A step is noticed late, so a moment shortly before that may have been on either side of it.
std::pair<Nanos, Nanos> shown_at(const pb::TaggersClock& clock, Nanos time) {
  std::pair range(time, time);
  for (const auto& step : clock.steps() | std::views::reverse) {
    if (time > step.noticed()) break;
    time = bounded(bounded(time) - bounded(step.by()));
    range = {std::min(range.first, time), std::max(range.second, time)};
  }
  return range;
}

bool has_run_on(const pb::TaggersClock& saved, Nanos booted) {
  return saved.booted() != 0 && saved.booted() > booted - kLeastSkew && saved.booted() < booted + kLeastSkew;
}

bool is_stepped_over(const pb::TaggersClock& clock, Nanos time) {
  return std::ranges::any_of(clock.stepped(),
                             [&](const Span& span) { return span.first() <= time && time <= span.last(); });
}

}  // namespace cw::ledger
