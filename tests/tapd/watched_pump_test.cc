#include <gmock/gmock.h>

#include "lab/forward/inline_runtime.h"
#include "os/temp_folder.h"
#include "tap/reloading.h"
#include "tap/tagger_settings.h"
#include "tapd/tap_server.h"
#include "tests/kernel/privilege.h"
#include "tests/kernel/recording_sink.h"

namespace cw::node::watched_pump_test {
namespace {

using kernel::Packet;
using tap::Side;

constexpr uint32_t kVni = 77;
constexpr uint16_t kEnters = 5001;
constexpr uint16_t kLeaves = 5002;
constexpr uint16_t kInline = 5003;

// A witness in the kernel. The test sends on loopback what enters its function, and what leaves.
class WatchedPumpTest : public kernel::InOwnNetwork {
 protected:
  void SetUp() override {
    InOwnNetwork::SetUp();
    if (IsSkipped() || HasFailure()) return;
    open(false);
    own.emplace(std::move(*io::UdpSocket::open("127.0.0.1:0")));

    chain.set_id(1);
    chain.set_vni(kVni);
    chain.set_key(std::string(Key::kSize, 'k'));
    pb::Function& function = *chain.add_functions();
    function.set_may_drop(true);
    function.mutable_witness()->set_node("tap");
    function.mutable_witness()->add_points("lo:tx:5001 from 127.0.0.1 to 127.0.0.1 mac 00:00:00:00:00:00");
    function.mutable_witness()->add_return_points("lo:tx:5002");
  }

  void open(bool succeeds, tap::Role role = tap::Role::kWitness) {
    std::vector<io::UdpSocket> sockets;
    for (const char* address : {"127.0.0.1:5003", "127.0.0.1:5004"})
      sockets.push_back(std::move(*io::UdpSocket::open(address)));
    ASSERT_TRUE(sockets.back().tell_origins());
    pump = std::make_unique<TapPump>(
        tap::TapOptions{role, "tap", succeeds ? 2U : 1U}, std::move(sockets), nullptr,
        std::move(*kernel::Watcher::open(
            {.role = role, .node = "tap", .succeeds = succeeds, .adds_clsact = true})));
  }

  // Leaves a new pump with the chain set, which has yet to take over.
  std::jthread step_down() {
    pump->close_sockets();
    std::jthread leaving(
        [old = std::exchange(pump, nullptr), handover = *Handover::listen(folder.path())]() mutable {
          EXPECT_TRUE(handover.await_successor({}) && handover.finish(*old, kEdition));
        });
    open(true);
    EXPECT_TRUE(pump->set_chain(chain));
    sequence = 0;
    logged = {};
    return leaving;
  }

  void expect_a_whole_handover() {
    start();
    std::atomic<size_t> sent = 0;
    std::jthread traffic([&](const std::stop_token& stop) {
      for (; !stop.stop_requested() && sent < 30'000; ++sent) {
        for (const uint16_t port : {kEnters, kLeaves}) send(port, kernel::numbered_frame(sent));
        std::this_thread::sleep_for(std::chrono::microseconds(1));
      }
    });
    while (sent < 100) pull();
    std::jthread leaving = step_down();
    succeed(*find_predecessor(folder.path()), *pump);
    leaving.join();
    traffic = {};
    for (const uint16_t port : {kEnters, kLeaves}) send(port, kernel::numbered_frame(sent));
    start();
    pull_until_complete();
    EXPECT_THAT(logged, testing::Each(sent + 1));
  }

  void start() {
    chain.set_version(1);
    ASSERT_TRUE(pump->set_chain(chain));
    pull({.subscribe = {{.key = {1, 0, Side::kIn}}, {.key = {1, 0, Side::kOut}}}});
  }

  void send(uint16_t port, const Packet& frame, const char* host = "127.0.0.1") {
    io::UdpSender sender(*own);
    sender.add(*io::Endpoint::resolve(fmt::format("{}:{}", host, port)), kernel::in_vxlan(frame, kVni));
    sender.flush();
  }

  // Returns the time up to which both logs are complete.
  Nanos pull(tap::Pull request = {}) {
    request.sequence = sequence++;
    const tap::PullAnswer answer = *pump->pull(request);
    Nanos through = answer.through;
    for (const tap::News& news : answer.news) {
      through = std::min(through, news.through.value_or(kForever));
      for (const tap::Run& run : news.runs) {
        logged[static_cast<size_t>(news.key.side)] += run.count;
        for (const tap::Absent& each : run.absent) {
          envelopes.push_back(each.envelope);
        }
      }
    }
    EXPECT_THAT(answer.lapses, testing::IsEmpty());
    return through;
  }

  void pull_until_complete() {
    const Nanos now = io::monotonic_now();
    while (pull() < now) ASSERT_LT(io::monotonic_now(), now + 60 * kSecond);
  }

  io::TempFolder folder;
  std::unique_ptr<TapPump> pump;
  std::optional<io::UdpSocket> own;
  pb::Chain chain;
  uint64_t sequence = 0;
  std::array<size_t, 2> logged{};
  std::vector<Envelope> envelopes;  // Of those absent.
};

TEST_F(WatchedPumpTest, ALogThatIsCalledCompleteHasAllThatWaitedInTheRing) {
  start();
  for (uint16_t number = 0; number < 5000; ++number) {
    send(kEnters, kernel::numbered_frame(number));
    if (number % 1000 != 0) send(kLeaves, kernel::numbered_frame(number));
  }
  pull_until_complete();
  EXPECT_THAT(logged, testing::ElementsAre(5000, 4995));
  EXPECT_EQ(envelopes.size(), 5);
  EXPECT_EQ(pump->stats().sent + pump->stats().send_failures, 0);
}

TEST_F(WatchedPumpTest, N7200_ATaggersLogIsCompleteOnlyAsFarAsItsAudit) {
  pump.reset();
  open(false, tap::Role::kTagger);
  pb::Chain tagged = tap::default_chain(1, Key{});
  tagged.set_vni(kVni);
  tagged.mutable_tagger()->set_node("tap");
  tagged.mutable_tagger()->add_points("lo:tx:5001");
  ASSERT_TRUE(pump->set_chain(tagged));
  pull({.subscribe = {{.key = {1}}}});
  for (int round = 0; round < 20; ++round) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    const Nanos complete = pull();
    EXPECT_LE(complete, pump->watcher()->audited_through());
  }
}

// The spell lasts a quarter of a second, and so stands in for a stall.
TEST_F(WatchedPumpTest, N7501_NorPastAHeldPacketBeforeItsStallIsTold) {
  pump.reset();
  open(false, tap::Role::kTagger);
  io::OwnNetwork::run(
      "ip link add name a up type veth peer name b && ip link set dev b up && "
      "ip address add 192.0.2.8/24 dev a && ip neighbour add 192.0.2.9 lladdr 02:00:00:00:00:09 dev a");
  own.emplace(std::move(*io::UdpSocket::open("192.0.2.8:0")));
  pb::Chain tagged = tap::default_chain(1, Key{});
  tagged.set_vni(kVni);
  tagged.set_max_delay_us(1'000'000);
  tagged.mutable_tagger()->set_node("tap");
  tagged.mutable_tagger()->add_points("a:tx:5001");
  ASSERT_TRUE(pump->set_chain(tagged));
  pull({.subscribe = {{.key = {1}}}});
  kernel::Gates& gates = *pump->watcher()->gates();
  gates.hold_until(kForever);
  gates.set_schedule(1,
                     {5, 6, 0, INT64_MAX, {.cell_shift = 12, .hold_cells = 63, .levels = 1, .marks = 60000}});
  const Nanos limit = io::monotonic_now() + 60 * kSecond;
  Nanos sent = 0;
  for (; gates.stats().held == 0; std::this_thread::sleep_for(std::chrono::milliseconds(5))) {
    send(kEnters, kernel::numbered_frame(1), "192.0.2.9");
    sent = io::monotonic_now();
    ASSERT_LT(sent, limit);
  }
  bool is_told = false;
  for (Nanos through = kLongAgo; through < sent; std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
    ASSERT_LT(io::monotonic_now(), limit);
    const tap::PullAnswer answer = *pump->pull({.sequence = sequence++});
    is_told |= std::ranges::count(answer.lapses, tap::Lapse::Kind::kStall, &tap::Lapse::kind) > 0;
    through = answer.through;
  }
  EXPECT_TRUE(is_told);
}

TEST_F(WatchedPumpTest, AShedChainsPacketsAreCountedExactlyAndNotLogged) {
  start();
  std::array<uint64_t, 2> counted{};
  pump->watcher()->set_shed(1, true);
  for (uint16_t number = 0; number < 30; ++number) {
    for (const uint16_t port : {kEnters, kLeaves}) send(port, kernel::numbered_frame(3000 + number));
  }
  pump->watcher()->set_shed(1, false);
  const Nanos sent = io::monotonic_now();
  for (Nanos through = kLongAgo; through < sent;) {
    const tap::PullAnswer answer = *pump->pull({.sequence = sequence++});
    for (const tap::Lapse& lapse : answer.lapses) counted[static_cast<size_t>(lapse.side)] += lapse.packets;
    through = answer.through;
  }
  EXPECT_THAT(counted, testing::Each(30));
  for (const uint16_t port : {kEnters, kLeaves}) send(port, kernel::numbered_frame(0));
  pull_until_complete();
  EXPECT_THAT(logged, testing::Each(1));
}

// Each nap is longer than the last, so the oldest packet that it wakes to has waited ever longer.
TEST_F(WatchedPumpTest, N2762_ATapThatCatchesUpAfterEachNapShedsNothing) {
  start();
  size_t sent = 0;
  for (const int nap_ms : {150, 200, 250, 300, 350, 400}) {
    const auto wakes = std::chrono::steady_clock::now() + std::chrono::milliseconds(nap_ms);
    for (int i = 0; i < 40 * nap_ms; ++i, ++sent) {
      for (const uint16_t port : {kEnters, kLeaves}) send(port, kernel::numbered_frame(sent));
    }
    std::this_thread::sleep_until(wakes);
    while (!pump->turn().drained) {
    }
  }
  pull_until_complete();
  EXPECT_THAT(logged, testing::Each(sent));
}

// The ring has far more than can be read in the 50 ms that a pull would wait.
TEST_F(WatchedPumpTest, R810_AWitnessThatLeavesReadsItsRingFirst) {
  constexpr size_t kSent = 200'000;
  chain.mutable_functions(0)->add_allow("nat");
  start();
  for (size_t number = 0; number < kSent; ++number) send(kEnters, kernel::numbered_frame(number, 8));
  pump->remove_chain(1);
  EXPECT_EQ(pump->tap_stats().packets + pump->stats().kernel.ring.unlogged, kSent);
}

TEST_F(WatchedPumpTest, ASuccessorsLogHasEveryPacketOnce) { expect_a_whole_handover(); }

TEST_F(WatchedPumpTest, ASuccessorsLogHasEveryPacketOnceUnderClsact) {
  io::OwnNetwork::run("tc qdisc add dev lo clsact");
  expect_a_whole_handover();
}

TEST_F(WatchedPumpTest, N7551_SomeProcessAnswersThroughoutAReload) {
  lab::InlineRuntime runtime(1);
  const auto open_server = [&](const std::string& address) {
    runtime.serve_as(address);
    std::unique_ptr<TapServer> server = std::move(*TapServer::open(runtime, {.role = tap::Role::kWitness,
                                                                             .node = "tap",
                                                                             .packet_listen = "127.0.0.1:0",
                                                                             .return_listen = "127.0.0.1:0",
                                                                             .folder = folder.path(),
                                                                             .adds_clsact = true}));
    server->set_chain(chain);
    return server;
  };
  // The boot of its logs, or 0 if it asks for patience.
  const auto boot_at = [&](const std::string& address) -> uint64_t {
    std::optional<Result<std::string>> answer;
    runtime.call(address, tap::kPull, tap::encode(tap::Pull{.session = ++sequence}), kSecond,
                 [&](Result<std::string> bytes) { answer = std::move(bytes); });
    while (!answer) runtime.turn();
    EXPECT_TRUE(*answer || tap::is_being_reloaded(answer->error()));
    return *answer ? tap::decode_pull_answer(**answer)->boot : 0;
  };
  const std::unique_ptr<TapServer> old = open_server("old");
  const uint64_t boot = boot_at("old");
  std::jthread leaving = old->step_down([] {});
  const std::unique_ptr<TapServer> next = open_server("next");
  EXPECT_EQ(boot_at("next"), 0);
  EXPECT_EQ(boot_at("old"), boot);
  bool has_taken_over = false;
  next->take_over([&] { has_taken_over = true; });
  while (!has_taken_over) runtime.turn();
  leaving.join();
  EXPECT_EQ(boot_at("old"), 0);
  EXPECT_EQ(boot_at("next"), boot);
}

TEST_F(WatchedPumpTest, ASuccessorThatGetsNoLogsSaysUntilWhenItWasNotWatching) {
  start();
  const std::unique_ptr<TapPump> predecessor = std::exchange(pump, nullptr);
  predecessor->close_sockets();
  open(true);
  ASSERT_TRUE(pump->set_chain(chain));
  const Nanos missed = io::monotonic_now();
  pump->take_over(predecessor->give_up(), [] { return "cut short"; });
  const tap::PullAnswer answer = *pump->pull({.subscribe = {{.key = {1, 0, Side::kIn}}}});
  ASSERT_EQ(answer.lapses.size(), 2);
  EXPECT_EQ(answer.lapses[0].kind, tap::Lapse::Kind::kUnwatched);
  EXPECT_LE(answer.lapses[0].from, answer.news.at(0).start->since);
  EXPECT_GE(answer.lapses[0].to, missed);
}

// The verifier takes an envelope that differs from the last tap's for the link's change.
TEST_F(WatchedPumpTest, AReaddressedPacketEntersWithAnotherEnvelope) {
  start();
  send(kEnters, kernel::numbered_frame(1));
  send(kEnters, kernel::numbered_frame(2));
  send(kEnters, kernel::numbered_frame(3), "127.0.0.2");
  pull_until_complete();
  ASSERT_EQ(envelopes.size(), 3);
  EXPECT_EQ(envelopes[1], envelopes[0]);
  EXPECT_NE(envelopes[2], envelopes[0]);
}

// A pull takes turns on another thread, and may use up the one wake-up that the kernel gives.
TEST_F(WatchedPumpTest, ItsNextTurnIsDueWhileTheRingIsHalfRead) {
  start();
  for (size_t number = 0; number <= kernel::Reader::kBatch; ++number)
    send(kEnters, kernel::numbered_frame(number));
  EXPECT_FALSE(pump->turn().drained);
  EXPECT_LE(pump->next_deadline(), io::monotonic_now());
  const Nanos half_read = io::monotonic_now();
  while (!pump->turn().drained) {
  }
  // What is left is the look that an idle watcher takes now and then.
  EXPECT_GT(pump->next_deadline(), half_read + 50 * kMillisecond);
}

TEST_F(WatchedPumpTest, ItsSocketTakesNothingForSuchAChain) {
  start();
  send(kInline, kernel::numbered_frame(1));
  for (const Nanos limit = io::monotonic_now() + 60 * kSecond; pump->tap_stats().unknown_vni == 0;
       pump->turn())
    ASSERT_LT(io::monotonic_now(), limit);
  pull_until_complete();
  EXPECT_THAT(logged, testing::ElementsAre(0, 0));
}

TEST_F(WatchedPumpTest, PullsReadItsSocketsFromItsFirstInlineChainOn) {
  start();
  pull_until_complete();
  pb::Chain forwarded = chain;
  forwarded.set_id(2);
  forwarded.set_vni(kVni + 1);
  forwarded.mutable_functions(0)->set_address("function");
  forwarded.mutable_functions(0)->mutable_witness()->clear_points();
  forwarded.mutable_functions(0)->mutable_witness()->clear_return_points();
  pump->set_endpoint("function", own->local());
  ASSERT_TRUE(pump->set_chain(forwarded));
  io::UdpSender sender(*own);
  sender.add(*io::Endpoint::resolve("127.0.0.1:5003"), kernel::in_vxlan(kernel::numbered_frame(1), kVni + 1));
  sender.flush();
  for (const Nanos limit = io::monotonic_now() + 20 * kSecond; pump->tap_stats().packets == 0;) {
    ASSERT_LT(io::monotonic_now(), limit);
    ASSERT_TRUE(pump->pull({.sequence = sequence++}));
  }
  EXPECT_EQ(pump->stats().sent, 1);
}

TEST_F(WatchedPumpTest, APlainPointAnywhereOnTheChainLeavesChatterOut) {
  chain.mutable_exit()->add_points("eth0:rx");
  start();
  for (const uint8_t ttl : {1, 2}) {
    const Packet report(8);
    send(kLeaves, lab::build_frame({.connection = lab::make_connection(2, "192.0.2.1", 0, "224.0.0.22", 0),
                                    .payload = report,
                                    .ttl = ttl}));
  }
  send(kLeaves, kernel::numbered_frame(1));
  pull_until_complete();
  EXPECT_THAT(logged, testing::ElementsAre(0, 1));
}

}  // namespace
}  // namespace cw::node::watched_pump_test
