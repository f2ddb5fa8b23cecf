#include "tap/steering.h"

#include <gtest/gtest.h>

namespace cw::tap {
namespace {

// A firewall, and an IPS that gets only TCP, through a router.
TEST(Steering, H214_AnAnswerThatSkipsARoutedFunctionCrossesNoRouter) {
  pb::Chain chain;
  for (pb::Tap* tap : {chain.mutable_tagger(), chain.add_functions()->mutable_witness(),
                       chain.add_functions()->mutable_witness(), chain.mutable_exit()}) {
    tap->add_points("eth0:tx");
    tap->add_points("eth1:tx back");
  }
  chain.mutable_functions(1)->add_select("tcp");
  chain.mutable_functions(1)->set_routed(true);
  const Steering steering(chain);
  for (const uint8_t proto : {6, 17}) {
    Connection connection;
    connection.family = 4;
    connection.proto = proto;
    const Marks answer = steering.marks_of(connection, {.back = true});
    const int firewall = steering.end_of_link(1, false, answer);
    EXPECT_EQ(steering.is_routed_to(firewall, answer), proto == 6);
    const Envelope changed = steering.marked(64, firewall, answer) ^ steering.marked(57, firewall, answer);
    EXPECT_EQ((changed & kHeaderMask) == 0, proto == 6);
  }
}

}  // namespace
}  // namespace cw::tap
