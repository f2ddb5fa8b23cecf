#include "lab/ledger/follower_crowd.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <mutex>
#include <thread>

namespace cw::lab {
namespace {

namespace asio = boost::asio;

class Crowd final : public FollowerCrowd {
 public:
  ~Crowd() override {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }

  Status connect(uint16_t port, const std::string& token, const std::string& chain) {
    Follower& follower = followers_.emplace_back(Follower{asio::ip::tcp::socket(context_)});
    const std::string request = fmt::format(
        "GET /v1/chains/{}/verdicts?follow=true HTTP/1.1\r\nHost: bench\r\nAuthorization: Bearer {}\r\n\r\n",
        chain, token);
    boost::system::error_code error;
    if (!follower.socket.connect({asio::ip::address_v4::loopback(), port}, error)) {
      asio::write(follower.socket, asio::buffer(request), error);
    }
    if (error) return fail(Code::kIo, "follower {} cannot connect: {}", followers_.size(), error.message());
    read(follower);
    return {};
  }

  void run() {
    thread_ = std::thread([this] { context_.run(); });
  }

  Tally tally() const override {
    const std::scoped_lock lock(mutex_);
    return tally_;
  }

 private:
  struct Follower {
    asio::ip::tcp::socket socket;
    std::string buffer;
    uint64_t next = 0;
  };

  // A chunk holds whole lines, so the lines of the chunked framing can simply be passed over.
  void read(Follower& follower) {
    asio::async_read_until(follower.socket, asio::dynamic_buffer(follower.buffer), '\n',
                           [this, &follower](boost::system::error_code error, size_t size) {
                             const std::scoped_lock lock(mutex_);
                             if (error) return void(++tally_.faults);
                             count(std::string_view(follower.buffer).substr(0, size), follower);
                             follower.buffer.erase(0, size);
                             read(follower);
                           });
  }

  void count(std::string_view line, Follower& follower) {
    const auto has = [&](std::string_view text) { return line.find(text) != std::string_view::npos; };
    if (line.starts_with(R"({"status")")) {
      ++tally_.statuses;
      tally_.behind += has(R"("behind":true)") ? 1 : 0;
    } else if (line.starts_with('{')) {
      ++(has(fmt::format(R"("sequence":{},)", follower.next++)) ? tally_.verdicts : tally_.faults);
    }
  }

  asio::io_context context_;
  std::deque<Follower> followers_;
  std::thread thread_;
  mutable std::mutex mutex_;
  Tally tally_;
};

}  // namespace

Result<std::unique_ptr<FollowerCrowd>> FollowerCrowd::start(uint16_t port, const std::string& token,
                                                            const std::vector<std::string>& chains) {
  auto crowd = std::make_unique<Crowd>();
  for (const std::string& chain : chains) {
    if (const Status connected = crowd->connect(port, token, chain); !connected) return connected.error();
  }
  crowd->run();
  return std::unique_ptr<FollowerCrowd>(std::move(crowd));
}

}  // namespace cw::lab
