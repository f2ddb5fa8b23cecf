#include "ledger/coverage.h"

namespace cw::ledger {
namespace {

constexpr Nanos kMinute = 60 * kSecond;

void count(const Verdict& verdict, pb::Coverage& coverage) {
  if (verdict.open_ended) coverage.set_gaps(coverage.gaps() + 1);
  switch (verdict.outcome) {
    case Outcome::kClean:
      return coverage.set_clean(coverage.clean() + verdict.packets);
    case Outcome::kUnverifiable:
      return coverage.set_unverifiable(coverage.unverifiable() + verdict.packets);
    case Outcome::kTampered:
      coverage.set_tampered(coverage.tampered() + verdict.packets);
      for (const Finding& finding : verdict.findings) {
        if (finding.kind == Kind::kDrop) coverage.set_dropped(coverage.dropped() + finding.packets);
      }
  }
}

// The clock may have stepped either way.
void turn_minute(Nanos time, pb::ChainHead& head) {
  const Nanos minutes = time / kMinute - head.minute_began() / kMinute;
  if (minutes == 0 || minutes == -1) return;
  *head.mutable_minute_before() = minutes == 1 ? head.this_minute() : pb::Coverage();
  head.clear_this_minute();
  head.set_minute_began(time);
}

}  // namespace

void count_coverage(const Verdict& verdict, pb::ChainHead& head) {
  if (!verdict.open_ended) {
    turn_minute(verdict.last_time, head);
    head.set_last_time(verdict.last_time);
  }
  count(verdict, *head.mutable_total());
  count(verdict, *head.mutable_this_minute());
}

pb::Coverage recent_coverage(const pb::ChainHead& head, Nanos time) {
  const Nanos idle_minutes = time / kMinute - head.minute_began() / kMinute;
  if (idle_minutes > 0) return idle_minutes == 1 ? head.this_minute() : pb::Coverage();
  const pb::Coverage& before = head.minute_before();
  pb::Coverage sum = head.this_minute();
  sum.set_clean(sum.clean() + before.clean());
  sum.set_tampered(sum.tampered() + before.tampered());
  sum.set_unverifiable(sum.unverifiable() + before.unverifiable());
  sum.set_dropped(sum.dropped() + before.dropped());
  sum.set_gaps(sum.gaps() + before.gaps());
  return sum;
}

}  // namespace cw::ledger
