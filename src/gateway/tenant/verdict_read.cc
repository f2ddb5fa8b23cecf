#include "gateway/tenant/verdict_read.h"

#include <ranges>

#include "gateway/tenant/limits.h"
#include "gateway/tenant/lost_time.h"
#include "ledger/filter.h"

namespace cw::node::tenant {
namespace {

constexpr size_t kMaxPageBytes = 256 << 10;  // Some ten times as much in JSON.

// A restore is dated by a gateway. The period may begin earlier than its date says: if it is a duration, by
// the ledger's clock, and if not, because a fast tagger gave that date to a verdict which is now lost.
pb::VerdictFilter dates_for_loss(pb::VerdictFilter period, const pb::VerdictSlice& slice) {
  if (slice.reaches_restore()) period.clear_since();
  if (!period.durations().has_since()) period.set_since(period.since() - slice.first_lead());
  return period;
}

class Search : public std::enable_shared_from_this<Search> {
 public:
  Search(LedgerAccess& ledger, Share share, uint32_t group, pb::VerdictQuery query, VerdictsDone done)
      : ledger_(ledger),
        share_(std::move(share)),
        group_(group),
        query_(std::move(query)),
        done_(std::move(done)),
        deadline_(ledger.runtime().now() + kLongestSearch) {}

  void next() {
    if (const pb::ChainRecord* record = ledger_.directory().find_chain(query_.chain()))
      list_end_ = record->list_end();
    ledger_.stamp(query_);
    ledger_.read<pb::VerdictSlice>(share_, group_, ledger::kReadVerdicts, query_,
                                   [self = shared_from_this()](const auto& slice, Nanos asked_at) {
                                     slice ? self->take(*slice, asked_at) : self->done_(slice.error());
                                   });
  }

 private:
  void take(const pb::VerdictSlice& slice, Nanos asked_at) {
    auto verdicts = verdicts_of(slice);
    if (!verdicts) return done_(verdicts.error());
    if (query_.backward() || first_) std::swap(range_.verdicts, *verdicts);
    std::ranges::move(*verdicts, std::back_inserter(range_.verdicts));
    if (first_ || query_.backward()) range_.from = slice.from();
    if (first_ || !query_.backward()) {
      range_.to = slice.to();
      range_.complete_at = ledger_.complete_at(slice.chain(), slice.age(), asked_at);
      const Nanos own = ledger_.runtime().wall();
      const Nanos now = ledger_.runtime().now();
      const Nanos leaders = slice.wall() != 0 ? slice.wall() : own;
      range_.least_offset = std::min(own, leaders) - now;
      range_.most_offset = std::max(own, leaders) - now;
    }
    first_ = false;
    range_.expired |= slice.expired();
    // No verifier is left to put the record of a loss into a retired chain's list.
    const bool is_short = list_end_ > slice.next_sequence();
    const LostTime untold =
        untold_loss(ledger_.directory(), query_.chain(), dates_for_loss(query_.filter(), slice), slice.from(),
                    slice.next_sequence());
    range_.cut_short |= is_short || untold.reached;
    range_.lost |= slice.lost() || range_.cut_short;
    range_.lost_within |= slice.lost_within() || is_short || untold.overlapped;
    bytes_ += slice.page().size();
    advance(slice);
    const bool full = query_.limit() == 0 || bytes_ > kMaxPageBytes;
    if (range_.more && !full && ledger_.runtime().now() < deadline_) return next();
    done_(std::move(range_));
  }

  void advance(const pb::VerdictSlice& slice) {
    query_.set_limit(query_.limit() - slice.sequences_size());
    if (query_.backward()) {
      range_.more = slice.from() > std::max(query_.from(), slice.oldest_sequence());
      query_.set_to(slice.from());
    } else {
      range_.more = slice.to() < std::min(query_.has_to() ? query_.to() : UINT64_MAX, slice.next_sequence());
      query_.set_from(slice.to());
    }
  }

  LedgerAccess& ledger_;
  const Share share_;
  const uint32_t group_;
  pb::VerdictQuery query_;
  const VerdictsDone done_;
  const Nanos deadline_;
  uint64_t list_end_ = 0;  // As it was known before the read, which is therefore not too early for it.
  bool first_ = true;
  size_t bytes_ = 0;
  VerdictRange range_;
};

class LookUp : public std::enable_shared_from_this<LookUp> {
 public:
  using Done = std::function<void(Result<ConnectionRecord>)>;

  LookUp(LedgerAccess& ledger, Share share, uint32_t group, const Connection& connection,
         pb::VerdictQuery query, Done done)
      : ledger_(ledger),
        share_(std::move(share)),
        group_(group),
        connection_(connection),
        query_(std::move(query)),
        done_(std::move(done)) {}

  // Four reads go at once. Whether the connection had a flow depends on the time alone, so that every page
  // of one look-up agrees.
  void start() {
    const std::string packed = ledger::pack(connection_);
    pb::VerdictQuery probe = newest_in_time(1);
    probe.mutable_filter()->set_flows_of(packed);
    probe.mutable_filter()->clear_outcomes();
    probe.mutable_filter()->set_without_closing(true);
    read(probe, last_own_);

    pb::VerdictQuery own = query_;
    own.mutable_filter()->set_flows_of(packed);
    read(own, record_.verdicts);

    pb::VerdictQuery findings = newest_in_time(kDefaultLimit);
    findings.mutable_filter()->set_findings_of(packed);
    read(findings, record_.findings);

    // The index lacks findings that name no connection, or not its protocol.
    pb::VerdictQuery nameless = newest_in_time(kDefaultLimit);
    pb::VerdictFilter& filter = *nameless.mutable_filter();
    if (filter.outcomes() != 0 && (filter.outcomes() & ledger::bit_of(Outcome::kTampered)) == 0) return;
    filter.set_outcomes(ledger::bit_of(Outcome::kTampered));
    *filter.mutable_address() = ledger::filter_for(connection_);
    read(nameless, nameless_);
  }

 private:
  // Those that name the connection come first, if there is not room for all.
  void add_nameless() {
    std::vector<NumberedVerdict>& all = record_.findings.verdicts;
    record_.findings.more |= nameless_.more;
    for (NumberedVerdict& numbered : nameless_.verdicts | std::views::reverse) {
      if (std::ranges::count(all, numbered.sequence, &NumberedVerdict::sequence) > 0) continue;
      record_.findings.more |= all.size() >= kDefaultLimit;
      if (all.size() < kDefaultLimit) all.push_back(std::move(numbered));
    }
    std::ranges::sort(all, {}, &NumberedVerdict::sequence);
  }

  pb::VerdictQuery newest_in_time(uint32_t limit) const {
    pb::VerdictQuery query;
    query.set_chain(query_.chain());
    query.set_backward(true);
    query.set_limit(limit);
    *query.mutable_filter() = query_.filter();
    return query;
  }

  void read(const pb::VerdictQuery& query, VerdictRange& into) {
    ++waiting_;
    read_verdicts(ledger_, share_, group_, query,
                  [this, alive = shared_from_this(), &into](Result<VerdictRange> range) {
                    if (range) into = std::move(*range);
                    if (!range) status_ = range.error();
                    if (--waiting_ == 0) finish();
                  });
  }

  void finish() {
    if (!status_) return done_(status_.error());
    if (record_.pooled || !last_own_.verdicts.empty()) {
      // The findings may have been read first.
      record_.verdicts.complete_at = std::min(record_.verdicts.complete_at, record_.findings.complete_at);
      add_nameless();
      record_.verdicts.expired |= record_.findings.expired;
      record_.verdicts.lost |= record_.findings.lost;
      return done_(std::move(record_));
    }
    if (last_own_.more)
      return done_(fail(Code::kUnavailable, "the search for the connection took too long; try again"));
    record_.pooled = true;
    pb::VerdictQuery pools = query_;
    pools.mutable_filter()->set_pools(true);
    read(pools, record_.verdicts);
  }

  LedgerAccess& ledger_;
  const Share share_;
  const uint32_t group_;
  const Connection connection_;
  const pb::VerdictQuery query_;
  const Done done_;
  int waiting_ = 0;
  Status status_;
  VerdictRange last_own_;
  VerdictRange nameless_;
  ConnectionRecord record_;
};

}  // namespace

void read_verdicts(LedgerAccess& ledger, const Share& share, uint32_t group, pb::VerdictQuery query,
                   VerdictsDone done) {
  std::make_shared<Search>(ledger, share, group, std::move(query), std::move(done))->next();
}

void read_hours(LedgerAccess& ledger, const Share& share, uint32_t group, pb::VerdictQuery query,
                std::function<void(Result<HourRange>)> done) {
  pb::VerdictQuery none = query;
  none.clear_from();
  read_verdicts(ledger, share, group, std::move(none),
                [&ledger, share, group, query = std::move(query),
                 done = std::move(done)](const Result<VerdictRange>& standing) mutable {
                  if (!standing) return done(standing.error());
                  ledger.stamp(query);
                  ledger.read<pb::HourList>(share, group, ledger::kReadHours, query,
                                            [standing, done](Result<pb::HourList> list, Nanos) {
                                              list ? done(HourRange{std::move(*list), *standing})
                                                   : done(list.error());
                                            });
                });
}

void look_up(LedgerAccess& ledger, const Share& share, uint32_t group, const Connection& connection,
             pb::VerdictQuery query, std::function<void(Result<ConnectionRecord>)> done) {
  std::make_shared<LookUp>(ledger, share, group, connection, std::move(query), std::move(done))->start();
}

}  // namespace cw::node::tenant
