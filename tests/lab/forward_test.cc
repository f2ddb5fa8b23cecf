#include <gmock/gmock.h>

#include "lab/forward/tap_line.h"
#include "lab/forward/trailer.h"
#include "lab/forward/trial.h"
#include "lab/live/network.h"
#include "lab/traffic/packet_builder.h"
#include "packet/vxlan.h"

namespace cw::lab {
namespace {

using ::testing::HasSubstr;

TEST(Trailer, RejectsAnyChangeAReplayAndAnotherKey) {
  Trailer sealer(1);
  Trailer checker(1);
  std::vector<uint8_t> datagram(72 + Trailer::kSize, 7);
  sealer.seal(datagram);
  for (uint8_t& byte : datagram) {
    byte ^= 1;
    EXPECT_FALSE(checker.check(datagram));
    byte ^= 1;
  }
  EXPECT_FALSE(Trailer(2).check(datagram));
  EXPECT_TRUE(checker.check(datagram));
  EXPECT_FALSE(checker.check(datagram));
}

TEST(ForwardTrial, EveryChainDeliversEveryPacket) {
  for (const auto make : {make_plain_chain, make_trailer_chain, make_witnessed_chain}) {
    for (const double link : {0.0, 50e6}) {
      const Result<TrialResult> result =
          run_trial({.make_chain = make, .duration = 100 * kMillisecond, .link_bits_per_second = link});
      ASSERT_TRUE(result) << result.error().message;
      EXPECT_GT(result->packets, 0);
    }
  }
}

TEST(ForwardTrial, TapsInTheKernelAccountForEveryPacket) {
  if (const Status permitted = Network::kernel_permitted(); !permitted)
    GTEST_SKIP() << permitted.error().message;
  const Result<TrialResult> result =
      run_trial({.make_chain = make_watched_chain, .duration = 100 * kMillisecond, .veths = true});
  ASSERT_TRUE(result) << result.error().message;
  EXPECT_GT(result->packets, 0);
}

// One hop, which does `harm` to each batch.
class FaultyChain : public ForwardChain {
 public:
  using Harm = std::function<void(std::vector<io::Datagram>&)>;

  FaultyChain(const io::Endpoint& egress, Harm harm) : egress_(egress), harm_(std::move(harm)) {}

  io::Endpoint entrance() const override { return socket_.local(); }
  Result<uint64_t> finish(uint64_t packets) override { return packets; }

  void turn() override {
    const std::span<io::Datagram> received = socket_.receive();
    std::vector<io::Datagram> batch(received.begin(), received.end());
    if (!batch.empty()) harm_(batch);
    for (const io::Datagram& datagram : batch) sender_.add(egress_, datagram.bytes);
    sender_.flush();
  }

 private:
  io::UdpSocket socket_ = std::move(*io::UdpSocket::open(kAnyLoopbackPort));
  io::UdpSender sender_{socket_};
  io::Endpoint egress_;
  Harm harm_;
};

std::string fault_found(const FaultyChain::Harm& harm) {
  const auto make = [&](const ForwardWiring& wiring) {
    return MadeChain(std::make_unique<FaultyChain>(wiring.egress, harm));
  };
  const Result<TrialResult> result = run_trial({.make_chain = make, .duration = 100 * kMillisecond});
  return result ? "none" : result.error().message;
}

TEST(ForwardTrial, CatchesPlantedFaults) {
  EXPECT_THAT(fault_found([](auto& batch) { batch[0].bytes[30] ^= 1; }), HasSubstr("altered"));
  EXPECT_THAT(fault_found([](auto& batch) { batch.push_back(batch[0]); }), HasSubstr("twice"));
  EXPECT_THAT(fault_found([](auto& batch) { std::ranges::reverse(batch); }), HasSubstr("overtaken"));
  EXPECT_THAT(fault_found([](auto& batch) { batch.pop_back(); }), HasSubstr("lost"));
}

class TapServers : public ::testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(LinkedOrNot, TapServers, ::testing::Bool());

TEST_P(TapServers, ForwardBeforeAnyPullAndAccountForEveryPacketAfter) {
  constexpr uint16_t kPackets = 300;
  io::UdpSocket socket = std::move(*io::UdpSocket::open(kAnyLoopbackPort));
  io::UdpSender sender(socket);
  const auto line = std::move(*TapLine::open({.chains = 3, .linked = GetParam()}, socket.local()));
  const Nanos limit = io::monotonic_now() + 30 * kSecond;
  const int fd = socket.fd();
  for (uint16_t number = 0; number < kPackets; ++number) {
    Frame datagram = build_frame({.connection = make_connection(17, "192.0.2.1", number, "192.0.2.2", 53)});
    datagram.insert(datagram.begin(), packet::kVxlanSize, 0);
    packet::write_vxlan(datagram.data(), 1 + number % 3);
    sender.add(line->entrance(), datagram);
    sender.flush();
    ASSERT_TRUE(io::wait_readable({&fd, 1}, limit));
    ASSERT_THAT(socket.receive()[0].bytes, ::testing::ElementsAreArray(datagram));
  }
  while (line->tally().packets < kPackets && io::monotonic_now() < limit) {
    line->turn();
    io::wait_readable({}, io::monotonic_now() + kMillisecond);
  }
  const Status right = line->tally().check(kPackets);
  EXPECT_TRUE(right) << right.error().message;
}

// The data thread runs between the two calls, as it may whenever a VNI changes hands.
TEST(TapServer, LosesNoPacketBetweenAChainsRemovalAndItsHeirsStart) {
  io::UdpSocket socket = std::move(*io::UdpSocket::open(kAnyLoopbackPort));
  io::UdpSender sender(socket);
  InlineRuntime runtime(1);
  const auto tap = std::move(*node::TapServer::open(
      runtime, {.role = tap::Role::kExit, .node = "exit", .packet_listen = kAnyLoopbackPort}));
  const auto set_chain = [&](ChainId id) {
    pb::Chain chain = bench_chain(id, 7, 1);
    chain.set_egress_address(socket.local().text());
    tap->set_chain(chain);
  };
  const auto forwards = [&](Nanos patience) {
    tap->stats();  // Waits for the jobs that were posted.
    Frame datagram = build_frame({.connection = make_connection(17, "192.0.2.1", 1, "192.0.2.2", 53)});
    datagram.insert(datagram.begin(), packet::kVxlanSize, 0);
    packet::write_vxlan(datagram.data(), 7);
    sender.add(tap->packet_endpoint(), datagram);
    sender.flush();
    const int fd = socket.fd();
    return io::wait_readable({&fd, 1}, io::monotonic_now() + patience) && socket.receive().size() == 1;
  };
  set_chain(1);
  ASSERT_TRUE(forwards(10 * kSecond));
  tap->remove_chain(1);
  EXPECT_TRUE(forwards(10 * kSecond));
  set_chain(2);
  runtime.turn();
  EXPECT_TRUE(forwards(10 * kSecond));

  tap->remove_chain(2);  // With no heir, it ends in the runtime's next turn.
  io::wait_readable({}, io::monotonic_now() + kMillisecond);
  runtime.turn();
  EXPECT_FALSE(forwards(200 * kMillisecond));
}

}  // namespace
}  // namespace cw::lab
