#include "ledger/clock_watch.h"

#include "ledger/period.h"

namespace cw::ledger {
namespace {

constexpr Nanos kNoticedWithin = 15 * kSecond;  // A tick, and an election.
constexpr int kMostSpans = 16;

using Span = pb::TaggersClock::Span;

bool is_right(Nanos skew) { return std::abs(skew) < kLeastStep; }

// Blocks from while the clock was right have their true dates, so no span reaches into such a time.
void note_step(Nanos from, Nanos to, Nanos wall, pb::TaggersClock& clock) {
  const Nanos earliest = wall - kNoticedWithin;
  if (is_right(from)) clock.set_wrong_since(earliest);
  auto& spans = *clock.mutable_stepped();
  const Nanos first =
      is_right(from) ? earliest : std::max(earliest + std::min(from, to), clock.wrong_since());
  add_span(first, std::max(wall + std::max(from, to), first), spans);
  for (Span& span : spans) {
    if (is_right(to)) span.set_last(std::min(span.last(), wall));
  }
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
                                           Nanos booted) {
  const Nanos skew = clock - wall;
  const Nanos was = std::clamp(head.clock().skew() - shift, kLongAgo / 2, kForever / 2);
  const Nanos change = std::abs(skew - was);
  const bool same_boot = booted == 0 || has_run_on(head.clock(), booted);
  if (head.has_clock() && same_boot && change < kLeastSkew && std::abs(shift) < kLeastSkew)
    return std::nullopt;
  pb::TaggersClock news = head.clock();
  if (head.has_clock() && change >= kLeastStep) note_step(was, skew, wall, news);
  news.set_skew(skew_of(clock, wall));
  news.set_booted(booted);
  return news;
}

bool has_run_on(const pb::TaggersClock& saved, Nanos booted) {
  return saved.booted() != 0 && saved.booted() > booted - kLeastSkew && saved.booted() < booted + kLeastSkew;
}

bool is_stepped_over(const pb::TaggersClock& clock, Nanos time) {
  return std::ranges::any_of(clock.stepped(),
                             [&](const Span& span) { return span.first() <= time && time <= span.last(); });
}

}  // namespace cw::ledger
