#include <gtest/gtest-spi.h>

#include <ranges>

#include "gateway/tenant/limits.h"
#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

// A verifier with one chain in group 1. After each write is saved, it waits `pause` and sends another.
class Writer {
 public:
  Writer(Cluster& cluster, ChainId chain, const std::string& tenant, size_t bytes, Nanos pause)
      : process_(cluster.world.add(fmt::format("writer:{}", chain))),
        client_(process_),
        sink_(process_, client_),  // Only the ledger knows the tenant.
        chain_(chain),
        bytes_(bytes),
        pause_(pause) {
    cluster.tenant_at_ledger[chain] = tenant;
    client_.set_members(1, cluster.directory.directory().group_addresses(1));
    sink_.claim(
        chain, 1, 1, [this] { return process_.now() - lag; }, [this](const Result<SavedChain>&) { write(); });
  }

  Nanos lag = 0;
  Nanos slowest = 0;
  int saved = 0;
  bool stopped = false;

 private:
  void write() {
    if (stopped) return;
    sink_.append({chain_, 1, 0, {}, "mark", std::string(bytes_, static_cast<char>('a' + saved % 2))},
                 [this, began = process_.now()](const Status& status) {
                   ASSERT_TRUE(status);
                   ++saved;
                   slowest = std::max(slowest, process_.now() - began);
                   process_.after(pause_, [this] { write(); });
                 });
  }

  sim::Process& process_;
  raft::GroupClient client_;
  ledger::Sink sink_;
  ChainId chain_;
  size_t bytes_;
  Nanos pause_;
};

class BusyLedger : public testing::Test, public Cluster {
 protected:
  explicit BusyLedger(Edition edition = kEdition) : Cluster(1, edition) {}

  void add_quiet_writers(int count) {
    for (int i = 0; i < count; ++i) {
      writers_.emplace_back(*this, 100 + writers_.size(), "acme", 10, 100 * kMillisecond);
      world.run_for(7 * kMillisecond);
    }
    world.run_for(kSecond);
  }

  // From now on. Each pair of a writer and a replica that it had not called stands for a handshake.
  void count_calls() {
    world.network().filter = [this, known = leader(1)->address()](const sim::Packet& packet) {
      if (packet.is_reply || !packet.from.starts_with("writer")) return Nanos{0};
      reports_ += packet.method == ledger::kReport ? 1 : 0;
      if (packet.to != known) handshakes_.emplace(packet.from, packet.to);
      return Nanos{0};
    };
  }

  int reports_in(Nanos time) {
    reports_ = 0;
    world.run_for(time);
    return reports_;
  }

  void stall_leader(Nanos time) {
    sim::Process& stalled = *leader(1);
    stalled.pause();
    world.run_for(time);
    stalled.resume();
  }

  // Returns a neighbour whose writes are of middling size.
  const Writer& run_flood() {
    // Each link between replicas carries 8 MB/s, in order.
    constexpr Nanos kTimeForAByte = 125;
    world.network().filter = [this](const sim::Packet& packet) {
      if (packet.is_reply || !packet.from.starts_with("ledger")) return Nanos{0};
      Nanos& free = free_at_[{packet.from, packet.to}];
      free = std::max(free, world.now()) + std::ssize(packet.bytes) * kTimeForAByte;
      return free - world.now();
    };
    add_quiet_writers(3);
    const Writer& middling = writers_.emplace_back(*this, 50, "beta", 50'000, 100 * kMillisecond);
    claim(kWeb);
    for (ChainId id = 1000; id < 1080; ++id) flood_.emplace_back(*this, id, "zeta", 300'000, 0);
    world.run_for(8 * kSecond);
    return middling;
  }

  Nanos slowest_write() const { return std::ranges::max(writers_ | std::views::transform(&Writer::slowest)); }

  std::deque<Writer> writers_;
  std::deque<Writer> flood_;
  std::map<std::pair<std::string, std::string>, Nanos> free_at_;
  int reports_ = 0;
  std::set<std::pair<std::string, std::string>> handshakes_;
};

TEST_F(BusyLedger, ChainsThatAreBehindCostNoMoreReports) {
  add_quiet_writers(10);
  count_calls();
  const int usual = reports_in(6 * kSecond);
  for (Writer& writer : writers_) writer.lag = 5 * kSecond;
  EXPECT_LE(reports_in(6 * kSecond), usual + 10);
}

TEST_F(BusyLedger, AsksForFewerReportsUntilItHasRecovered) {
  add_quiet_writers(10);
  count_calls();
  const int usual = reports_in(6 * kSecond);
  for (Writer& writer : writers_) writer.lag = 1700 * kMillisecond;
  const auto stall_for = [&](int turns) {
    for (int i = 0; i < turns; ++i) {
      stall_leader(150 * kMillisecond);
      world.run_for(kMillisecond);
    }
  };
  stall_for(10);
  reports_ = 0;
  stall_for(40);
  EXPECT_LT(reports_, usual);
  world.run_for(kSecond);
  EXPECT_GT(reports_in(6 * kSecond), 2 * usual);  // Those now keep the chains from reading as behind.
}

TEST_F(BusyLedger, K93_AQuietChainStaysCurrentWhileOthersKeepTheThreadBusy) {
  complete_at[kWeb] = [](Nanos now) { return now - 1500 * kMillisecond; };
  claim(kWeb);
  const auto stream = send("/v1/chains/web/verdicts?follow=true");
  const auto ever_behind = [&](Nanos stall) {
    stream->lines.clear();
    for (const Nanos end = world.now() + 10 * kSecond; world.now() < end; world.run_for(kMillisecond))
      stall_leader(stall);
    return std::ranges::any_of(stream->lines_with("status"), [](const Json& line) {
      return line["status"]["freshness"]["behind"] == true;
    });
  };
  world.run_for(kSecond);
  ASSERT_FALSE(ever_behind(10 * kMillisecond));
  EXPECT_FALSE(ever_behind(140 * kMillisecond));
}

TEST_F(BusyLedger, AStallTooShortForAnElectionStartsNoHandshake) {
  add_quiet_writers(30);
  count_calls();
  stall_leader(300 * kMillisecond);
  world.run_for(2 * kSecond);
  EXPECT_EQ(handshakes_.size(), 0);
}

TEST_F(BusyLedger, ALeaderThatIsPausedOrCutOffCostsASecondAndTwoHandshakesEach) {
  add_quiet_writers(30);
  for (int round = 0; round < 20; ++round) {
    handshakes_.clear();
    count_calls();
    sim::Process& lost = *leader(1);
    round % 2 == 0 ? lost.pause() : world.network().isolate(lost.address());
    world.run_for(3 * kSecond);
    EXPECT_LE(handshakes_.size(), 2 * writers_.size()) << round;
    world.network().heal();
    lost.resume();
    world.run_for(3 * kSecond);
  }
  EXPECT_LT(slowest_write(), 1100 * kMillisecond);
}

// Its bound does not hold for every seed, in either edition:
// journal/bugs/N8500-flood-delays-a-neighbours-write.md.
class BusyLedgerOfEdition5 : public BusyLedger {
 protected:
  BusyLedgerOfEdition5() : BusyLedger(5) {}
};

TEST_F(BusyLedgerOfEdition5, ATenantThatFloodsFromManyVerifiersWaitsAlone) {
  const Writer& middling = run_flood();
  EXPECT_LT(slowest_write(), 300 * kMillisecond);
  EXPECT_GT(middling.saved, 20);
  EXPECT_EQ(get("/v1/chains/web/verdicts")->body["freshness"]["behind"], false);

  const auto flood_saved = [&] {
    int saved = 0;
    for (const Writer& writer : flood_) saved += writer.saved;
    return saved;
  };
  EXPECT_GT(flood_saved(), 150);  // Of the 213 that the links could carry.
  for (Writer& writer : flood_) writer.stopped = true;
  const int before = flood_saved();
  world.run_for(6 * kSecond);
  EXPECT_GE(flood_saved(), before + 78);  // Every write that was held back or refused.
}

TEST_F(BusyLedger, Open_N8500_AFloodDelaysNoNeighboursWriteByOver300Ms) {
  run_flood();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(slowest_write(), 300 * kMillisecond), "slowest_write");
}

TEST_F(BusyLedger, AnswersOneReadInATurn) {
  save(kWeb, {clean(0, 0)});
  sim::Process& reader = world.add("reader:1");
  raft::GroupClient client(reader);
  client.set_members(1, directory.directory().group_addresses(1));
  std::set<uint64_t> turns;
  world.network().watchers[ledger::kReadVerdicts] = [&](const std::string&, const std::string&) {
    turns.insert(world.events_run());
  };
  pb::VerdictQuery query;
  query.set_chain(kWeb);
  query.set_limit(1);
  for (int i = 0; i < 50; ++i) client.call(1, ledger::kReadVerdicts, query.SerializeAsString(), [](auto) {});
  world.run_for(kSecond);
  EXPECT_EQ(turns.size(), 50);
}

TEST(AuditTrail, H718_IsReadWithinItsTenantsShareOfGroupZero) {
  Cluster cluster;
  cluster.directory.set_group(0, {"nowhere:0"});
  std::vector<std::shared_ptr<Exchange>> reads(tenant::kReadsAtOnce + tenant::kReadsWaiting + 10);
  for (auto& read : reads) read = cluster.send("/v1/audit");
  EXPECT_EQ(cluster.get("/v1/audit", "zeta")->status, 503);
  EXPECT_EQ(std::ranges::count(reads, 429, &Exchange::status), 10);
}

}  // namespace
}  // namespace cw::node::test
