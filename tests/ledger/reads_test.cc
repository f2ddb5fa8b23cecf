// Compares indexed reads with a plain search of every verdict, on random histories.

#include "lab/traffic/random.h"
#include "ledger/filter.h"
#include "tests/ledger/fixture.h"

namespace cw::ledger::test {
namespace {

constexpr uint64_t kConnections = 4;  // Few, so that each has many flows.
constexpr Nanos kRetention = 1500 * kSecond;

// Flows start and end, come in any order, the tagger restarts and its clock steps.
class History {
 public:
  explicit History(uint64_t seed) : random_(seed) {}

  const std::vector<Verdict>& all() const { return all_; }

  std::vector<Verdict> next_batch() {
    std::vector<Verdict> batch;
    time_ += random_.chance(0.01) ? -100 * kSecond : kSecond;
    for (uint64_t left = random_.below(12); left > 0; --left) {
      batch.push_back(random_.chance(0.003) ? close_log() : next_verdict());
      all_.push_back(batch.back());
      if (batch.back().block != 0) batch.back().connection.reset();
    }
    return batch;
  }

 private:
  struct Flow {
    uint64_t number = kPoolFlow;
    uint64_t blocks = 0;
  };

  Verdict next_verdict() {
    const uint64_t slot = random_.below(kFirstOwnFlow + kConnections);
    Flow& flow = flows_[slot];
    if (slot < kFirstOwnFlow) flow.number = slot;
    if (slot >= kFirstOwnFlow && (flow.blocks == 0 || random_.chance(0.2)))
      flow = {next_flow_ += 1 + random_.below(20)};
    Verdict verdict = random_.chance(0.1) ? unverifiable(flow.number, 0) : clean(flow.number, 0);
    if (random_.chance(0.05)) {
      verdict = tampered(flow.number, 0);
      verdict.findings[0].connection = connection_of(random_.below(2 * kConnections));
    }
    if (slot >= kFirstOwnFlow) verdict.connection = connection_of(slot);
    verdict.log = log_;
    verdict.block = flow.blocks++;
    verdict.first_time = time_;
    verdict.last_time = time_ + kSecond / 2;
    return verdict;
  }

  Verdict close_log() {
    const Verdict closing{.log = log_,
                          .block = flows_[kPoolFlow].blocks,
                          .first_time = time_,
                          .last_time = time_,
                          .reason = Reason::kTaggerRestarted,
                          .open_ended = true};
    log_ = random_.bits();
    flows_.clear();
    next_flow_ = kFirstOwnFlow;
    return closing;
  }

  lab::Random random_;
  LogId log_ = kLog;
  Nanos time_ = kStart;
  uint64_t next_flow_ = kFirstOwnFlow;
  std::map<uint64_t, Flow> flows_;
  std::vector<Verdict> all_;
};

pb::VerdictQuery random_query(const std::vector<Verdict>& all, lab::Random& random) {
  const auto any = [&]() -> const Verdict& { return all[random.below(all.size())]; };
  pb::VerdictQuery query;
  query.set_chain(kChain);
  query.set_backward(random.chance(0.5));
  query.set_limit(random.chance(0.5) ? 1 + random.below(20) : kMaxReadVerdicts);
  if (random.chance(0.3)) query.set_from(random.below(all.size()));
  if (random.chance(0.3)) query.set_to(random.below(all.size()));
  pb::VerdictFilter& filter = *query.mutable_filter();
  const std::string connection = pack(connection_of(random.below(2 * kConnections)));
  const uint64_t scope = random.below(5);
  if (const Verdict& verdict = any(); scope == 0) {
    filter.mutable_flow()->set_log(verdict.log);
    filter.mutable_flow()->set_flow(verdict.flow);
  }
  if (scope == 1) filter.set_pools(true);
  if (scope == 2) filter.set_flows_of(connection);
  if (scope == 3) filter.set_findings_of(connection);
  filter.set_without_closing(scope == 2);
  if (random.chance(0.3)) filter.set_outcomes(random.below(8));
  if (random.chance(0.3)) filter.set_since(any().first_time);
  if (random.chance(0.3)) filter.set_until(any().last_time);
  if (random.chance(0.2)) filter.mutable_address()->set_port(1000 + random.below(2 * kConnections));
  return query;
}

bool wanted(const pb::VerdictFilter& filter, const Verdict& verdict) {
  const auto is = [](const auto& connection, const std::string& packed) {
    return connection && pack(*connection) == packed;
  };
  if (filter.has_flows_of() && !is(verdict.connection, filter.flows_of())) return false;
  if (filter.has_findings_of() &&
      (verdict.findings.empty() || !is(verdict.findings[0].connection, filter.findings_of()))) {
    return false;
  }
  return matches(filter, verdict) && verdict.last_time >= filter.since() &&
         (!filter.has_until() || verdict.first_time <= filter.until());
}

// Goes on from slice to slice until the range is used up.
std::map<uint64_t, Verdict> read_all(const Machine& machine, pb::VerdictQuery query) {
  std::map<uint64_t, Verdict> found;
  for (;;) {
    const auto slice = read_verdicts(machine, query, 0);
    EXPECT_TRUE(slice) << slice.error().message;
    if (slice->from() == slice->to()) return found;
    const std::vector<Verdict> verdicts = *decode_page(slice->page());
    EXPECT_LE(verdicts.size(), query.limit());
    EXPECT_TRUE(std::ranges::is_sorted(slice->sequences()));
    for (int i = 0; i < slice->sequences_size(); ++i)
      EXPECT_TRUE(found.emplace(slice->sequences(i), verdicts[i]).second);
    query.backward() ? query.set_to(slice->from()) : query.set_from(slice->to());
  }
}

void check_random_queries(const Machine& machine, const std::vector<Verdict>& all, lab::Random& random) {
  for (int trial = 0; trial < 60; ++trial) {
    const pb::VerdictQuery query = random_query(all, random);
    std::map<uint64_t, Verdict> expected;
    const uint64_t end = query.has_to() ? query.to() : all.size();
    for (uint64_t i = std::max(query.from(), machine.chain(kChain).head().oldest_sequence()); i < end; ++i) {
      if (wanted(query.filter(), all[i])) expected.emplace(i, all[i]);
    }
    ASSERT_TRUE(read_all(machine, query) == expected) << query.ShortDebugString();
  }
}

class Reads : public testing::TestWithParam<uint64_t> {};

TEST_P(Reads, FindExactlyWhatAPlainSearchFinds) {
  History history(GetParam());
  lab::Random random(GetParam() + 1000);
  Ledger ledger;
  for (int round = 1; round <= 1500; ++round) {
    ledger.append(history.next_batch());
    ledger.append({clean(2, round)}, kChain + round % 2 * 2 - 1);
    ledger.tick(3 * kSecond, GetParam() % 2 == 0 ? kRetention : 0);
    if (round % 500 == 0) check_random_queries(ledger.machine(), history.all(), random);
  }
}

TEST_P(Reads, AReplicaThatKeepsRestartingStoresTheSameRows) {
  History history(GetParam());
  Ledger steady;
  Ledger restarting;
  for (int round = 0; round < 600; ++round) {
    const std::vector<Verdict> batch = history.next_batch();
    for (Ledger* ledger : {&steady, &restarting}) {
      ledger->append(batch);
      ledger->tick(5 * kSecond, kRetention);
    }
    restarting.machine().reload();
  }
  EXPECT_TRUE(rows_of(steady.store()) == rows_of(restarting.store()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Reads, testing::Range<uint64_t>(0, 10));

TEST(Read, OfADeadFlowWithALongLivedNeighbourEnds) {
  Ledger ledger({.least_page = 1, .window_appends = 1});
  ledger.append({clean(3, 0)});
  for (uint64_t block = 0; block < 10'000; ++block) ledger.append({clean(2, block)});
  ledger.append({clean(3, 1)});
  pb::VerdictQuery query;
  query.set_chain(kChain);
  query.set_limit(10);
  query.mutable_filter()->mutable_flow()->set_log(kLog);
  query.mutable_filter()->mutable_flow()->set_flow(3);
  for (const bool backward : {false, true}) {
    query.set_backward(backward);
    EXPECT_EQ(read_verdicts(ledger.machine(), query, 0)->sequences_size(), 1);  // Its work is bounded.
    EXPECT_EQ(read_all(ledger.machine(), query).size(), 2);
  }
}

TEST(ConnectionCache, ReadsARowOnceAndForgetsWhatIsPastItsLimit) {
  constexpr uint64_t kFlows = 10 * kBucketFlows;
  Ledger ledger;
  ConnectionCache cache(kBucketFlows);
  Rows rows(ledger.store());
  const auto rows_for = [&](uint64_t flow) {
    size_t read = 0;
    EXPECT_EQ(*cache.find(kChain, {kLog, flow}, rows, read), connection_of(flow));
    return read;
  };
  for (uint64_t flow = kFirstOwnFlow; flow < kFlows; flow += 3) {
    Verdict first = clean(flow, 0);
    first.connection = connection_of(flow);
    ledger.append({first});
    EXPECT_GT(rows_for(flow), 0);
    EXPECT_EQ(rows_for(flow), 0);
  }
  EXPECT_GT(rows_for(kFirstOwnFlow), 0);
  size_t read = 0;
  EXPECT_EQ(cache.find(kChain + 1, {kLog, kFirstOwnFlow}, rows, read), nullptr);
}

TEST(Flows, ThatShareRowsAreListedOnceEachFromAnyCursorAndExpire) {
  Ledger ledger(Layout{});
  std::vector<Verdict> firsts;
  for (uint64_t flow = 199; flow >= kFirstOwnFlow; --flow) {
    firsts.push_back(clean(flow, 0));
    firsts.back().connection = connection_of(flow);
  }
  ledger.append({firsts.begin(), firsts.begin() + 50});
  ledger.append({firsts.begin() + 50, firsts.end()});
  EXPECT_LT(ledger.store().size(), firsts.size() + 30);

  pb::FlowQuery query;
  query.set_chain(kChain);
  query.set_limit(7);
  uint64_t next = kFirstOwnFlow;
  for (bool more = true; more;) {
    const auto list = read_flows(ledger.machine(), query, 0);
    for (const pb::FlowList::Flow& flow : list->flows()) {
      EXPECT_EQ(flow.connection(), pack(connection_of(next)));
      EXPECT_EQ(flow.name().flow(), next++);
    }
    *query.mutable_after() = list->last_seen();
    more = list->more();
  }
  EXPECT_EQ(next, 200);

  for (int i = 0; i < 10; ++i) ledger.tick(kLongestTick, kSecond);
  EXPECT_EQ(ledger.store().size(), 2);  // The head, and the group's own row.
}

TEST(Read, OfNewFlowsGoesOnPastItsShareOfWork) {
  Ledger ledger;
  std::vector<Verdict> firsts;
  for (uint64_t bucket = 700; bucket > 0; --bucket) {
    firsts.push_back(clean(bucket * kBucketFlows, 0));
    firsts.back().connection = connection_of(bucket);
  }
  ledger.append(firsts);
  pb::FlowQuery query;
  query.set_chain(kChain);
  query.set_limit(kMaxReadFlows);
  query.set_sequence(0);
  uint64_t bucket = firsts.size();
  for (bool more = true; more;) {
    const auto list = read_flows(ledger.machine(), query, 0);
    EXPECT_LT(list->flows_size(), firsts.size());
    for (const pb::FlowList::Flow& flow : list->flows())
      EXPECT_EQ(flow.name().flow(), kBucketFlows * bucket--);
    query.set_sequence(list->sequence());
    more = list->more();
  }
  EXPECT_EQ(bucket, 0);
}

TEST(Read, OfALostPageFailsAndDoesNotSkipIt) {
  Ledger ledger;
  for (uint64_t block = 0; block < 10; ++block) ledger.append({clean(0, block)});
  raft::Batch damage;
  damage.erase(page_key(kChain, 3));
  ASSERT_TRUE(ledger.store().write(damage));
  pb::VerdictQuery query;
  query.set_chain(kChain);
  query.set_limit(100);
  EXPECT_EQ(read_verdicts(ledger.machine(), query, 0).error().code, Code::kIo);
}

}  // namespace
}  // namespace cw::ledger::test
