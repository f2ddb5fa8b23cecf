#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <deque>

#include "gateway/sign_in/fetcher.h"
#include "gateway/sign_in/waiting_room.h"
#include "tests/net/reply.h"

namespace cw::node::sign_in {
namespace {

class SignIns : public testing::Test {
 protected:
  std::shared_ptr<http::Reply> enter(const std::string& origin) {
    const auto reply = std::make_shared<http::Reply>();
    room_.enter(origin, reply, [this, origin](const auto& leave) { served_.emplace_back(origin, leave); });
    return reply;
  }

  WaitingRoom room_;
  std::deque<std::pair<std::string, std::function<void()>>> served_;
};

TEST_F(SignIns, H1108_AUserGetsTheNextPlaceHoweverManyAStrangerAsksFor) {
  std::vector<std::shared_ptr<http::Reply>> strangers(WaitingRoom::kPlaces + WaitingRoom::kMostWaiting);
  for (auto& stranger : strangers) stranger = enter("stranger");
  EXPECT_EQ(served_.size(), WaitingRoom::kPlaces);
  EXPECT_FALSE(enter("user")->closed());
  EXPECT_EQ(strangers.back()->response.value_or(http::Response()).status, 429);
  EXPECT_TRUE(enter("stranger")->closed());
  served_.front().second();
  EXPECT_EQ(served_.size(), WaitingRoom::kPlaces + 1);
  EXPECT_EQ(served_.back().first, "user");
}

TEST_F(SignIns, AClientThatHasGoneTakesNoPlace) {
  for (size_t i = 0; i <= WaitingRoom::kPlaces; ++i) enter("stranger");
  enter("gone")->hung_up = true;
  served_.front().second();
  EXPECT_EQ(served_.size(), WaitingRoom::kPlaces + 1);
  EXPECT_EQ(served_.back().first, "stranger");
}

TEST(Fetcher, H1109_ACallWaitsForNoneThatHang) {
  using boost::asio::ip::tcp;
  io::EventLoop loop;
  const tcp::endpoint any_port(boost::asio::ip::address_v4::loopback(), 0);
  const tcp::acceptor silent(loop.context(), any_port);
  const tcp::socket refusing(loop.context(), any_port);
  Fetcher fetcher(loop);
  std::vector<uint16_t> ended;
  const auto call = [&](uint16_t port) {
    fetcher.fetch({*push::Allowance::parse({"127.0.0.0/8"}), {"127.0.0.1", port}, "/"},
                  [&, port](const auto&) {
                    ended.push_back(port);
                    loop.stop();
                  });
  };
  for (int i = 0; i < 64; ++i) call(silent.local_endpoint().port());
  call(refusing.local_endpoint().port());
  loop.run();
  EXPECT_EQ(ended.at(0), refusing.local_endpoint().port());
}

}  // namespace
}  // namespace cw::node::sign_in
