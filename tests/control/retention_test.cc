#include "control/protocol.h"
#include "lab/cluster_sim/cluster.h"
#include "tests/control/operator_fixture.h"

namespace cw::fleet {
namespace {

using cluster_sim::Cluster;

// Real ledger nodes and gateways. Group 1 is watched for ticks that would erase.
class Retention : public testing::Test {
 protected:
  Retention() {
    spdlog::set_level(spdlog::level::err);
    world_.network().weather = {};
    world_.network().filter = [this](const sim::Packet& packet) {
      if (packet.method == raft::kDeliverMethod && !packet.is_reply) count_erasing_ticks(packet.bytes);
      const bool is_deaf = deaf_ != nullptr && packet.to == deaf_->process->address() && packet.is_reply;
      const bool is_news =
          packet.method == control::kSync || (packet.method == control::kTrust && !hears_peers_);
      return is_deaf && is_news ? kForever : 0;
    };
    world_.run_for(10 * kSecond);
  }

  void count_erasing_ticks(std::string_view bytes) {
    const auto envelope = parse_message<raft::pb::Envelope>(std::string(bytes));
    for (const raft::pb::Message& message : envelope->messages()) {
      for (const raft::pb::Entry& entry : message.append().entries()) {
        if (message.group() == 1 &&
            parse_message<pb::LedgerCommand>(entry.command())->tick().retention() != 0)
          ++erasing_ticks_;
      }
    }
  }

  Cluster::Node& replica(bool leading) {
    const auto ledgers = cluster_.nodes_in(pb::NodeSpec::LEDGER);
    return **std::ranges::find_if(ledgers, [&](const Cluster::Node* node) {
      const auto status = Cluster::host_of(*node)->status(1);
      return status && status->leading == leading;
    });
  }

  Json set(const char* time) {
    sim::Process& gateway = *cluster_.nodes_in(pb::NodeSpec::GATEWAY).front()->process;
    const Call call{"PUT", "retention", Json{{"retention", time}}.dump()};
    return Json::parse(await(world_, begin_call(gateway, call)).body).at("waiting_for");
  }

  Cluster cluster_{1};
  sim::World& world_ = cluster_.world();
  const Cluster::Node* deaf_ = nullptr;  // It hears nothing of group 0.
  bool hears_peers_ = false;             // If it does, it hands its groups over.
  int erasing_ticks_ = 0;
};

TEST_F(Retention, H1102_ATimeIsConfirmedOnlyOnceEveryGroupGoesByIt) {
  const Nanos began = world_.now();
  EXPECT_EQ(set("2s"), Json::array());
  EXPECT_LT(world_.now() - began, kSecond);
  deaf_ = &replica(true);
  EXPECT_THAT(set("forever").dump(), testing::HasSubstr("group 1"));
  deaf_ = nullptr;
  EXPECT_EQ(set("forever"), Json::array());
}

TEST_F(Retention, V601_ALeaderThatHearsNothingOfGroup0LetsAnotherConfirmIt) {
  deaf_ = &replica(true);
  hears_peers_ = true;
  EXPECT_THAT(set("forever").dump(), testing::Not(testing::HasSubstr("group 1")));
  EXPECT_NE(&replica(true), deaf_);
}

TEST_F(Retention, H1102_ALaterLeaderDoesNotEraseByTheTimeBefore) {
  ASSERT_EQ(set("2s"), Json::array());
  world_.run_for(kSecond);
  erasing_ticks_ = 0;
  ASSERT_TRUE(world_.run_until([&] { return erasing_ticks_ > 0; }, 6 * kSecond));
  world_.run_for(3500 * kMillisecond);  // The nodes started together, and each ticks every 5 s.
  deaf_ = &replica(false);
  EXPECT_THAT(set("forever").dump(), testing::Not(testing::HasSubstr("group 1")));
  erasing_ticks_ = 0;
  ASSERT_TRUE(Cluster::host_of(replica(true))->transfer_leadership(1, deaf_->process->address()));
  world_.run_for(10 * kSecond);
  EXPECT_EQ(erasing_ticks_, 0);
}

}  // namespace
}  // namespace cw::fleet
