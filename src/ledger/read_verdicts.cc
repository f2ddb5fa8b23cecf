#include "ledger/filter.h"
#include "ledger/read_plan.h"
#include "ledger/reads.h"

namespace cw::ledger {
namespace {

// Work is counted in verdicts decoded. A read's share takes a few milliseconds.
constexpr int64_t kWorkPerRead = 300'000;
constexpr int64_t kWorkPerRow = 150;
constexpr int64_t kWorkPerFinding = 20;

// Walks the pages that a plan points to, until it has enough matches or has done its share of work.
class Walk {
 public:
  Walk(const ChainList& chain, const pb::VerdictQuery& query, Rows& rows)
      : chain_(chain),
        query_(query),
        rows_(rows),
        plan_(chain, query, rows),
        limit_(std::min(query.limit(), kMaxReadVerdicts)) {}

  pb::VerdictSlice run() {
    if (limit_ == 0) stopped_at_ = query_.backward() ? plan_.to() : plan_.from();
    for_each(plan_.windows(), [&](uint64_t sequence) { visit_window(sequence); });
    if (query_.backward()) std::ranges::reverse(found_);

    pb::VerdictSlice slice;
    slice.set_from(query_.backward() ? stopped_at_.value_or(plan_.from()) : plan_.from());
    slice.set_to(query_.backward() ? plan_.to() : stopped_at_.value_or(plan_.to()));
    PageWriter page;
    for (const auto& [sequence, verdict] : found_) {
      slice.add_sequences(sequence);
      page.add(verdict);
    }
    slice.set_page(page.bytes());
    return slice;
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
    if (stopped_at_ || (found_.size() < limit_ && work_ < kWorkPerRead)) return;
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
      std::vector<Zone> pages = page_zones(rows_, chain_.id(), from, std::min(to, tail.first));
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
    work_ += kWorkPerRow + static_cast<int64_t>(zone.size());

    std::vector<Match> selected;
    PageReader reader(page);
    uint64_t sequence = zone.first;
    for (Verdict verdict; reader.next(verdict); ++sequence) {
      if (plan_.selects(verdict, sequence)) selected.emplace_back(sequence, verdict);
    }
    rows_.expect(reader.ok() && sequence == zone.end, "page of verdicts");
    for_each(selected, [&](Match& match) { take(match); });
    stop_if_spent(zone.first, zone.end);
  }

  void take(Match& match) {
    auto& [sequence, verdict] = match;
    if (verdict.flow >= kFirstOwnFlow && !verdict.connection) {
      verdict.connection = connection_of({verdict.log, verdict.flow});
    }
    if (!matches_address(query_.filter(), verdict)) return;
    work_ += kWorkPerFinding * std::ssize(verdict.findings);
    found_.emplace_back(sequence, std::move(verdict));
    stop_if_spent(sequence, sequence + 1);
  }

  // Neighbouring flows' verdicts lie together, so one scan serves many.
  std::optional<Connection> connection_of(FlowId id) {
    const auto key = [](FlowId flow) { return std::pair(flow.log, flow.flow); };
    if (!connections_.contains(key(id))) {
      const bool alone = query_.filter().scope_case() != pb::VerdictFilter::SCOPE_NOT_SET;
      const FlowId first = alone ? id : bucket_of(id);
      const FlowId last{id.log, alone ? id.flow : first.flow + (kBucketFlows - 1)};
      work_ += kWorkPerRow;
      rows_.scan(flow_key(chain_.id(), first), flow_key(chain_.id(), last).end(),
                 [&](std::string_view row, std::string_view value) {
                   connections_[key(flow_of_key(row))] = read_flow_row(value).connection;
                   work_ += kWorkPerRow / 10;
                   return true;
                 });
    }
    return connections_[key(id)];
  }

  const ChainList& chain_;
  const pb::VerdictQuery& query_;
  Rows& rows_;
  const ReadPlan plan_;
  const size_t limit_;
  int64_t work_ = 0;
  Zone window_;
  std::optional<uint64_t> stopped_at_;
  std::vector<Match> found_;
  boost::unordered_flat_map<std::pair<LogId, uint64_t>, std::optional<Connection>> connections_;
};

}  // namespace

Result<pb::VerdictSlice> read_verdicts(const Machine& machine, const pb::VerdictQuery& query, Nanos now) {
  const ChainList& chain = machine.chain(query.chain());
  if (query.from() > chain.next_sequence()) {
    return fail(Code::kInvalid, "the cursor is past the end of the chain's verdicts");
  }
  Rows rows(machine.state());
  pb::VerdictSlice slice = Walk(chain, query, rows).run();
  if (!rows.status()) return rows.status().error();
  slice.set_chain(query.chain());
  slice.set_oldest_sequence(chain.head().oldest_sequence());
  slice.set_next_sequence(chain.next_sequence());
  slice.set_age(machine.age(query.chain(), now));
  return slice;
}

}  // namespace cw::ledger
