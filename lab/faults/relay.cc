#include "lab/faults/relay.h"

#include <algorithm>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <list>
#include <mutex>
#include <thread>

#include "lab/faults/socket_owner.h"

namespace cw::lab {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr auto kLookAgainAfter = std::chrono::milliseconds(10);
constexpr size_t kBufferBytes = 64 << 10;

class TcpRelay final : public Relay {
 public:
  explicit TcpRelay(Options options) : options_(std::move(options)) {
    for (const auto& [node, port] : options_.ports) {
      tcp::acceptor acceptor(io_, {asio::ip::make_address(kFront), port});
      asio::co_spawn(io_, accept(std::move(acceptor), node), asio::detached);
    }
    thread_ = std::jthread([this] { io_.run(); });
  }

  ~TcpRelay() override { io_.stop(); }

  std::shared_ptr<void> cut(Nodes from, Nodes to) override {
    const std::scoped_lock lock(mutex_);
    const auto entry = cuts_.insert(cuts_.end(), {std::move(from), std::move(to)});
    const auto heal = [this, entry](void*) {
      const std::scoped_lock lock(mutex_);
      cuts_.erase(entry);
    };
    return {nullptr, heal};
  }

 private:
  static constexpr size_t kCaller = 0;
  static constexpr size_t kCalled = 1;

  struct Cut {
    Nodes from;
    Nodes to;
  };

  struct Link {
    std::array<tcp::socket, 2> sockets;
    std::array<std::string, 2> nodes;
    bool caller_sought = false;  // That is slow, so it waits for the first cut.
  };

  std::string find_caller(const tcp::socket& socket) const {
    boost::system::error_code closed;
    const ino_t inode =
        tcp_socket_inode(*socket.remote_endpoint(closed).data(), *socket.local_endpoint(closed).data());
    for (const auto& [node, port] : options_.ports) {
      if (inode != 0 && holds_socket(options_.pid(node), inode)) return node;
    }
    return "";
  }

  bool is_cut(Link& link, size_t from) {
    const std::scoped_lock lock(mutex_);
    if (!cuts_.empty() && !std::exchange(link.caller_sought, true))
      link.nodes[kCaller] = find_caller(link.sockets[kCaller]);
    return std::ranges::any_of(cuts_, [&](const Cut& cut) {
      return cut.from.contains(link.nodes[from]) && cut.to.contains(link.nodes[1 - from]);
    });
  }

  asio::awaitable<void> pump(std::shared_ptr<Link> link, size_t from) {
    std::vector<char> buffer(kBufferBytes);
    asio::steady_timer timer(io_);
    for (boost::system::error_code error; !error;) {
      auto noting = asio::redirect_error(asio::use_awaitable, error);
      const size_t size = co_await link->sockets[from].async_read_some(asio::buffer(buffer), noting);
      while (is_cut(*link, from)) {
        timer.expires_after(kLookAgainAfter);
        co_await timer.async_wait(asio::use_awaitable);
      }
      if (!error) co_await asio::async_write(link->sockets[1 - from], asio::buffer(buffer, size), noting);
    }
    link->sockets[1 - from].close();
  }

  // A failure ends the coroutine, and so closes the caller's connection.
  asio::awaitable<void> join(tcp::socket caller, std::string node) {
    const auto link =
        std::make_shared<Link>(Link{{std::move(caller), tcp::socket(io_)}, {"", std::move(node)}});
    const tcp::endpoint back(asio::ip::make_address(kBack), link->sockets[kCaller].local_endpoint().port());
    co_await link->sockets[kCalled].async_connect(back, asio::use_awaitable);
    for (const size_t side : {kCaller, kCalled}) {
      link->sockets[side].set_option(tcp::no_delay(true));
      asio::co_spawn(io_, pump(link, side), asio::detached);
    }
  }

  asio::awaitable<void> accept(tcp::acceptor acceptor, std::string node) {
    for (boost::system::error_code error;;) {
      tcp::socket caller = co_await acceptor.async_accept(asio::redirect_error(asio::use_awaitable, error));
      if (!error) asio::co_spawn(io_, join(std::move(caller), node), asio::detached);
    }
  }

  Options options_;
  std::mutex mutex_;
  std::list<Cut> cuts_;
  asio::io_context io_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Relay>> Relay::open(Options options) {
  try {
    return std::unique_ptr<Relay>(std::make_unique<TcpRelay>(std::move(options)));
  } catch (const boost::system::system_error& error) {
    return fail(Code::kIo, "cannot listen on {}: {}", kFront, error.what());
  }
}

}  // namespace cw::lab
