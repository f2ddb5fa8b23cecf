#include "ledger/filter.h"
#include "ledger/period.h"
#include "ledger/read_plan.h"
#include "ledger/reads.h"
#include "ledger/restore.h"

namespace cw::ledger {
namespace {

// Work is counted in verdicts decoded. A read's share takes a few milliseconds.
constexpr int64_t kWorkPerRead = 300'000;
constexpr int64_t kWorkPerRow = 150;
constexpr size_t kBytesPerWork = 16;

bool lacks_connection(const Verdict& verdict) {
  return verdict.flow >= kFirstOwnFlow && !verdict.connection && !verdict.mixed;
}

// Walks the pages that a plan points to, until it has enough matches or has done its share of work.
class Walk {
 public:
  Walk(const ChainList& chain, const pb::VerdictQuery& query, const ListPeriod& period, Rows& rows,
       ConnectionCache& connections)
      : chain_(chain),
        query_(query),
        rows_(rows),
        connections_(connections),
        plan_(chain, query, period, rows),
        limit_(std::min(query.limit(), kMaxReadVerdicts)) {}

  pb::VerdictSlice run() {
    if (limit_ == 0) stopped_at_ = query_.backward() ? plan_.to() : plan_.from();
    for_each(plan_.windows(), [&](uint64_t sequence) { visit_window(sequence); });
    std::ranges::reverse(newest_first_);
    for (const auto& [sequence, verdict] : newest_first_) write(sequence, verdict);

    slice_.set_from(query_.backward() ? stopped_at_.value_or(plan_.from()) : plan_.from());
    slice_.set_to(query_.backward() ? plan_.to() : stopped_at_.value_or(plan_.to()));
    slice_.set_page(page_.bytes());
    return std::move(slice_);
  }

 private:
  using Match = std::pair<uint64_t, Verdict>;

  // In the direction of the read, until it stops.
  template <typename Items, typename Visit>
  void for_each(Items&& items, Visit visit) {
    const auto go = [&](auto item, const auto& end) {
      for (; item != end && !stopped_at_; ++item) visit(*item);
    };
    query_.backward() ? go(items.rbegin(), items.rend()) : go(items.begin(), items.end());
  }

  // Everything up to the far side of [first, end) has been looked at.
  void stop_if_spent(uint64_t first, uint64_t end) {
    if (stopped_at_ || (found_ < limit_ && work_ < kWorkPerRead)) return;
    stopped_at_ = std::clamp(query_.backward() ? first : end, plan_.from(), plan_.to());
  }

  void visit_window(uint64_t sequence) {
    if (window_.first <= sequence && sequence < window_.end) return;
    window_ = plan_.window_at(sequence);
    const uint64_t from = std::max(window_.first, plan_.from());
    const uint64_t to = std::min(window_.end, plan_.to());
    if (from >= to) return;
    if (plan_.may_match(window_)) {
      const Zone& tail = chain_.tail_zone();
      std::vector<Zone> pages = chain_.page_zones(rows_, from, std::min(to, tail.first));
      if (to > tail.first) pages.push_back(tail);
      work_ += kWorkPerRow + std::ssize(pages);
      for_each(pages, [&](const Zone& page) { visit_page(page); });
    }
    work_ += kWorkPerRow;
    stop_if_spent(from, to);
  }

  void visit_page(const Zone& zone) {
    if (!plan_.may_match(zone)) return;
    const bool is_tail = zone.first == chain_.tail_zone().first;
    const std::string page =
        is_tail ? chain_.tail() : rows_.get(page_key(chain_.id(), zone.first)).value_or("");
    work_ += kWorkPerRow + static_cast<int64_t>(zone.size() + page.size() / kBytesPerWork);

    // Each verdict is decoded where it will stay if it is selected.
    size_t selected = 0;
    PageReader reader(page);
    uint64_t sequence = zone.first;
    for (;; ++sequence) {
      if (selected == decoded_.size()) decoded_.emplace_back();
      auto& [place, verdict] = decoded_[selected];
      if (!reader.next(verdict)) break;
      if (!plan_.selects(verdict, sequence)) continue;
      place = sequence;
      ++selected;
      if (lacks_connection(verdict)) connections_.prefetch(chain_.id(), {verdict.log, verdict.flow});
    }
    rows_.expect(reader.ok() && sequence == zone.end, "page of verdicts");
    for_each(std::span(decoded_).first(selected), [&](Match& match) { take(match.first, match.second); });
    stop_if_spent(zone.first, zone.end);
  }

  void take(uint64_t sequence, Verdict& verdict) {
    if (lacks_connection(verdict)) add_connection(verdict);
    if (!matches_address(query_.filter(), verdict)) return;
    work_ += static_cast<int64_t>(bytes_at_most(verdict) / kBytesPerWork);
    ++found_;
    if (query_.backward()) {
      newest_first_.emplace_back(sequence, std::move(verdict));
    } else {
      write(sequence, verdict);
    }
    stop_if_spent(sequence, sequence + 1);
  }

  void add_connection(Verdict& verdict) {
    size_t rows_read = 0;
    const Connection* connection =
        connections_.find(chain_.id(), {verdict.log, verdict.flow}, rows_, rows_read);
    if (connection != nullptr) verdict.connection = *connection;
    if (rows_read > 0) work_ += kWorkPerRow + static_cast<int64_t>(rows_read) * kWorkPerRow / 10;
  }

  void write(uint64_t sequence, const Verdict& verdict) {
    slice_.add_sequences(sequence);
    page_.add(verdict);
  }

  const ChainList& chain_;
  const pb::VerdictQuery& query_;
  Rows& rows_;
  ConnectionCache& connections_;
  const ReadPlan plan_;
  const size_t limit_;
  int64_t work_ = 0;
  Zone window_;
  std::optional<uint64_t> stopped_at_;
  std::vector<Match> decoded_;
  size_t found_ = 0;
  std::vector<Match> newest_first_;  // In a backward read, until it ends.
  PageWriter page_;
  pb::VerdictSlice slice_;
};

}  // namespace

Result<pb::VerdictSlice> read_verdicts(const Machine& machine, const pb::VerdictQuery& query, Nanos now) {
  const ChainList& chain = machine.chain(query.chain());
  // After a restore, a good cursor is past the end until a verifier has claimed the chain.
  if (query.from() > chain.next_sequence() && machine.age(chain, now) != kUnknownAge) {
    return fail(Code::kInvalid, "the cursor is past the end of the chain's verdicts");
  }
  Rows rows(machine.state());
  const Period period(machine, query, now);
  const ListPeriod part(period, chain, rows);
  pb::VerdictSlice slice = Walk(chain, query, part, rows, machine.connections()).run();
  if (!rows.status()) return rows.status().error();
  slice.set_chain(query.chain());
  slice.set_oldest_sequence(chain.head().oldest_sequence());
  slice.set_next_sequence(chain.next_sequence());
  slice.set_age(machine.age(chain, now, machine.watched_since(query)));
  slice.set_wall(machine.wall_at(now));
  const pb::ChainHead& head = chain.head();
  slice.set_expired(query.from() < slice.from() && slice.from() == head.oldest_sequence() &&
                    period.reaches_expired(head));
  slice.set_lost(slice.from() < loss_end_of(head, chain.next_sequence()) &&
                 period.reaches_loss(head, slice.age()));
  slice.set_lost_within(part.overlaps_loss());
  slice.set_reaches_restore(period.reaches_restore(machine.meta()));
  if (query.filter().has_since()) slice.set_first_lead(head.first_lead());
  return slice;
}

}  // namespace cw::ledger
