#include <gmock/gmock.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "net/channel.h"
#include "net/http_client.h"
#include "net/http_server.h"
#include "net/net_runtime.h"
#include "tests/net/network_fixture.h"

namespace cw::http {
namespace {

namespace asio = boost::asio;
using testing::HasSubstr;
using testing::StartsWith;

constexpr Nanos kPatient = 60 * kSecond;

// Writes lines, each once the socket has taken the one before.
void count_down(const std::shared_ptr<Responder>& out, int left, int* written) {
  if (left == 0) return out->end();
  ++*written;
  out->write(fmt::format("{:01000}\n", left), [=] { count_down(out, left - 1, written); });
}

class HttpTest : public testing::Test {
 protected:
  void start(Server::Options options = {}) {
    router_.add("POST", "/echo/{name}", [](Request request, const auto& out) {
      out->respond({.body = fmt::format("{}|{}|{}|{}", request.params["name"], request.query["q"],
                                        request.bearer_token(), request.body)});
    });
    router_.add("GET", "/count/{from}", [this](Request request, const auto& out) {
      out->begin({});
      count_down(out, std::stoi(request.params["from"]), &lines_written_);
    });
    router_.add("GET", "/follow", [this](const Request&, const auto& out) {
      out->begin({.body = "first\n"});
      followers_.push_back(out);
    });
    router_.add("GET", "/for/{account}/{bytes}", [](Request request, const auto& out) {
      if (Status room = out->charge_to(request.params["account"]); !room)
        return out->respond({.status = 429});
      out->respond({.body = std::string(std::stoi(request.params["bytes"]), 'x')});
    });
    router_.add("GET", "/forget", [](const Request&, const auto&) {});
    options.listen = "127.0.0.1:0";
    server_ = std::move(*Server::open(loop_, options, router_));
    url_ = fmt::format("{}://127.0.0.1:{}", options.tls ? "https" : "http", server_->port());
    thread_.emplace(loop_);
  }

  std::unique_ptr<Client> client(const std::filesystem::path& authority = {}) {
    return std::move(*Client::open({{url_}, "secret", authority, kPatient}));
  }

  asio::ip::tcp::socket send_raw(const std::string& bytes) {
    asio::ip::tcp::socket socket(raw_context_);
    socket.connect({asio::ip::address_v4::loopback(), server_->port()});
    asio::write(socket, asio::buffer(bytes));
    return socket;
  }

  std::string exchange_raw(const std::string& bytes) {
    auto socket = send_raw(bytes);
    std::string response;
    boost::system::error_code at_end;
    asio::read(socket, asio::dynamic_buffer(response), at_end);
    return response;
  }

  io::TestCluster cluster_;
  asio::io_context raw_context_;
  io::EventLoop loop_;
  Router router_;
  std::unique_ptr<Server> server_;
  std::vector<std::shared_ptr<Responder>> followers_;
  int lines_written_ = 0;
  std::string url_;
  std::optional<io::LoopThread> thread_;
};

TEST_F(HttpTest, RoutesAndDecodesOnOneConnection) {
  start();
  const auto http = client();
  const std::string odd = "a/b c&=%+\xc3\xa9";
  EXPECT_EQ(http->request("POST", "/echo/" + escape(odd) + "?q=" + escape(odd), "{}")->body,
            odd + "|" + odd + "|secret|{}");
  EXPECT_EQ(http->request("GET", "/echo/x")->status, 405);
  EXPECT_EQ(http->request("GET", "/echo/")->status, 404);
  EXPECT_EQ(http->request("POST", "/echo/%4")->status, 400);
  EXPECT_EQ(http->request("POST", "/echo/x?%ff=1&%ff=2")->status, 400);
  EXPECT_EQ(thread_->run([&] { return server_->connections(); }), 1);
  EXPECT_EQ(http->request("GET", "/forget")->status, 503);
}

TEST_F(HttpTest, SpeaksHttpsToClientsThatTrustIt) {
  const io::Credentials gateway = cluster_.credentials("gateway");
  start({.tls = gateway});
  const std::string large(3 << 20, 'x');
  EXPECT_TRUE(client(gateway.authority)->request("POST", "/echo/n", large)->body == "n||secret|" + large);
  const io::TestCluster other;
  EXPECT_THAT(client(other.credentials("other").authority)->request("GET", "/").error().message,
              HasSubstr("certificate"));
}

TEST_F(HttpTest, ANodeRefusesAClientWithoutACertificate) {
  const io::Credentials node = cluster_.credentials("node");
  io::EventLoop loop;
  const auto runtime = std::move(*io::NetRuntime::open(loop, {"127.0.0.1:0", node}));
  url_ = fmt::format("https://127.0.0.1:{}", runtime->port());
  const io::LoopThread thread(loop);
  EXPECT_THAT(client(node.authority)->request("GET", "/").error().message, HasSubstr("certificate required"));
}

TEST_F(HttpTest, StreamsLinesInOrder) {
  start();
  int expected = 5000;
  const auto http = client();
  ASSERT_TRUE(http->stream("/count/5000", kPatient, [&](std::string_view line) {
    return std::stoi(std::string(line)) == expected--;
  }));
  EXPECT_EQ(expected, 0);
  EXPECT_EQ(http->stream("/absent", kPatient, [](std::string_view) { return true; })->status, 404);
}

TEST_F(HttpTest, AReaderThatStopsHoldsTheWriterBackAndIsCutOff) {
  start({.io_timeout = kSecond});
  const auto stalled = send_raw("GET /count/1000000 HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(thread_->eventually([&] { return lines_written_ > 0 && server_->connections() == 0; }));
  EXPECT_LT(lines_written_, 100'000);
}

TEST_F(HttpTest, AStreamIsCutOffWhenTooMuchPilesUp) {
  start({.max_queued_bytes = 1000});
  const auto follower = send_raw("GET /follow HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(thread_->eventually([&] { return followers_.size() == 1; }));
  thread_->run([&] {
    for (int i = 0; i < 3; ++i) followers_[0]->write(std::string(1000, 'x'), {});
    EXPECT_TRUE(followers_[0]->closed());
  });
}

TEST_F(HttpTest, ASilentStreamFailsTheClientAndTheServerSeesItGo) {
  start();
  const auto ended = client()->stream("/follow", kSecond, [](std::string_view) { return true; });
  EXPECT_THAT(ended.error().message, HasSubstr("nothing came"));
  EXPECT_TRUE(thread_->eventually([&] { return !followers_.empty() && followers_[0]->closed(); }));
}

TEST_F(HttpTest, StatesItsLimits) {
  start({.max_header_bytes = 1000, .max_body_bytes = 1000, .max_held_bytes = 500});
  EXPECT_THAT(client()->request("POST", "/echo/x", std::string(4 << 20, 'x'))->body, HasSubstr("1000 bytes"));
  EXPECT_EQ(client()->request("POST", "/echo/x", std::string(600, 'x'))->status, 503);
  EXPECT_EQ(client()->request("GET", "/" + std::string(2000, 'x'))->status, 431);
  EXPECT_THAT(exchange_raw("\x16\x03\x01 nonsense\r\n\r\n"), StartsWith("HTTP/1.1 400"));
}

TEST_F(HttpTest, AnswersAFieldThatFillsTheHeaders) {
  start({});
  const size_t limit = Server::Options().max_header_bytes;
  for (size_t size = limit - 8; size <= limit; ++size) {
    for (const std::string& field : {"a:" + std::string(size, 'x'), std::string(size, 'x') + ":"})
      EXPECT_THAT(exchange_raw("GET /none HTTP/1.0\r\n" + field + "\r\n\r\n"), StartsWith("HTTP/1.1 4"));
  }
}

TEST_F(HttpTest, RefusesALongTrailerAndGoesOn) {
  start({});
  const std::string head = "POST /echo/x HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nX: ";
  EXPECT_THAT(exchange_raw(head + std::string(66'000, 'a') + "\r\n\r\n"), StartsWith("HTTP/1.1 431"));
  EXPECT_EQ(client()->request("POST", "/echo/x")->status, 200);
}

TEST_F(HttpTest, UnfinishedBodiesCostOnlyTheirOwnAccount) {
  router_.name_accounts([](std::string_view token) { return std::string(token); });
  start({.max_held_bytes = 1000});
  std::vector<decltype(send_raw(""))> unfinished;
  unfinished.reserve(10);
  for (int i = 0; i < 10; ++i) {
    unfinished.push_back(
        send_raw("POST /echo/x HTTP/1.1\r\nAuthorization: Bearer greedy\r\nContent-Length: 101\r\n\r\n" +
                 std::string(100, 'x')));
  }
  for (int i = 0; i < 10; ++i)
    EXPECT_EQ(client()->request("POST", "/echo/x", std::string(400, 'x'))->status, 200);
}

TEST_F(HttpTest, RefusesConnectionsPastTheLimit) {
  start({.max_connections = 1});
  const auto busy = send_raw("GET /follow HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(thread_->eventually([&] { return followers_.size() == 1; }));
  EXPECT_THAT(client()->request("POST", "/echo/x")->body, HasSubstr("limit of 1 connections"));
  EXPECT_FALSE(thread_->run([&] { return followers_[0]->closed(); }));
}

TEST_F(HttpTest, IdleConnectionsMakeWayForOthers) {
  start({.max_connections = 4});
  std::vector<std::unique_ptr<Client>> leaked;
  for (const char* account : {"b", "a", "a", "a", "a", "a", "a", "b"}) {
    leaked.push_back(client());
    EXPECT_EQ(leaked.back()->request("GET", fmt::format("/for/{}/1", account))->status, 200);
  }
  EXPECT_EQ(thread_->run([&] { return server_->connections(); }), 4);
}

TEST_F(HttpTest, UnreadAnswersHoldBackOnlyTheirOwnAccountsLargeOnes) {
  start({.max_account_bytes = 1 << 20});
  auto unread = send_raw("GET /for/a/60000000 HTTP/1.1\r\n\r\n");
  unread.wait(asio::socket_base::wait_read);
  EXPECT_EQ(client()->request("GET", "/for/a/100000")->status, 429);
  EXPECT_EQ(client()->request("GET", "/for/a/100")->status, 200);
  EXPECT_EQ(client()->request("GET", "/for/b/100000")->status, 200);
  unread.close();
  ASSERT_TRUE(thread_->eventually([&] { return server_->connections() == 0; }));
  EXPECT_EQ(client()->request("GET", "/for/a/100000")->status, 200);
}

TEST_F(HttpTest, AnAccountHasOnlySoManyRequestsOpen) {
  start({.max_account_requests = 1});
  auto unread = send_raw("GET /for/a/60000000 HTTP/1.1\r\n\r\n");
  unread.wait(asio::socket_base::wait_read);
  EXPECT_EQ(client()->request("GET", "/for/a/1")->status, 429);
  EXPECT_EQ(client()->request("GET", "/for/b/1")->status, 200);
}

TEST_F(HttpTest, DropsAClientThatNeverFinishesItsRequest) {
  start({.io_timeout = 100 * kMillisecond});
  EXPECT_EQ(exchange_raw("GET /follow HTT"), "");
}

TEST_F(HttpTest, AnswersPipelinedRequestsInOrder) {
  start();
  EXPECT_THAT(
      exchange_raw("POST /echo/one HTTP/1.1\r\n\r\nPOST /echo/two HTTP/1.1\r\nConnection: close\r\n\r\n"),
      testing::ContainsRegex("one\\|\\|\\|.*two\\|\\|\\|"));
}

TEST_F(HttpTest, TheClientSkipsAServerThatIsDown) {
  start();
  io::EventLoop loop;
  auto gone = std::move(*Server::open(loop, {.listen = "127.0.0.1:0"}, router_));
  const std::string dead = fmt::format("http://127.0.0.1:{}", gone->port());
  gone.reset();
  EXPECT_EQ((*Client::open({{dead, url_}}))->request("POST", "/echo/x")->status, 200);
  EXPECT_THAT((*Client::open({{dead}}))->request("GET", "/").error().message,
              HasSubstr("cannot reach " + dead));
}

TEST(HttpClient, H1123_GivesTheCauseOfADisapprovalWhole) {
  const Error cause{Code::kUnavailable, "http://127.0.0.1:1: this gateway cannot reach any ledger node"};
  const auto client =
      Client::open({.urls = {"http://127.0.0.1:1"}, .approve = [&](const auto&) -> Status { return cause; }});
  EXPECT_EQ((*client)->request("GET", "/").error().message, cause.message);
}

TEST(HttpClient, ChecksItsOptionsBeforeItConnects) {
  EXPECT_THAT(Client::open({{"http://gateway.example"}, "secret"}).error().message,
              HasSubstr("in the clear"));
  EXPECT_THAT(Client::open({{"gateway:7602"}}).error().message, HasSubstr("https://host:port"));
  EXPECT_FALSE(Client::open({{"http://127.0.0.1"}, "two\r\nlines"}));
}

}  // namespace
}  // namespace cw::http
