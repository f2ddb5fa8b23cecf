#include "push/pusher.h"

#include <gmock/gmock.h>

#include "tests/control/fixture.h"

namespace cw::push {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Two gateways' pushers beside a simulated group 0, with one destination. The fleet's own gateway is up and
// never pushes, as one of another release would (H1117).
class Pushers : public testing::Test {
 protected:
  struct Gateway {
    Gateway(sim::Process& process, Pushers& test, int number)
        : agent(process, fleet::node_spec(pb::NodeSpec::GATEWAY, number, "front"), {{"ledger-0:7000"}}, {}),
          pusher(process, agent, std::bind_front(&Pushers::read, &test, number),
                 std::bind_front(&Pushers::deliver, &test, number)) {
      agent.start();
    }
    control::Agent agent;
    Pusher pusher;
  };

  Pushers() {
    for (const int number : {1, 2}) {
      fleet.world().add(fmt::format("gateway-{}:7000", number), [this, number](sim::Process& process) {
        process.certify(fleet::identity_of(fleet::node_spec(pb::NodeSpec::GATEWAY, number, "front")));
        return std::make_shared<Gateway>(process, *this, number);
      });
    }
    pb::ControlCommand command;
    command.mutable_push()->set_tenant("acme");
    command.mutable_push()->mutable_allow()->add_allowed("*");
    fleet.must(command);
    command.mutable_push()->mutable_add()->set_url("https://a.example/");
    fleet.must(command);
    raise("a", 5 * kSecond);
  }

  sim::Process& gateway(int number) { return *fleet.world().find(fmt::format("gateway-{}:7000", number)); }
  pb::PushProgress saved() { return fleet.state()->tenant("acme")->push().destinations(0).progress(); }

  void raise(const std::string& id, Nanos wait) {
    feed.push_back({{"id", id}, {"type", "drop"}, {"severity", "critical"}});
    fleet.world().run_for(wait);
  }

  void read(int number, const std::string& tenant, const std::optional<std::string>& cursor,
            const std::function<void(Result<News>)>& done) {
    if (cut_off.contains(number) || (tenant.empty() && is_a_group_down))
      return gateway(number).after(1500 * kMillisecond, [=] { done(fail(Code::kUnavailable, "no answer")); });
    const ptrdiff_t begin = cursor ? std::stol("0" + *cursor) : std::ssize(feed);
    const News news{{feed.begin() + begin, feed.end()}, std::to_string(feed.size())};
    gateway(number).after(kMillisecond, [=] { done(news); });
  }

  void deliver(int number, const Batch& batch, const std::function<void(Receipt)>& done) {
    if (batch.receiver.address.host == "10.0.0.1") {
      for (const Json& incident : batch.incidents) providers.push_back(incident["id"]);
      return gateway(number).after(kMillisecond, [done, all = batch.incidents.size()] { done({all}); });
    }
    moves += static_cast<int>(std::exchange(owner, number) != number);
    if (unreaching.contains(number))
      return gateway(number).after(kMillisecond, [done] { done({0, "no route"}); });
    for (const Json& incident : batch.incidents) received.push_back(incident["id"]);
    gateway(number).after(kMillisecond, [done, all = batch.incidents.size()] { done({all}); });
  }

  std::vector<Json> feed;
  std::set<int> cut_off;     // From the verdicts.
  std::set<int> unreaching;  // The receiver.
  std::vector<std::string> received;
  std::vector<std::string> providers;  // What its own receiver got.
  bool is_a_group_down = false;        // One that has no chain of the tenant.
  int moves = 0;
  int owner = 0;
  fleet::Started fleet{{}, 0};
};

TEST_F(Pushers, H703_ADestinationGoesToAGatewayThatCanReadItsIncidents) {
  const int first = owner;
  cut_off = {first};
  raise("b", 5 * kSecond);
  EXPECT_THAT(received, ElementsAre("a", "b"));
  cut_off = {};
  fleet.world().run_for(10 * kSecond);
  raise("c", 2 * kSecond);
  EXPECT_THAT(received, ElementsAre("a", "b", "c"));
  EXPECT_EQ(owner, first);
  EXPECT_EQ(saved().error(), "");
}

TEST_F(Pushers, H703_ADestinationThatNoneCanServeShowsAsFailing) {
  cut_off = {1, 2};
  raise("b", 10 * kSecond);
  EXPECT_THAT(saved().error(), HasSubstr("cannot be read"));
  cut_off = {};
  fleet.world().run_for(10 * kSecond);
  EXPECT_THAT(received, ElementsAre("a", "b"));
}

TEST_F(Pushers, N2381_ADestinationGoesToAGatewayThatReachesItsReceiver) {
  for (const char* id : {"b", "c"}) {
    unreaching = {owner};
    raise(id, 5 * kSecond);
    EXPECT_EQ(received.back(), id);
  }
  EXPECT_THAT(received, ElementsAre("a", "b", "c"));
  EXPECT_EQ(saved().error(), "");
}

TEST_F(Pushers, N2381_OneThatNoneReachesMovesSeldomAndIsFoundByAny) {
  unreaching = {1, 2};
  raise("b", 120 * kSecond);
  EXPECT_EQ(saved().error(), "no route");
  EXPECT_LT(moves, 12);
  unreaching = {owner};
  fleet.world().run_for(35 * kSecond);
  EXPECT_THAT(received, ElementsAre("a", "b"));
}

TEST_F(Pushers, H707_OneThatReturnsFromAPauseRepeatsNothing) {
  sim::Process& first = gateway(owner);
  first.pause();
  raise("b", 5 * kSecond);
  EXPECT_THAT(received, ElementsAre("a", "b"));
  fleet.world().run_for(20 * kSecond);
  first.resume();
  raise("c", 10 * kSecond);
  EXPECT_THAT(received, ElementsAre("a", "b", "c"));
}

TEST_F(Pushers, TheProvidersNeedsNoAllowanceChangesGatewaysAndHoldsUpNoTenant) {
  pb::ControlCommand command;
  command.mutable_push()->mutable_add()->set_url("https://10.0.0.1/");
  command.mutable_push()->mutable_add()->set_id(7);
  fleet.must(command);
  raise("b", 5 * kSecond);
  EXPECT_THAT(providers, ElementsAre("a", "b"));
  EXPECT_EQ(fleet.state()->settings().push().destinations(0).progress().cursor(), "2");

  is_a_group_down = true;
  raise("c", 2 * kSecond);
  EXPECT_THAT(received, ElementsAre("a", "b", "c"));
  is_a_group_down = false;
  for (const int number : {1, 2}) {
    cut_off = {number};
    raise(std::to_string(number), 10 * kSecond);
  }
  EXPECT_THAT(providers, ElementsAre("a", "b", "c", "1", "2"));
}

TEST_F(Pushers, ALateReportUndoesNoLaterOne) {
  pb::ControlCommand late;
  pb::PushReport::Entry& entry = *late.mutable_pushed()->add_entries();
  entry.set_tenant("acme");
  *entry.mutable_progress() = saved();
  raise("b", 3 * kSecond);
  fleet.must(late);
  EXPECT_EQ(saved().cursor(), "2");
  gateway(owner).kill();
  raise("c", 6 * kSecond);
  fleet.must(late);
  EXPECT_EQ(saved().cursor(), "3");
}

}  // namespace
}  // namespace cw::push
