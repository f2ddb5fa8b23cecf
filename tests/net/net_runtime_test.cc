#include "net/net_runtime.h"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <deque>

#include "base/rehearsal.h"
#include "base/version.h"
#include "tests/net/network_fixture.h"

namespace cw::io {
namespace {

using testing::HasSubstr;

constexpr Method kEcho = 1;
constexpr Method kHold = 2;
constexpr Method kRefuse = 3;
constexpr Nanos kPatient = 60 * kSecond;

// A process in miniature: a runtime on its own thread.
struct Peer {
  explicit Peer(NetRuntime::Options options) {
    if (options.listen.empty()) options.listen = "127.0.0.1:0";
    runtime = std::move(*NetRuntime::open(loop, options));
    address = fmt::format("127.0.0.1:{}", runtime->port());
    runtime->serve(kEcho,
                   [](std::string request, const Runtime::Reply& reply) { reply(std::move(request)); });
    runtime->serve(kHold,
                   [this](const std::string&, Runtime::Reply reply) { held.push_back(std::move(reply)); });
    runtime->serve(kRefuse, [](const std::string&, const Runtime::Reply& reply) {
      reply(fail(Code::kConflict, "old epoch"));
    });
    thread.emplace(loop);
  }

  std::future<Result<std::string>> start_call(const std::string& to, Method method, std::string request = {},
                                              Nanos timeout = kPatient) {
    auto answer = std::make_shared<std::promise<Result<std::string>>>();
    thread->run([&] {
      runtime->call(to, method, std::move(request), timeout,
                    [answer](Result<std::string> outcome) { answer->set_value(std::move(outcome)); });
    });
    return answer->get_future();
  }

  Result<std::string> call(const std::string& to, Method method, std::string request = {},
                           Nanos timeout = kPatient) {
    return start_call(to, method, std::move(request), timeout).get();
  }

  Traffic traffic() {
    return thread->run([this] { return runtime->traffic(); });
  }

  EventLoop loop;
  std::unique_ptr<NetRuntime> runtime;
  std::string address;
  std::vector<Runtime::Reply> held;
  std::optional<LoopThread> thread;
};

class NetRuntimeTest : public testing::Test {
 protected:
  NetRuntime::Options options(const std::string& node) {
    return {.credentials = cluster_.credentials(node), .silence_limit = kPatient};
  }

  TestCluster cluster_;
  Peer caller_{options("caller")};
  Peer server_{options("server")};
};

TEST_F(NetRuntimeTest, CarriesMessagesOfEverySize) {
  for (const size_t size : {size_t{0}, size_t{1}, size_t{16'374}, size_t{16'384}, kMaxMessageBytes}) {
    std::string request(size, 0);
    for (size_t i = 0; i < size; ++i) request[i] = static_cast<char>(i % 251);
    EXPECT_TRUE(*caller_.call(server_.address, kEcho, request) == request) << size;
  }
}

TEST_F(NetRuntimeTest, DeliversWhatIsToldAndSendsNoAnswer) {
  caller_.thread->run([&] {
    caller_.runtime->tell(server_.address, kEcho, "unanswered");
    caller_.runtime->tell(server_.address, kHold, "");
  });
  EXPECT_TRUE(server_.thread->eventually([&] { return server_.held.size() == 1; }));
  EXPECT_EQ(server_.traffic().local.method_bytes[kEcho], 0);
}

TEST_F(NetRuntimeTest, RefusesAnOversizedMessage) {
  EXPECT_EQ(caller_.call(server_.address, kEcho, std::string(kMaxMessageBytes + 1, 0)).error().code,
            Code::kLimit);
}

TEST_F(NetRuntimeTest, CarriesAnErrorWithItsCode) {
  const Error error = caller_.call(server_.address, kRefuse).error();
  EXPECT_EQ(error.code, Code::kConflict);
  EXPECT_EQ(error.message, "old epoch");
  EXPECT_THAT(caller_.call(server_.address, 99).error().message, HasSubstr("does not serve method 99"));
}

TEST_F(NetRuntimeTest, AHeldCallBlocksNoOtherOnTheOneConnection) {
  auto held = caller_.start_call(server_.address, kHold);
  std::vector<std::future<Result<std::string>>> answers(1000);
  for (size_t i = 0; i < answers.size(); ++i) {
    answers[i] = caller_.start_call(server_.address, kEcho, std::to_string(i));
  }
  for (size_t i = 0; i < answers.size(); ++i) EXPECT_EQ(*answers[i].get(), std::to_string(i));
  server_.thread->run([&] { server_.held[0](std::string("at last")); });
  EXPECT_EQ(*held.get(), "at last");
  EXPECT_EQ(server_.traffic().connections, 1);
}

TEST_F(NetRuntimeTest, ALateAnswerIsDroppedAfterTheTimeout) {
  EXPECT_EQ(caller_.call(server_.address, kHold, {}, 50 * kMillisecond).error().code, Code::kUnavailable);
  ASSERT_TRUE(server_.thread->eventually([&] { return !server_.held.empty(); }));
  server_.thread->run([&] { server_.held[0](std::string("late")); });
  EXPECT_EQ(*caller_.call(server_.address, kEcho, "next"), "next");
}

TEST_F(NetRuntimeTest, ResolvesNamesAndRejectsBadAddresses) {
  EXPECT_EQ(*caller_.call(fmt::format("localhost:{}", server_.runtime->port()), kEcho, "hi"), "hi");
  EXPECT_EQ(caller_.call("no-port", kEcho).error().code, Code::kInvalid);
}

TEST_F(NetRuntimeTest, ReconnectsToARestartedPeer) {
  NetRuntime::Options same = options("restarting");
  std::optional<Peer> peer(same);
  same.listen = peer->address;
  auto pending = caller_.start_call(same.listen, kHold);
  ASSERT_TRUE(caller_.call(same.listen, kEcho));
  peer.reset();
  EXPECT_THAT(pending.get().error().message, HasSubstr("cannot reach"));
  EXPECT_THAT(caller_.call(same.listen, kEcho).error().message, HasSubstr("refused"));
  peer.emplace(same);
  EXPECT_TRUE(caller_.call(same.listen, kEcho));
}

TEST_F(NetRuntimeTest, RefusesACallerFromAnotherCluster) {
  const TestCluster other;
  Credentials stranger = other.credentials("stranger");
  stranger.authority =
      cluster_.credentials("unused").authority;  // It trusts the server, but not the reverse.
  EXPECT_FALSE(Peer({.credentials = stranger}).call(server_.address, kHold));
  EXPECT_TRUE(server_.thread->eventually([&] { return server_.runtime->traffic().refused == 1; }));
  EXPECT_TRUE(server_.thread->run([&] { return server_.held.empty(); }));
}

TEST_F(NetRuntimeTest, RefusesAServerFromAnotherCluster) {
  const TestCluster other;
  const Peer stranger({.credentials = other.credentials("stranger")});
  EXPECT_THAT(caller_.call(stranger.address, kEcho).error().message, HasSubstr("certificate verify failed"));
}

TEST_F(NetRuntimeTest, DropsAPeerThatHasGoneSilent) {
  NetRuntime::Options wary = options("wary");
  wary.silence_limit = kSecond;
  Peer caller(wary);
  ASSERT_TRUE(caller.call(server_.address, kEcho));
  std::promise<void> resume;
  server_.loop.post([paused = resume.get_future().share()] { paused.wait(); });
  EXPECT_THAT(caller.call(server_.address, kEcho).error().message, HasSubstr("stopped answering"));
  resume.set_value();
}

TEST_F(NetRuntimeTest, PingsKeepALongCallAlive) {
  NetRuntime::Options wary = options("wary");
  wary.silence_limit = 2 * kSecond;
  EXPECT_THAT(Peer(wary).call(server_.address, kHold, {}, 4 * kSecond).error().message, HasSubstr("in time"));
}

TEST_F(NetRuntimeTest, ClosesAnIdleConnection) {
  NetRuntime::Options thrifty = options("thrifty");
  thrifty.idle_limit = 100 * kMillisecond;
  thrifty.silence_limit = 2 * kSecond;
  Peer caller(thrifty);
  ASSERT_TRUE(caller.call(server_.address, kEcho));
  EXPECT_TRUE(server_.thread->eventually([&] { return server_.runtime->traffic().connections == 0; }));
  EXPECT_TRUE(caller.call(server_.address, kEcho));
}

TEST_F(NetRuntimeTest, BoundsWhatWaitsForAPausedPeer) {
  ASSERT_TRUE(caller_.call(server_.address, kEcho));
  std::promise<void> resume;
  server_.loop.post([paused = resume.get_future().share()] { paused.wait(); });
  for (int i = 0; i < 4; ++i) caller_.start_call(server_.address, kHold, std::string(kMaxMessageBytes, 0));
  EXPECT_THAT(caller_.call(server_.address, kEcho).error().message, HasSubstr("too much is waiting"));
  resume.set_value();
}

// All these certificates name one server.
TEST_F(NetRuntimeTest, AServerCannotHaveMoreHeldByOpeningMoreConnections) {
  std::deque<Peer> callers;
  std::promise<void> resume;
  const std::shared_future<void> paused = resume.get_future().share();
  for (size_t caller = 1; caller <= 8; ++caller) {
    callers.emplace_back(options("caller")).start_call(server_.address, kHold);
    ASSERT_TRUE(server_.thread->eventually([&] { return server_.held.size() == caller; }));
    callers.back().loop.post([paused] { paused.wait(); });
  }
  ASSERT_TRUE(caller_.call(server_.address, kEcho));
  server_.thread->run([&] {
    for (const Runtime::Reply& reply : server_.held) reply(std::string(kMaxMessageBytes, 0));
  });
  EXPECT_FALSE(caller_.call(server_.address, kEcho, std::string(kMaxMessageBytes, 0)));
  resume.set_value();
}

TEST_F(NetRuntimeTest, AServerKeepsOnlyItsLatestConnections) {
  std::deque<Peer> callers;
  for (int caller = 0; caller < 40; ++caller)
    EXPECT_TRUE(callers.emplace_back(options("caller")).call(server_.address, kEcho));
  EXPECT_EQ(server_.traffic().connections, 32);
}

TEST_F(NetRuntimeTest, H625_ARefusedCertificateClosesNoConnectionOfItsSuccessor) {
  static struct : Gate {
    Result<pb::Identity> standing(const pb::Identity& holder) const override {
      return holder.enrolment() == 1 ? fail(Code::kDenied, "expelled") : Result<pb::Identity>(holder);
    }
    Status check_callee(const pb::Identity&, const std::string&, Method) const override { return {}; }
    void pass(const pb::Identity&, Method, std::string request, Runtime::Reply reply,
              const Runtime::Handler& handler) override {
      handler(std::move(request), std::move(reply));
    }
  } gate;
  server_.thread->run([&] { server_.runtime->set_gate(gate); });
  auto held = caller_.start_call(server_.address, kHold);
  ASSERT_TRUE(server_.thread->eventually([&] { return server_.held.size() == 1; }));
  std::deque<Peer> thieves;
  for (int thief = 0; thief < 40; ++thief) {
    thieves.emplace_back(
        NetRuntime::Options{.credentials = cluster_.credentials("old", 1), .silence_limit = kPatient});
    EXPECT_EQ(thieves.back().call(server_.address, kEcho).error().message, "expelled");
  }
  server_.thread->run([&] { server_.held.front()(std::string()); });
  EXPECT_TRUE(held.get());
}

// 207f277 and 27175e74 both call theirs "chainwitness/2".
TEST_F(NetRuntimeTest, H626_H627_H615_H616_H1117_ANodeOfAnotherReleaseGetsNoConnection) {
  namespace asio = boost::asio;
  const auto connects = [&](uint32_t edition) {
    const Credentials files = cluster_.credentials("other");
    asio::ssl::context tls(asio::ssl::context::tlsv13_client);
    tls.use_certificate_chain_file(files.certificate);
    tls.use_private_key_file(files.key, asio::ssl::context::pem);
    std::string offer = fmt::format("chainwitness/{}", edition);
    offer.insert(offer.begin(), static_cast<char>(offer.size()));
    SSL_CTX_set_alpn_protos(tls.native_handle(), reinterpret_cast<const unsigned char*>(offer.data()),
                            offer.size());
    asio::io_context context;
    asio::ssl::stream<asio::ip::tcp::socket> stream(context, tls);
    stream.next_layer().connect({asio::ip::address_v4::loopback(), server_.runtime->port()});
    boost::system::error_code error;
    return !stream.handshake(asio::ssl::stream_base::client, error);
  };
  EXPECT_TRUE(connects(kEdition));
  EXPECT_TRUE(connects(kPreviousEdition));
  for (const uint32_t other : {2U, kPreviousEdition - 1, kEdition + 1})
    EXPECT_FALSE(connects(other)) << other;
}

TEST_F(NetRuntimeTest, TheNextReleaseTalksToThisOneUntilTheUpgradeIsFinished) {
  const auto of_next_release = [&](const std::string& node) {
    NetRuntime::Options next = options(node);
    next.editions = rehearsal::kNextRelease;
    return next;
  };
  Peer finished(of_next_release("finished"));
  Peer unaware(of_next_release("unaware"));
  for (Peer* peer : {&caller_, &unaware}) {
    EXPECT_TRUE(peer->call(finished.address, kEcho));
    EXPECT_TRUE(finished.call(peer->address, kEcho));
  }
  auto held = unaware.start_call(finished.address, kHold);
  ASSERT_TRUE(unaware.call(finished.address, kEcho));

  finished.thread->run([&] { finished.runtime->enter_own_edition(); });
  finished.thread->run([&] { finished.held.front()(std::string()); });
  EXPECT_TRUE(held.get());
  EXPECT_FALSE(caller_.call(finished.address, kEcho));  // Perhaps on the connection that it had.
  EXPECT_THAT(caller_.call(finished.address, kEcho).error().message, HasSubstr("no edition in common"));
  EXPECT_THAT(finished.call(caller_.address, kEcho).error().message, HasSubstr("no edition in common"));
  EXPECT_TRUE(finished.call(unaware.address, kEcho));
}

TEST_F(NetRuntimeTest, CountsBytesByMethodAndScope) {
  ASSERT_TRUE(caller_.call(server_.address, kEcho, std::string(100, 'x')));
  for (Peer* peer : {&caller_, &server_}) {
    EXPECT_EQ(peer->traffic().local.method_bytes[kEcho], 110);
    EXPECT_GT(peer->traffic().local.wire_bytes, 110);
    EXPECT_EQ(peer->traffic().remote.wire_bytes, 0);
  }
}

TEST_F(NetRuntimeTest, OffloadsInOrderAndFinishesOnTheLoop) {
  const auto loop_thread = caller_.thread->run([] { return std::this_thread::get_id(); });
  std::vector<int> worked;
  std::vector<int> finished;
  for (int i = 0; i < 3; ++i) {
    const auto work = [&, i] { worked.push_back(std::this_thread::get_id() != loop_thread ? i : -1); };
    const auto done = [&, i] { finished.push_back(std::this_thread::get_id() == loop_thread ? i : -1); };
    caller_.thread->run([&] { caller_.runtime->offload(work, done); });
  }
  ASSERT_TRUE(caller_.thread->eventually([&] { return finished.size() == 3; }));
  EXPECT_THAT(worked, testing::ElementsAre(0, 1, 2));
  EXPECT_EQ(finished, worked);
}

TEST_F(NetRuntimeTest, NamesAMissingCertificateAndATakenPort) {
  EventLoop loop;
  NetRuntime::Options wrong = options("wrong");
  wrong.listen = server_.address;
  EXPECT_THAT(NetRuntime::open(loop, wrong).error().message, HasSubstr("Address already in use"));
  wrong.credentials.certificate = "absent.pem";
  EXPECT_THAT(NetRuntime::open(loop, wrong).error().message,
              HasSubstr("absent.pem as a certificate: No such"));
}

TEST_F(NetRuntimeTest, HangsUpOnlyAConnectionThatCarriesNoCall) {
  const auto hang_up = [&] { caller_.thread->run([&] { caller_.runtime->hang_up(server_.address); }); };
  auto answer = caller_.start_call(server_.address, kHold);
  ASSERT_TRUE(server_.thread->eventually([&] { return !server_.held.empty(); }));
  hang_up();
  server_.thread->run([&] { server_.held.front()(std::string("late")); });
  EXPECT_EQ(*answer.get(), "late");
  hang_up();
  EXPECT_TRUE(server_.thread->eventually([&] { return server_.runtime->traffic().connections == 0; }));
  EXPECT_EQ(*caller_.call(server_.address, kEcho, "again"), "again");
}

}  // namespace
}  // namespace cw::io
