#include "ledger/command.h"
#include "raft/framing.h"
#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

class Sink : public testing::Test, public Cluster {
 protected:
  Status append(VerdictBatch batch) {
    std::optional<Status> answer;
    sink().append(std::move(batch), [&](Status status) { answer = std::move(status); });
    EXPECT_TRUE(world.run_until([&] { return answer.has_value(); }, 60 * kSecond));
    return *answer;
  }
};

TEST_F(Sink, SendsOneMessageForAllTheChainsOfAGroup) {
  for (const ChainId chain : {kWeb, kSecret, kOtherWeb}) claim(chain);
  int messages = 0;
  int saved = 0;
  world.network().filter = [&](const sim::Packet& packet) {
    messages += packet.method == ledger::kWrite && !packet.is_reply ? 1 : 0;
    return Nanos{0};
  };
  for (const ChainId chain : {kWeb, kSecret, kOtherWeb}) {
    sink().append({chain, 1, 0, {clean(0, 0)}}, [&](const Status& status) { saved += status ? 1 : 0; });
    world.run_for(5 * kMillisecond);
  }
  world.run_for(kSecond);
  EXPECT_EQ(saved, 3);
  EXPECT_EQ(messages, 1);
}

TEST_F(Sink, AFlowWhoseFirstBlocksWereLostIsFoundByItsConnection) {
  claim(kWeb);
  const auto named = [](uint64_t block) {
    Verdict verdict = clean(kFirstOwnFlow, block);
    verdict.connection = ledger::test::connection_of(7);
    return verdict;
  };
  std::vector<bool> sent_named;
  world.network().watchers[ledger::kWrite] = [&](std::string request, const std::string&) {
    ASSERT_TRUE(raft::framing::take_group(request));
    const pb::LedgerCommand command = *ledger::parse_command(request);
    const std::vector<Verdict> sent = *ledger::decode_page(command.writes(0).append().page());
    for (const Verdict& verdict : sent) sent_named.push_back(verdict.connection.has_value());
  };
  ASSERT_TRUE(append({kWeb, 1, 0, {named(3), named(4)}}));
  ASSERT_TRUE(append({kWeb, 1, 2, {named(5)}}));
  EXPECT_EQ(sent_named, (std::vector{true, false, false}));
  EXPECT_EQ(get("/v1/chains/web/flows?port=1007")->body["flows"].size(), 1);
  EXPECT_EQ(get("/v1/chains/web/verdicts?port=1007")->body["verdicts"].size(), 3);
}

// Its chain kWeb has a sink of its own, whose jobs wait until they are run.
class OffloadingSink : public Sink {
 protected:
  OffloadingSink() {
    client_.set_members(1, directory.directory().group_addresses(1));
    own_.claim(kWeb, 1, 1, [this] { return verifier().now(); }, [](const Result<SavedChain>&) {});
    world.run_for(5 * kSecond);
  }

  static std::vector<Verdict> batch(uint64_t block) {
    std::vector<Verdict> verdicts;
    for (uint64_t flow = 0; flow < 100; ++flow) {
      verdicts.push_back(clean(kFirstOwnFlow + flow, block));
      verdicts.back().connection = ledger::test::connection_of(flow);
    }
    return verdicts;
  }

  void run_job() {
    for (const Runtime::Task& task : std::exchange(job_, {})) task();
    world.run_for(kSecond);
  }

  std::vector<Runtime::Task> job_;
  raft::GroupClient client_{verifier()};
  ledger::Sink own_{
      verifier(), client_, [](ChainId) { return ""; },
      [this](Runtime::Task work, Runtime::Task done) { job_ = {std::move(work), std::move(done)}; }};
};

TEST_F(OffloadingSink, SendsWhatAnotherDoes) {
  claim(kOtherWeb);
  std::map<ChainId, std::vector<std::string>> sent;
  world.network().watchers[ledger::kWrite] = [&](std::string request, const std::string&) {
    ASSERT_TRUE(raft::framing::take_group(request));
    const pb::LedgerCommand::Append write = ledger::parse_command(request)->writes(0).append();
    sent[write.chain()].push_back(write.page() + write.mark() + write.checkpoint());
  };
  int saved = 0;
  for (uint64_t block = 0; block < 3; ++block) {
    const std::string checkpoint = block == 1 ? "" : std::string(50, 'c') + std::to_string(block);
    ASSERT_TRUE(append({kOtherWeb, 1, 100 * block, batch(block), "mark", checkpoint}));
    own_.append({kWeb, 1, 100 * block, batch(block), "mark", checkpoint},
                [&](const Status& status) { saved += status ? 1 : 0; });
    ASSERT_FALSE(job_.empty());
    run_job();
  }
  EXPECT_EQ(saved, 3);
  EXPECT_EQ(sent[kWeb], sent[kOtherWeb]);
}

TEST_F(OffloadingSink, SendsNothingOfAChainThatIsClaimedAgainMeanwhile) {
  own_.append({kWeb, 1, 0, batch(0)}, [](const Status&) { FAIL(); });
  std::optional<SavedChain> saved;
  own_.claim(kWeb, 1, 1, [] { return kLongAgo; }, [&](const Result<SavedChain>& list) { saved = *list; });
  run_job();
  ASSERT_TRUE(saved);
  EXPECT_EQ(own_.stats().writes_waiting, 0);
  EXPECT_EQ(get("/v1/chains/web/verdicts")->body["verdicts"].size(), 0);
}

TEST_F(Sink, TheIncidentsOfAListThatIsAnotherTenantsAreNotRead) {
  tenant_at_ledger[kWeb] = "acme";
  save(kWeb, {ledger::test::tampered(kPoolFlow, 0)});
  ASSERT_EQ(get("/v1/incidents?type=drop")->body["incidents"].size(), 1);

  pb::LedgerCommand command;
  command.set_format(ledger::kFormat);
  command.add_writes()->mutable_claim()->set_chain(kWeb);
  command.mutable_writes(0)->mutable_claim()->set_assignment(2);
  command.set_owner(9);
  (*command.mutable_tenants())[kWeb] = "stranger";
  raft::GroupClient client(verifier());
  client.set_members(group_of(kWeb), directory.directory().group_addresses(group_of(kWeb)));
  client.call(group_of(kWeb), ledger::kWrite, command.SerializeAsString(), [](const auto&) {});
  world.run_for(kSecond);
  EXPECT_EQ(get("/v1/incidents?type=drop")->body["incidents"].size(), 0);
}

TEST_F(Sink, WaitsOutALongOutageAndAcknowledgesNothingMeanwhile) {
  claim(kWeb);
  for (int i = 0; i < 3; ++i) replica(i).pause();
  bool saved = false;
  sink().append({kWeb, 1, 0, {clean(0, 0)}},
                [&](const Status& status) { saved = static_cast<bool>(status); });
  EXPECT_FALSE(world.run_until([&] { return saved; }, 30 * kSecond));
  for (int i = 0; i < 3; ++i) replica(i).resume();
  EXPECT_TRUE(world.run_until([&] { return saved; }, 10 * kSecond));
  EXPECT_EQ(get("/v1/chains/web/verdicts")->body["verdicts"].size(), 1);
}

TEST_F(Sink, FailsAnOldEpochAnUnclaimedChainAndABatchThatIsTooLarge) {
  claim(kWeb);
  claim(kSecret);
  EXPECT_EQ(append({kWeb, 0, 0}).error().code, Code::kConflict);
  EXPECT_EQ(append({kVoice, 1, 0}).error().code, Code::kConflict);
  EXPECT_EQ(append({kSecret, 1, 0, {}, std::string(raft::kMaxCommandBytes, 'm')}).error().code, Code::kLimit);
  EXPECT_TRUE(append({kSecret, 1, 0}));
}

TEST_F(Sink, ReleaseDropsTheCallbackAndTheVouching) {
  claim(kWeb);
  sink().append({kWeb, 1, 0, {clean(0, 0)}}, [](const Status&) { ADD_FAILURE(); });
  world.run_for(21 * kMillisecond);
  sink().release(kWeb);
  world.run_for(kSecond);
  EXPECT_EQ(get("/v1/chains/web/verdicts")->body["freshness"]["age_ms"], nullptr);
}

TEST_F(Sink, OneTenantsFloodDoesNotDelayAnothersVerdicts) {
  constexpr ChainId kFlooding = 40;
  for (ChainId id = 5; id < 5 + kFlooding; ++id) {
    directory.add_chain(id, "zeta", std::to_string(id), group_of(id));
    claim(id);
  }
  claim(kWeb);
  ChainId saved = 0;
  for (ChainId id = 5; id < 5 + kFlooding; ++id) {
    sink().append({id, 1, 0, {}, std::string(400'000, 'm')}, [&](const Status&) { ++saved; });
  }
  world.run_for(21 * kMillisecond);
  EXPECT_TRUE(append({kWeb, 1, 0, {clean(0, 0)}}));
  EXPECT_LE(saved, 8);
  EXPECT_TRUE(world.run_until([&] { return saved == kFlooding; }, 10 * kSecond));
}

}  // namespace
}  // namespace cw::node::test
