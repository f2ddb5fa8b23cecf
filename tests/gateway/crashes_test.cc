// Verdict groups keep changes in memory for seconds. Here they meet faults while verdicts are written, read,
// copied and expired.

#include <ranges>

#include "gateway/tenant/limits.h"
#include "raft/saved_state.h"
#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

// Writes a verdict of "web" now and then, and notes when each was made. Its checkpoints fill the log, so that
// it is trimmed.
class SteadyWriter {
 public:
  explicit SteadyWriter(Cluster& cluster) : cluster_(cluster), process_(cluster.verifier()) {
    cluster.complete_at[Cluster::kWeb] = [this](Nanos now) { return saved < made_at.size() ? began_ : now; };
    cluster.claim(Cluster::kWeb);
    process_.after(0, [this] { write(); });
  }

  std::vector<Nanos> made_at;  // In the world's time.
  size_t saved = 0;
  bool stopped = false;

 private:
  void write() {
    if (stopped) return;
    const uint64_t block = made_at.size();
    made_at.push_back(cluster_.world.now());
    began_ = process_.now();
    const Verdict verdict = block % 5 == 0 ? tampered(kPoolFlow, block) : clean(kPoolFlow, block);
    const std::string checkpoint(8'000, static_cast<char>('a' + block % 2));
    cluster_.sink().append({Cluster::kWeb, 1, block, {verdict}, std::to_string(block), checkpoint},
                           [this](const Status& status) {
                             ASSERT_TRUE(status) << status.error().message;
                             ++saved;
                             process_.after(30 * kMillisecond, [this] { write(); });
                           });
  }

  Cluster& cluster_;
  sim::Process& process_;
  Nanos began_ = 0;
};

// A stream of "web", each of whose lines is held against what the writer has made.
class CheckedReader {
 public:
  CheckedReader(Cluster& cluster, const SteadyWriter& writer)
      : stream_(cluster.send("/v1/chains/web/verdicts?follow=true&cursor=1.0")) {
    stream_->on_line = [this, &cluster, &writer](const Json& line) {
      if (line.contains("block")) {
        EXPECT_EQ(line["block"], line["sequence"]);
        EXPECT_EQ(line["sequence"], shown++);
        return;
      }
      const Json& freshness = line.at("status").at("freshness");
      if (freshness["age_ms"].is_null() || shown >= writer.made_at.size()) return;
      const Nanos true_age = cluster.world.now() - writer.made_at[shown];
      most_understated =
          std::max(most_understated, true_age - freshness["age_ms"].get<Nanos>() * kMillisecond);
      if (freshness["behind"] == false) oldest_called_current = std::max(oldest_called_current, true_age);
    };
  }

  size_t shown = 0;
  Nanos most_understated = 0;
  Nanos oldest_called_current = 0;

 private:
  std::shared_ptr<Exchange> stream_;
};

class CrashingLedger : public testing::TestWithParam<uint64_t>, public Cluster {
 protected:
  CrashingLedger() : Cluster(GetParam()), dice_(GetParam()), operator_(world.add("operator:1")) {
    client_.set_members(1, directory.directory().group_addresses(1));
  }

  void for_replicas(const std::function<void(sim::Process&)>& act) {
    for (int i = 0; i < kReplicas; ++i) act(replica(i));
  }

  bool has_recovered() {
    for (int i = 0; i < kReplicas; ++i) {
      const auto status = replica(i).program<Replica>()->host.status(1);
      if (!status || status->recovering) return false;
    }
    return leader(1) != nullptr;
  }

  void stage_fault(sim::Process& led) {
    sim::Process& any = replica(dice_.below(kReplicas));
    switch (dice_.below(7)) {
      case 0:
        return for_replicas(&sim::Process::kill);
      case 1:
        return for_replicas(&sim::Process::power_off);
      case 2:
        return for_replicas([](sim::Process& each) { each.disk().set_full(true); });
      case 3:
        return led.pause();
      case 4:
        return world.network().isolate(led.address());
      case 5:  // It still hears the verifier and the gateways.
        return for_replicas(
            [&](sim::Process& each) { world.network().partition({led.address()}, {each.address()}); });
      default:  // It gets a snapshot, and perhaps loses power with all the others in the middle of that.
        any.kill();
        any.disk().wipe();
        any.start();
        ASSERT_TRUE(any.program<Replica>()->host.join(1, {}));
        ASSERT_TRUE(any.disk().sync());
        world.run_for(dice_.between(0, 300 * kMillisecond));
        if (dice_.below(2) == 0) for_replicas(&sim::Process::power_off);
    }
  }

  void repair() {
    world.network().heal();
    for_replicas([](sim::Process& each) {
      each.disk().set_full(false);
      if (each.paused()) each.resume();
      each.start();
    });
  }

  // The end of the list in a backup that begins now.
  uint64_t end_in_backup() {
    raft::MemoryStore rows;
    raft::pb::ChunkRequest request;
    request.set_transfer(dice_.next());
    for (bool last = false; !last; request.set_number(request.number() + 1)) {
      std::optional<Result<raft::pb::Chunk>> chunk;
      raft::call<raft::pb::Chunk>(client_, 1, raft::kCopyMethod, request,
                                  [&](Result<raft::pb::Chunk> given) { chunk = std::move(given); });
      world.run_until([&] { return chunk.has_value(); }, 10 * kSecond);
      if (!chunk || !*chunk) return 0;
      raft::Batch batch;
      for (const raft::pb::Row& row : (*chunk)->rows()) batch.put(row.key(), row.value());
      EXPECT_TRUE(rows.write(batch));
      last = (*chunk)->last();
    }
    return ledger::Machine(rows).chain(kWeb).next_sequence();
  }

  std::pair<raft::Index, std::map<std::string, std::string>> saved_on(int index) {
    raft::SavedState state(replica(index).disk(), 1);
    EXPECT_TRUE(state.load());
    return {state.applied(), rows_of(state.view())};
  }

  sim::Dice dice_;
  sim::Process& operator_;
  raft::GroupClient client_{operator_};
};

TEST_P(CrashingLedger, KeepsAllThatWasShownAndNeverUnderstatesAnAge) {
  SteadyWriter writer(*this);
  const CheckedReader reader(*this, writer);
  for (int round = 0; round < 12; ++round) {
    retention = dice_.below(3) == 0 ? 0 : (20 + round) * kSecond;
    world.run_for(dice_.between(0, 6 * kSecond));
    const size_t saved = writer.saved;
    if (dice_.below(3) == 0) {
      ASSERT_GE(end_in_backup(), saved) << round;
    }
    ASSERT_NE(leader(1), nullptr);
    stage_fault(*leader(1));
    world.run_for(dice_.between(0, 4 * kSecond));
    repair();
    const size_t before = writer.saved;
    ASSERT_TRUE(world.run_until([&] { return has_recovered() && writer.saved > before + 1; }, 30 * kSecond));
  }
  writer.stopped = true;
  world.run_for(3 * kSecond);
  EXPECT_EQ(reader.shown, writer.made_at.size());
  EXPECT_LE(reader.most_understated, 2 * kMillisecond);

  const Json kept = get("/v1/chains/web/verdicts?last=1000")->body["verdicts"];
  ASSERT_FALSE(kept.empty());
  for (size_t i = 0; i < kept.size(); ++i) ASSERT_EQ(kept[i]["block"], reader.shown - kept.size() + i);
  const size_t expired = reader.shown - kept.size();
  if (kept.size() < 1000 && expired > 0) {
    EXPECT_LT(writer.made_at[expired - 1], world.now() - 20 * kSecond);
  }

  // A tick may have been saved on some replicas only.
  const auto is_level = [this](int i) { return saved_on(i).first == saved_on(0).first; };
  for (int tries = 0; tries < 10 && !std::ranges::all_of(std::views::iota(1, kReplicas), is_level); ++tries)
    world.run_for(700 * kMillisecond);
  for (int i = 1; i < kReplicas; ++i) EXPECT_TRUE(saved_on(i) == saved_on(0)) << i;
}

INSTANTIATE_TEST_SUITE_P(Seeds, CrashingLedger, testing::Range<uint64_t>(1, 21));

class StrandedGateway : public testing::TestWithParam<Nanos>, public Cluster {};

// The leader's machine was paused, and its clock does not know. The others have gone on without it.
TEST_P(StrandedGateway, N6602_TakesNoAgeFromADeposedLeaderThatHasJustWoken) {
  const SteadyWriter writer(*this);
  const CheckedReader reader(*this, writer);
  world.run_for(2 * kSecond);
  sim::Process& stranded = *leader(1);
  std::vector<std::string> others{verifier().address()};
  for (int i = 0; i < kReplicas; ++i) {
    if (&replica(i) != &stranded) others.push_back(replica(i).address());
  }
  world.network().partition({stranded.address(), gateway(0).address()}, others);
  stranded.pause();
  world.run_for(GetParam());
  stranded.lose_time(GetParam());
  stranded.resume();
  world.run_for(4 * kSecond);
  ASSERT_GT(writer.saved, reader.shown + 50);
  EXPECT_LE(reader.most_understated, tenant::kPollEvery);  // It may have stopped just before a poll.
}

INSTANTIATE_TEST_SUITE_P(Pauses, StrandedGateway,
                         testing::Values(700 * kMillisecond, 1400 * kMillisecond, 5 * kSecond));

// All the replicas are on one machine, which is paused, and whose clocks do not know.
class StillLedger : public testing::TestWithParam<Nanos>, public Cluster {
 protected:
  StillLedger() { world.run_for(2 * kSecond); }

  void stand_still() {
    for (int i = 0; i < kReplicas; ++i) replica(i).pause();
    world.run_for(GetParam());
    for (int i = 0; i < kReplicas; ++i) {
      replica(i).lose_time(GetParam());
      replica(i).step_wall(-GetParam());
      replica(i).resume();
    }
  }

  // Each kind of read, again and again. No chain is complete past `complete`.
  void expect_no_age_too_small(Nanos complete) {
    for (const Nanos end = world.now() + 3 * kSecond; world.now() < end; world.run_for(30 * kMillisecond)) {
      for (const char* target : {"/v1/chains/web/verdicts", "/v1/chains/web/flows", "/v1/chains?name=web",
                                 "/v1/incidents?chain=web"}) {
        const Nanos least = world.now() - complete - ledger::kLeastStandstill;
        const Json age = get(target)->body.at("freshness").at("age_ms");
        if (age.is_null()) continue;
        ASSERT_GE(age.get<Nanos>() * kMillisecond, least) << target;
      }
    }
  }

  void expect_current() { EXPECT_EQ(get("/v1/chains/web/verdicts")->body["freshness"]["behind"], false); }

  SteadyWriter writer_{*this};
};

TEST_P(StillLedger, N6603_UnderstatesNoAgeWhenAllItsReplicasWakeTogether) {
  const CheckedReader reader(*this, writer_);
  world.run_for(2 * kSecond);
  world.network().isolate(verifier().address());
  stand_still();
  world.run_for(4 * kSecond);
  EXPECT_LE(reader.oldest_called_current, ledger::kBehindAfter);
  EXPECT_LE(reader.most_understated, ledger::kLeastStandstill);
}

TEST_P(StillLedger, N6603_NorInAGatewaysFirstRead) {
  world.network().isolate(verifier().address());
  const Nanos cut_at = world.now();
  stand_still();
  expect_no_age_too_small(cut_at);
  world.network().heal();
  world.run_for(6 * kSecond);  // The write that was lost must time out.
  expect_current();
}

TEST_P(StillLedger, N6603_NorThroughAGatewayThatHasOnlyJustStarted) {
  gateway(0).kill();
  world.network().isolate(verifier().address());
  const Nanos cut_at = world.now();
  stand_still();
  gateway(0).start();
  expect_no_age_too_small(cut_at);
}

// Its verifier had counted the leader's clock on into the standstill.
TEST_P(StillLedger, N6603_NorByAReportThatWasHeldUpUntilAfterwards) {
  writer_.stopped = true;
  world.run_for(kSecond);
  const Nanos began = world.now();
  Nanos made_at = 0;
  world.network().filter = [&](const sim::Packet& packet) -> Nanos {
    if (packet.from != verifier().address()) return 0;
    if (made_at != 0 || packet.method != ledger::kReport) return 1000 * kSecond;
    made_at = world.now();
    return began + GetParam() + 1100 * kMillisecond - made_at;
  };
  stand_still();
  ASSERT_NE(made_at, 0);
  expect_no_age_too_small(made_at);
  world.network().filter = nullptr;
}

TEST_P(StillLedger, N6603_AVerifierInReachIsSoonCurrentAgain) {
  stand_still();
  world.run_for(2500 * kMillisecond);
  expect_current();
}

INSTANTIATE_TEST_SUITE_P(Standstills, StillLedger,
                         testing::Values(400 * kMillisecond, 5 * kSecond, 100 * kSecond));

class NewLeader : public testing::TestWithParam<int>, public Cluster {
 protected:
  // One chain is idle, and the other has the least slack that a healthy one has.
  NewLeader() : Cluster(GetParam()) {
    complete_at[kSecret] = [](Nanos now) { return now - 1500 * kMillisecond; };
    claim(kWeb);
    claim(kSecret);
    world.run_for(2 * kSecond + GetParam() * 37 * kMillisecond);
  }

  void expect_current_throughout() {
    for (const Nanos end = world.now() + 3 * kSecond; world.now() < end; world.run_for(20 * kMillisecond)) {
      const auto idle = send("/v1/chains/web/verdicts");
      ASSERT_EQ(get("/v1/chains/secret/verdicts", "zeta")->body["freshness"]["behind"], false);
      ASSERT_TRUE(world.run_until([&] { return idle->ended; }, kSecond));
      ASSERT_EQ(idle->body["freshness"]["behind"], false);
    }
  }
};

TEST_P(NewLeader, N6605_NoReadIsBehindWhenTheLeadIsHandedOver) {
  sim::Process& former = *leader(1);
  const sim::Process& next = replica(&former == &replica(0) ? 1 : 0);
  ASSERT_TRUE(former.program<Replica>()->host.transfer_leadership(1, next.address()));
  expect_current_throughout();
  EXPECT_NE(leader(1), &former);
}

TEST_P(NewLeader, N6603_NoReadIsBehindWhenAGatewayStarts) {
  restart_gateway();
  expect_current_throughout();
}

INSTANTIATE_TEST_SUITE_P(Moments, NewLeader, testing::Range(1, 9));

// An answer that was slow to come back looks like one that a busy leader was slow to give.
class SlowAnswers : public testing::Test, public Cluster {
 protected:
  SlowAnswers() {
    world.network().filter = [this](const sim::Packet& packet) {
      return packet.is_reply && packet.to == "gateway:0" ? delay_ : 0;
    };
    world.run_for(2 * kSecond);
    delay_ = 1300 * kMillisecond;
  }

  Nanos delay_ = 0;
  SteadyWriter writer_{*this};
  CheckedReader reader_{*this, writer_};
};

TEST_F(SlowAnswers, N6601_AreNotCalledCurrentBecauseTheLeadersClockIsSlewed) {
  leader(1)->set_drift(15'000);
  world.run_for(120 * kSecond);
  ASSERT_GT(reader_.shown, 1000);
  EXPECT_LE(reader_.most_understated, 2 * kMillisecond);
  EXPECT_LE(reader_.oldest_called_current, ledger::kBehindAfter + 2 * kMillisecond);
}

TEST_F(SlowAnswers, N6601_AreNotCalledCurrentLongAfterTheGatewaysClockStoodStill) {
  world.run_for(5 * kSecond);
  gateway(0).pause();
  world.run_for(kSecond);
  gateway(0).lose_time(kSecond);
  gateway(0).resume();
  world.run_for(5 * kSecond);
  reader_.most_understated = reader_.oldest_called_current = 0;
  world.run_for(20 * kSecond);
  EXPECT_LE(reader_.most_understated, 2 * kMillisecond);
  EXPECT_LE(reader_.oldest_called_current, ledger::kBehindAfter + 2 * kMillisecond);
}

}  // namespace
}  // namespace cw::node::test
