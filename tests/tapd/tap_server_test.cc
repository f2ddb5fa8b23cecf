#include "tapd/tap_server.h"

#include <gtest/gtest.h>

#include "lab/forward/inline_runtime.h"
#include "lab/traffic/packet_builder.h"
#include "packet/vxlan.h"

namespace cw::node::tap_server_test {
namespace {

io::UdpSocket open_socket() { return std::move(*io::UdpSocket::open("127.0.0.1:0")); }

// An inline exit whose egress has just been changed to a name. That is looked up when the runtime turns.
class NamedEgress : public ::testing::Test {
 protected:
  void SetUp() override {
    chain.set_id(1);
    chain.set_vni(77);
    chain.set_key(std::string(Key::kSize, 'k'));
    chain.mutable_exit()->set_node("exit");
    set_egress(old_egress.local().text());
    set_egress(fmt::format("localhost:{}", new_egress.local().port()));
  }

  void set_egress(const std::string& address) {
    chain.set_version(chain.version() + 1);
    chain.set_egress_address(address);
    server->set_chain(chain);
  }

  void finish_look_ups() {
    bool done = false;
    server->after_look_ups([&] { done = true; });
    while (!done) runtime.turn();
  }

  bool reaches(io::UdpSocket& egress) {
    server->stats();  // Waits for the settings to take effect.
    std::vector<uint8_t> packet =
        lab::build_frame({.connection = lab::make_connection(packet::kUdp, "192.0.2.1", 9, "192.0.2.2", 53)});
    packet.insert(packet.begin(), packet::kVxlanSize, 0);
    packet::write_vxlan(packet.data(), chain.vni());
    sender.add(server->packet_endpoint(), packet);
    sender.flush();
    io::wait_readable(std::array{egress.fd()}, io::monotonic_now() + 20 * kSecond);
    return egress.receive().size() == 1;
  }

  lab::InlineRuntime runtime{1};
  std::unique_ptr<TapServer> server =
      std::move(*TapServer::open(runtime, {.node = "exit", .packet_listen = "127.0.0.1:0"}));
  io::UdpSocket old_egress = open_socket();
  io::UdpSocket new_egress = open_socket();
  io::UdpSender sender{old_egress};
  pb::Chain chain;
};

TEST_F(NamedEgress, PacketsGoTheOldWayUntilItIsLookedUp) {
  EXPECT_TRUE(reaches(old_egress));
  finish_look_ups();
  EXPECT_TRUE(reaches(new_egress));
}

TEST_F(NamedEgress, TheAnswerDoesNotUndoALaterChange) {
  io::UdpSocket third = open_socket();
  set_egress(third.local().text());
  EXPECT_TRUE(reaches(third));
  finish_look_ups();
  EXPECT_TRUE(reaches(third));
}

TEST_F(NamedEgress, TheAnswerDoesNotBringARemovedChainBack) {
  server->remove_chain(chain.id());
  finish_look_ups();
  EXPECT_EQ(server->stats().tap.chains, 0);
}

TEST_F(NamedEgress, H415_ASurveyCountsAnInlineChainsPackets) {
  finish_look_ups();
  for (const uint64_t packets : {0, 2}) {
    std::optional<pb::TapSurvey> survey;
    server->survey(chain, kMillisecond,
                   [&](Result<std::string> bytes) { survey.emplace().ParseFromString(*bytes); });
    for (uint64_t sent = 0; sent < packets; ++sent) ASSERT_TRUE(reaches(new_egress));
    while (!survey) runtime.turn();
    ASSERT_EQ(survey->points_size(), 1);
    EXPECT_EQ(survey->points(0).packets(), packets);
  }
}

}  // namespace
}  // namespace cw::node::tap_server_test
