// A chain's age passes over a silent tagger, so that the others' verdicts stay current. That tagger's blocks
// get theirs when it is back. Until then the list gains two records a second for it.

#include "gateway/tenant/whole_until.h"

#include "ledger/coverage.h"
#include "ledger/zone.h"

namespace cw::node::tenant {
namespace {

// A silence that lasts has a record within this long.
constexpr Nanos kRecordWithin = 2 * kSecond;
constexpr uint32_t kRecordsAtOnce = 1'000;

bool is_of_silent_tagger(const NumberedVerdict& numbered) {
  return ledger::tells_of_blind_tagger(numbered.verdict);
}

struct Silences {
  LedgerAccess& ledger;
  Share share;
  uint32_t group = 0;

  // Whether a tagger may have been silent in the query's period.
  void find(pb::VerdictQuery query, const std::function<void(Result<bool>)>& done) const {
    query.set_limit(kRecordsAtOnce);
    query.mutable_filter()->set_outcomes(ledger::bit_of(Outcome::kUnverifiable));
    read_verdicts(
        ledger, share, group, query, [*this, query, done](const Result<VerdictRange>& range) mutable {
          if (!range) return done(range.error());
          const bool found = range->expired || std::ranges::any_of(range->verdicts, is_of_silent_tagger);
          if (found || !range->more) return done(found);
          query.set_from(range->to);
          find(query, done);
        });
  }
};

pb::VerdictQuery around_end(const pb::VerdictQuery& whole) {
  pb::VerdictQuery query;
  query.set_chain(whole.chain());
  pb::VerdictFilter& period = *query.mutable_filter() = whole.filter();
  period.set_since(period.until() - kRecordWithin);
  pb::Durations& steady = *period.mutable_durations();
  steady.has_until() ? steady.set_since(steady.until() - kRecordWithin) : steady.clear_since();
  return query;
}

}  // namespace

void read_whole_until(LedgerAccess& ledger, const Share& share, uint32_t group, const pb::VerdictQuery& query,
                      const VerdictRange& range, std::function<void(Result<std::optional<Nanos>>)> done) {
  using Date = std::optional<Nanos>;
  if (range.complete_at == kLongAgo) return done(Date());
  const Date by_age = range.complete_at + range.least_offset - ledger::kBlockUnderWay;
  const pb::ChainRecord* record = ledger.directory().find_chain(query.chain());
  const bool is_current = !ledger::is_behind(ledger.synced_at(), ledger.runtime().now());
  if (record == nullptr || record->retired() || (is_current && record->chain().more_taggers().empty()))
    return done(by_age);

  pb::VerdictQuery lately;
  lately.set_chain(query.chain());
  lately.mutable_filter()->set_since(range.complete_at + range.least_offset - kRecordWithin);
  lately.mutable_filter()->mutable_durations()->set_since(range.complete_at - kRecordWithin);
  const Silences silences{ledger, share, group};
  silences.find(lately, [silences, query, by_age, done = std::move(done)](const Result<bool>& lasts) {
    if (!lasts) return done(lasts.error());
    if (!*lasts) return done(by_age);
    if (!query.filter().has_until()) return done(Date());
    const Date before_it = std::min(*by_age, query.filter().until());
    silences.find(around_end(query), [before_it, done](const Result<bool>& had_begun) {
      had_begun ? done(*had_begun ? Date() : before_it) : done(had_begun.error());
    });
  });
}

}  // namespace cw::node::tenant
