#include "tap/steering.h"

#include <gtest/gtest.h>

namespace cw::tap {
namespace {

// A firewall, and an IPS that gets only TCP, through a router.
class Answers : public testing::Test {
 protected:
  Answers() {
    for (pb::Tap* tap : {chain.mutable_tagger(), chain.add_functions()->mutable_witness(),
                         chain.add_functions()->mutable_witness(), chain.mutable_exit()}) {
      tap->add_points("eth0:tx");
      tap->add_points("eth1:tx back");
    }
    ips().add_select("tcp");
    ips().set_routed(true);
  }

  pb::Function& ips() { return *chain.mutable_functions(1); }

  // On its way to the firewall.
  bool may_be_routed(uint8_t proto, int sender = 0) const {
    const Steering steering(chain);
    Connection connection;
    connection.family = 4;
    connection.proto = proto;
    const Marks marks = steering.marks_of(connection, {.back = true});
    const int end = steering.end_of_link(1, false, marks);
    const bool is_routed = steering.is_routed_to(end, marks, sender);
    const Envelope changed =
        steering.marked(64, end, marks, is_routed) ^ steering.marked(57, end, marks, is_routed);
    EXPECT_EQ((changed & kHeaderMask) == 0, is_routed);
    return is_routed;
  }

  pb::Chain chain;
};

TEST_F(Answers, H214_ThatSkipARoutedFunctionCrossNoRouter) {
  EXPECT_TRUE(may_be_routed(6));
  EXPECT_FALSE(may_be_routed(17));
  EXPECT_FALSE(may_be_routed(1));
}

TEST_F(Answers, N2300_ThatTheFunctionMakesCrossItsRouter) {
  ips().add_allow("reject");
  EXPECT_TRUE(may_be_routed(1, 2));
  EXPECT_FALSE(may_be_routed(17));
}

TEST_F(Answers, N2100_ThatSkipARoutedFunctionWhichMaySendCrossNoRouter) {
  ips().set_may_send(true);
  EXPECT_FALSE(may_be_routed(17));
}

}  // namespace
}  // namespace cw::tap
