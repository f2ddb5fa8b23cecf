#include "push/subscription.h"

#include <gmock/gmock.h>

#include "lab/sim/world.h"
#include "ledger/severity.h"

namespace cw::push {
namespace {

using testing::ElementsAre;

// A feed whose cursor is an index, and a receiver, in simulated time.
class Subscriptions : public testing::Test {
 protected:
  void subscribe(const pb::Destination& destination = {}) {
    pb::Destination full = destination;
    full.set_url("https://a.example/");
    subscription = std::make_shared<Subscription>(parts, "acme", full);
    subscription->allow({"*"});
    subscription->start();
  }

  void raise(const std::string& id, const std::string& severity = "critical") {
    feed.push_back({{"id", id}, {"type", "drop"}, {"severity", severity}});
  }

  void raise_acknowledged(const std::string& id, Nanos at) {
    raise(id);
    feed.back()["acknowledged"] = {{"time", format_time(at)}};
    feed.back()["first_time"] = format_time(at - 9 * kSecond);
  }

  pb::PushProgress progress() const {
    return subscription->report().value_or(pb::PushReport::Entry()).progress();
  }

  void read(const std::string& /*tenant*/, const std::optional<std::string>& cursor,
            const std::function<void(Result<News>)>& done) {
    const ptrdiff_t begin = cursor->empty() ? 0 : std::stol(*cursor);
    const ptrdiff_t end = std::min(begin + 100, std::ssize(feed));
    const News news{{feed.begin() + begin, feed.begin() + end},
                    std::to_string(end),
                    end < std::ssize(feed),
                    begin < expired_before};
    parts.runtime.after(kMillisecond, [=] { done(news); });
  }

  void deliver(const Batch& batch, const std::function<void(Receipt)>& done) {
    last_stop = batch.stop;
    if (before_delivery) before_delivery(batch);
    const size_t taken = std::min(batch.incidents.size(), takes);
    for (size_t i = 0; i < taken; ++i) received.push_back(batch.incidents[i]["id"]);
    parts.runtime.after(delay, [=, this] { done({taken, cause, 0, next_address}); });
  }

  sim::World world{1};
  const Subscription::World parts{world.add("gateway:1"), std::bind_front(&Subscriptions::read, this),
                                  std::bind_front(&Subscriptions::deliver, this), [] { return true; }};
  std::shared_ptr<Subscription> subscription;
  std::vector<Json> feed;
  ptrdiff_t expired_before = 0;
  std::vector<std::string> received;
  size_t takes = SIZE_MAX;        // Of each batch.
  std::string cause = "refused";  // Of not taking all.
  Nanos delay = kMillisecond;
  std::string next_address;
  std::stop_token last_stop;
  std::function<void(const Batch&)> before_delivery;
};

TEST_F(Subscriptions, V1321_RepeatNothingThatAnOutgrownAcknowledgementStillQuiets) {
  subscribe();
  raise("1.0");
  for (const char* standing : {kQuieted, kQuieted, kLapsed}) {
    world.run_for(2 * Subscription::kRemindAfter / 3);
    EXPECT_THAT(received, ElementsAre("1.0"));
    raise("1.0");
    feed.back()[standing] = format_time(parts.runtime.wall());
  }
  world.run_for(5 * kSecond);
  EXPECT_THAT(received, ElementsAre("1.0", "1.0"));
}

TEST_F(Subscriptions, DeliverAllInOrderAfterAnHoursOutage) {
  subscribe();
  takes = 0;
  std::vector<std::string> raised;
  for (int second = 0; second < 3600; ++second) {
    raise(raised.emplace_back(std::to_string(second)));
    world.run_for(kSecond);
  }
  EXPECT_EQ(progress().error(), "refused");
  takes = SIZE_MAX;
  world.run_for(5 * kSecond);
  EXPECT_EQ(received, raised);
  EXPECT_EQ(progress().cursor(), "3600");
}

TEST_F(Subscriptions, RepeatNothingToAReceiverThatIsSlowAndKeepsFailing) {
  subscribe();
  takes = 1;
  delay = 9 * kSecond;
  std::vector<std::string> raised;
  for (int n = 0; n < 150; ++n) raise(raised.emplace_back(std::to_string(n)));
  world.run_for(3600 * kSecond);
  EXPECT_EQ(received, raised);
}

TEST_F(Subscriptions, H1110_LeaveAnHeirJustWhatWasNotTaken) {
  subscribe();
  raise("a");
  world.run_for(2 * kSecond);
  takes = 1;
  raise("b");
  raise("c");
  ASSERT_TRUE(world.run_until([&] { return received.size() == 2; }, 2 * kSecond));
  takes = 0;
  world.run_for(2 * kSecond);
  pb::Destination saved;
  *saved.mutable_progress() = progress();
  takes = SIZE_MAX;
  subscribe(saved);
  world.run_for(10 * kSecond);
  EXPECT_THAT(received, ElementsAre("a", "b", "c"));
}

TEST_F(Subscriptions, SendAGrowingIncidentWhenItWorsensAndEveryFiveMinutes) {
  pb::Destination warnings;
  warnings.set_severity(static_cast<uint32_t>(ledger::Severity::kWarning));
  subscribe(warnings);
  for (const auto& [severity, seconds, sent] :
       {std::tuple("info", 10, 0), {"warning", 10, 1}, {"critical", 290, 2}, {"critical", 20, 3}}) {
    for (int n = 0; n < seconds; ++n) {
      raise("a", severity);
      world.run_for(kSecond);
    }
    EXPECT_EQ(received.size(), sent) << severity;
  }
}

TEST_F(Subscriptions, DoNotRemindOfAnAcknowledgedIncident) {
  subscribe();
  for (int n = 0; n < 100; ++n) {
    raise("a");
    feed.back()["acknowledged"] = Json::object();
    world.run_for(10 * kSecond);
  }
  EXPECT_THAT(received, ElementsAre("a"));
}

TEST_F(Subscriptions, TellOfIncidentsThatExpiredFirst) {
  raise("a");
  expired_before = 1;
  subscribe();
  world.run_for(10 * kSecond);
  EXPECT_THAT(received, ElementsAre("missed.", "a"));
}

TEST_F(Subscriptions, SendNothingOnceTheOperatorForbidsIt) {
  subscribe();
  subscription->allow({});
  raise("a");
  world.run_for(10 * kSecond);
  EXPECT_THAT(received, testing::IsEmpty());
  EXPECT_THAT(progress().error(), testing::HasSubstr("no longer allows"));
}

TEST_F(Subscriptions, H708_LeaveAnHeirNothingToRemindOf) {
  pb::Destination saved;
  for (int owner = 0; owner < 3; ++owner) {
    subscribe(saved);
    raise("a");
    feed.back()["acknowledged"] = Json::object();
    world.run_for(10 * kSecond);
    *saved.mutable_progress() = progress();
  }
  EXPECT_THAT(received, ElementsAre("a"));
}

TEST_F(Subscriptions, H709_CallOffADeliveryWhenTheyEndOrAreForbidden) {
  delay = 10 * kSecond;
  raise("a");
  for (const bool ends : {false, true}) {
    subscribe();
    world.run_for(kSecond);
    EXPECT_FALSE(last_stop.stop_requested());
    ends ? subscription.reset() : subscription->allow({});
    EXPECT_TRUE(last_stop.stop_requested());
  }
}

TEST_F(Subscriptions, N2622_SendAnIncidentWhoseAcknowledgementHasLapsed) {
  subscribe();
  raise("a");
  world.run_for(10 * kSecond);
  const Nanos acknowledged_at = parts.runtime.wall();
  for (int n = 0; n < 40; ++n) {
    raise_acknowledged("a", acknowledged_at);
    world.run_for(10 * kSecond);
  }
  raise("a");
  feed.back()[kLapsed] = format_time(acknowledged_at);
  world.run_for(3 * kSecond);
  EXPECT_THAT(received, ElementsAre("a", "a"));
}

TEST_F(Subscriptions, N2623_N2630_NeverRepeatTheAcknowledgedHoweverManyOrOld) {
  subscribe();
  for (int n = 0; n < 400; ++n) raise(std::to_string(n));
  world.run_for(10 * kSecond);
  const Nanos acknowledged_at = parts.runtime.wall();
  const auto grow_all = [&](Nanos then) {
    for (int n = 0; n < 400; ++n) raise_acknowledged(std::to_string(n), acknowledged_at);
    world.run_for(then);
    EXPECT_EQ(received.size(), 400);
  };
  grow_all(10 * kSecond);
  pb::Destination saved;
  *saved.mutable_progress() = progress();
  subscribe(saved);
  grow_all(400 * kSecond);
  grow_all(10 * kSecond);
}

TEST_F(Subscriptions, SendWhatWasAcknowledgedWhileTheReceiverWasDown) {
  subscribe();
  world.run_for(10 * kSecond);
  takes = 0;
  raise_acknowledged("a", parts.runtime.wall());
  world.run_for(400 * kSecond);
  takes = SIZE_MAX;
  world.run_for(10 * kSecond);
  EXPECT_THAT(received, ElementsAre("a"));
}

TEST_F(Subscriptions, N2631_SendACriticalIncidentAheadOfABacklog) {
  subscribe();
  takes = 3;
  delay = kSecond;
  cause = "";
  for (int n = 0; n < 1300; ++n) raise(std::to_string(n), "info");
  world.run_for(20 * kSecond);
  raise("grave");
  world.run_for(5 * kSecond);
  EXPECT_THAT(received, testing::Contains("grave"));
  world.run_for(600 * kSecond);
  EXPECT_EQ(received.size(), 1301);
}

TEST_F(Subscriptions, N2681_SendWhatASlowClockAcknowledged) {
  subscribe();
  world.run_for(10 * kSecond);
  raise_acknowledged("a", parts.runtime.wall() - 120 * kSecond);
  feed.back()["first_time"] = format_time(parts.runtime.wall() - 2 * kSecond);
  world.run_for(10 * kSecond);
  EXPECT_THAT(received, ElementsAre("a"));
}

TEST_F(Subscriptions, N2683_KeepTheOrderForAQuickReceiverThatTakesOneAtATime) {
  takes = 1;
  cause = "";
  for (const char* id : {"a", "b", "c"}) raise(id, "info");
  raise("d");
  subscribe();
  world.run_for(10 * kSecond);
  EXPECT_THAT(received, ElementsAre("a", "b", "c", "d"));
}

TEST_F(Subscriptions, N2820_N2821_SuitTheirBatchesToASlowSyslogReceiver) {
  before_delivery = [&](const Batch& batch) {
    delay = std::min(std::ssize(batch.incidents) * 125 * kMillisecond, 10 * kSecond);
    takes = delay < 10 * kSecond ? SIZE_MAX : 0;
  };
  for (int n = 0; n < 900; ++n) raise(std::to_string(n), "info");
  subscribe();
  world.run_for(20 * kSecond);
  raise("grave");
  world.run_for(5 * kSecond);
  EXPECT_THAT(received, testing::Contains("grave"));
  world.run_for(200 * kSecond);
  EXPECT_EQ(received.size(), 901);
}

TEST_F(Subscriptions, N2820_LookAheadForAReceiverThatLimitsItsRateOrTakesWholePages) {
  for (const size_t at_once : {20, 100}) {
    takes = at_once;
    delay = 500 * kMillisecond;
    feed.clear();
    received.clear();
    for (int n = 0; n < 9000; ++n) raise(std::to_string(n), "info");
    raise("grave");
    subscribe();
    world.run_for(9 * kSecond);
    EXPECT_THAT(received, testing::Contains("grave")) << at_once;
  }
}

TEST_F(Subscriptions, N2824_N3220_N3224_LeaveAnHeirTheAddressAndTheSizeToTry) {
  for (int n = 0; n < 120; ++n) raise(std::to_string(n));
  takes = 0;
  delay = 10 * kSecond;
  next_address = "192.0.2.2";
  subscribe();
  world.run_for(10'500 * kMillisecond);
  pb::Destination saved;
  *saved.mutable_progress() = progress();
  std::vector<std::pair<std::string, size_t>> tries;
  before_delivery = [&](const Batch& batch) {
    tries.emplace_back(batch.first_address, batch.incidents.size());
  };
  subscribe(saved);
  world.run_for(kSecond);
  EXPECT_THAT(tries, ElementsAre(testing::Pair("192.0.2.2", 10)));
}

TEST_F(Subscriptions, N3222_KeepBatchesLargeIfSmallOnesAreNoQuicker) {
  delay = 2500 * kMillisecond;
  for (const int before : {0, 1}) {
    feed.clear();
    received.clear();
    subscribe();
    for (int n = 0; n < before; ++n) raise("lone");
    world.run_for(5 * kSecond);
    for (int n = 0; n < 300; ++n) raise(std::to_string(n));
    world.run_for(12 * kSecond);
    EXPECT_EQ(received.size(), 300 + before);
  }
}

}  // namespace
}  // namespace cw::push
