#include "net/names.h"

#include <gtest/gtest.h>

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <future>

namespace cw::io {
namespace {

namespace asio = boost::asio;

// "hangs" is not answered before the test's end. Any other name has the address in `last_byte`, if that is
// not 0.
class NamesTest : public testing::Test {
 protected:
  struct Server {
    std::atomic<int> hanging = 0;
    std::atomic<uint8_t> last_byte = 1;
  };

  NamesTest() {
    asio::add_service(
        context_, new Names(context_,
                            [server = server_,
                             end = end_.get_future().share()](const std::string& host) -> Names::Addresses {
                              if (host == "hangs") {
                                ++server->hanging;
                                end.wait();
                              }
                              const uint8_t last = server->last_byte;
                              if (last == 0) return fail(Code::kUnavailable, "no answer");
                              return std::vector<asio::ip::address>{asio::ip::address_v4({127, 0, 0, last})};
                            }));
  }

  Names& names() { return asio::use_service<Names>(context_); }

  std::string find(const std::string& host, Nanos max_age = kForever) {
    std::string found;
    names().find(host, max_age, [&](const Names::Addresses& addresses) {
      found = addresses ? addresses->front().to_string() : addresses.error().message;
    });
    while (found.empty()) context_.run_one();
    return found;
  }

  const std::shared_ptr<Server> server_ = std::make_shared<Server>();
  std::promise<void> end_;
  asio::io_context context_;
  const asio::executor_work_guard<asio::io_context::executor_type> guard_{context_.get_executor()};
};

TEST_F(NamesTest, OneThatHangsHoldsUpNoOtherAndPilesNothingUp) {
  size_t given_up = 0;
  for (int retry = 0; retry < 1000; ++retry)
    names().find("hangs", 0, [&](const auto& found) { given_up += !found; });
  EXPECT_EQ(find("sound"), "127.0.0.1");
  EXPECT_EQ(given_up, 1000 - Names::kMostWaiting);
  EXPECT_LE(server_->hanging, 1);
}

TEST_F(NamesTest, TheLastAnswerServesUntilThereIsANewOne) {
  EXPECT_EQ(find("moves"), "127.0.0.1");
  server_->last_byte = 0;
  EXPECT_EQ(find("never-found"), "no answer");
  for (int retry = 0; retry < 100; ++retry) EXPECT_EQ(find("moves"), "127.0.0.1");
  server_->last_byte = 2;
  while (find("moves") == "127.0.0.1") std::this_thread::yield();
  EXPECT_EQ(find("moves"), "127.0.0.2");
}

TEST_F(NamesTest, H704_AnAnswerThatIsTooOldIsNotGiven) {
  EXPECT_EQ(find("moves", 0), "127.0.0.1");
  server_->last_byte = 2;
  EXPECT_EQ(find("moves", 0), "127.0.0.2");
  server_->last_byte = 0;
  EXPECT_EQ(find("moves", 0), "no answer");
}

}  // namespace
}  // namespace cw::io
