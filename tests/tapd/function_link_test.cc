#include "tapd/function_link.h"

#include "tests/os/own_network.h"

namespace cw::node {
namespace {

io::Endpoint at(const std::string& address) { return *io::Endpoint::resolve(address); }

TEST(FunctionLink, AFunctionThatAnswersFromItsOwnPortIsHeldToIt) {
  FunctionLink link;
  const io::Endpoint function = at("127.0.0.1:9001");
  EXPECT_FALSE(link.admits(function, {at("127.0.9.1:9001"), 1}, 0));
  EXPECT_TRUE(link.admits(function, {at("127.0.0.1:50000"), 1}, 0));
  EXPECT_TRUE(link.admits(function, {function, 1}, 0));
  EXPECT_FALSE(link.admits(function, {at("127.0.0.1:50000"), 1}, 0));
}

TEST(FunctionLink, AFunctionThatSendsFromManyPortsMayUseItsOwnToo) {
  FunctionLink link;
  const io::Endpoint function = at("127.0.0.1:9001");
  for (int port = 8900; port < 9100; ++port)
    EXPECT_TRUE(link.admits(function, {at(fmt::format("127.0.0.1:{}", port)), 1}, 0)) << port;
}

TEST(FunctionLink, ALocalDeviceWhoseFirstFlowMeetsItsOwnPortIsNotLockedOut) {
  const io::OwnNetwork network;
  if (!network.entered()) GTEST_SKIP() << "making a network namespace needs root";
  io::OwnNetwork::run(
      "ip link add four up type vxlan id 1 dstport 9001 && "
      "ip link add six up type vxlan id 1 dstport 9001 local ::1");
  for (const std::string host : {"127.0.0.1", "[::1]"}) {
    const auto admits_another_port = [&](const io::Endpoint& function) {
      FunctionLink link;
      return link.admits(function, {function, 1}, 0) && link.admits(function, {at(host + ":50000"), 1}, 0);
    };
    const auto program = io::UdpSocket::open(host + ":9002");
    ASSERT_TRUE(program);
    EXPECT_TRUE(admits_another_port(at(host + ":9001"))) << host;
    EXPECT_FALSE(admits_another_port(at(host + ":9002"))) << host;
  }
}

TEST(FunctionLink, AForgedSourceOnAnotherInterfaceIsRefusedAndANewLinkIsFollowed) {
  const io::OwnNetwork network;
  if (!network.entered()) GTEST_SKIP() << "making a network namespace needs root";
  const auto wire = [](int index) {
    io::OwnNetwork::run(
        fmt::format("ip link add near index {} up type veth peer far && ip link set far up && "
                    "ip address add 192.0.2.1/24 dev near",
                    index));
  };
  FunctionLink link;
  const io::Endpoint function = at("192.0.2.2:4790");
  wire(7);
  EXPECT_FALSE(link.admits(function, {function, 9}, 0));
  EXPECT_TRUE(link.admits(function, {function, 7}, 0));
  EXPECT_TRUE(link.admits(function, {at("192.0.2.2:50000"), 7}, 0));
  io::OwnNetwork::run("ip link delete near");
  wire(9);
  EXPECT_TRUE(link.admits(function, {at("192.0.2.2:50000"), 9}, kSecond));
  EXPECT_FALSE(link.admits(function, {at("192.0.2.2:50000"), 7}, 2 * kSecond));
}

}  // namespace
}  // namespace cw::node
