#include "captures/uncovered.h"

#include <gtest/gtest.h>

namespace cw::verify {
namespace {

// A router gives each host's packets to the usual receiver. Then two more hosts get a connection each, which
// goes to a rare one. The last of them has had another, to the usual one.
struct Routed {
  explicit Routed(uint32_t hosts) {
    for (uint32_t host = 0; host <= hosts; ++host) route(host, host, 1);
    for (int packet = 0; packet < 2; ++packet) {
      whole_host = route(hosts + 1, hosts + 1, 2);
      odd_connection = route(hosts, hosts + 2, 3);
    }
    habits.read_again();
  }

  LinkChange route(uint32_t host, Tag connection, uint8_t receiver) {
    Uncovered before;
    before.values[Uncovered::kReceiver] = 0;
    before.destination = host;
    Uncovered after = before;
    after.values[Uncovered::kReceiver] = after.receiver =
        Uncovered::hash_of_address(std::array<uint8_t, 6>{2, 0, 0, 0, 0, receiver});
    std::vector<LinkChange> changes;
    habits.note(0, connection, before, after, changes);
    return changes.at(0);
  }

  LinkHabits habits;
  LinkChange whole_host;
  LinkChange odd_connection;
};

TEST(LinkHabits, AmongManyHostsOnlyAWholeHostMayHaveARareReceiver) {
  Routed routed(100'000);
  EXPECT_FALSE(routed.habits.is_habit(routed.whole_host)) << "N772: beside a next hop it may be a stranger.";
  Declared declared;
  ASSERT_TRUE(declared.receivers.name("02:00:00:00:00:02"));
  routed.habits.declare(declared);
  EXPECT_TRUE(routed.habits.is_habit(routed.whole_host));
  EXPECT_FALSE(routed.habits.is_habit(routed.odd_connection));
}

TEST(LinkHabits, AHostThatFoundNoRoomMayHaveOnlyACommonReceiver) {
  Routed routed(1'000'000);
  EXPECT_TRUE(routed.habits.is_habit(routed.route(2'000'000, 2'000'000, 1)));
  EXPECT_FALSE(routed.habits.is_habit(routed.odd_connection));
}

}  // namespace
}  // namespace cw::verify
