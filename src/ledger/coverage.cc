#include "ledger/coverage.h"

namespace cw::ledger {
namespace {

constexpr Nanos kMinute = 60 * kSecond;

// The clock may have stepped either way.
void turn_minute(Nanos time, pb::ChainHead& head) {
  const Nanos minutes = time / kMinute - head.minute_began() / kMinute;
  if (minutes == 0 || minutes == -1) return;
  *head.mutable_minute_before() = minutes == 1 ? head.this_minute() : pb::Coverage();
  head.clear_this_minute();
  head.set_minute_began(time);
}

}  // namespace

void count_coverage(const Verdict& verdict, pb::Coverage& coverage) {
  if (verdict.open_ended) coverage.set_gaps(coverage.gaps() + 1);
  switch (verdict.outcome) {
    case Outcome::kClean:
      return coverage.set_clean(coverage.clean() + verdict.packets);
    case Outcome::kUnverifiable:
      return coverage.set_unverifiable(coverage.unverifiable() + verdict.packets);
    case Outcome::kTampered:
      coverage.set_tampered(coverage.tampered() + verdict.packets);
      for (const Finding& finding : verdict.findings) {
        if (finding.kind == Kind::kDrop && !finding.congestion)
          coverage.set_dropped(coverage.dropped() + finding.packets);
      }
  }
}

void count_coverage(const Verdict& verdict, pb::ChainHead& head) {
  if (!verdict.open_ended) {
    turn_minute(verdict.last_time, head);
    head.set_last_time(verdict.last_time);
  }
  count_coverage(verdict, *head.mutable_total());
  count_coverage(verdict, *head.mutable_this_minute());
}

void add_coverage(const pb::Coverage& part, pb::Coverage& sum) {
  sum.set_clean(sum.clean() + part.clean());
  sum.set_tampered(sum.tampered() + part.tampered());
  sum.set_unverifiable(sum.unverifiable() + part.unverifiable());
  sum.set_dropped(sum.dropped() + part.dropped());
  sum.set_gaps(sum.gaps() + part.gaps());
}

pb::Coverage recent_coverage(const pb::ChainHead& head, Nanos time) {
  const Nanos idle_minutes = time / kMinute - head.minute_began() / kMinute;
  if (idle_minutes > 0) return idle_minutes == 1 ? head.this_minute() : pb::Coverage();
  pb::Coverage sum = head.this_minute();
  add_coverage(head.minute_before(), sum);
  return sum;
}

}  // namespace cw::ledger
