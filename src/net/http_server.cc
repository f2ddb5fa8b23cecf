#include "net/http_server.h"

#include "net/http_session.h"
#include "net/listener.h"
#include "os/clock.h"

namespace cw::http {
namespace {

// Past the limit, this many more connections are taken in order to be told so. The rest are just closed.
constexpr size_t kSpareConnections = 256;

// A connection that has no account yet has this long to ask before it counts as idle.
constexpr Nanos kFirstWordsWithin = kSecond;

class ListeningServer final : public Server {
 public:
  ListeningServer(io::EventLoop& loop, const Options& options, const Router& router)
      : loop_(loop), state_(std::make_shared<ServerState>(ServerState{options, router})) {}

  ~ListeningServer() override {
    for (const auto& session : sessions()) session->lose("the server has stopped");
    state_->sessions.clear();
  }

  Status start() {
    if (state_->options.tls) {
      auto tls = io::TlsContext::for_web_server(*state_->options.tls);
      if (!tls) return tls.error();
      tls_.emplace(std::move(*tls));
    }
    return listener_.listen(state_->options.listen, std::bind_front(&ListeningServer::accept, this));
  }

  void stop_listening() override { listener_.close(); }
  uint16_t port() const override { return listener_.port(); }
  size_t connections() const override { return state_->sessions.size(); }

 private:
  std::vector<std::shared_ptr<Session>> sessions() const {
    std::vector<std::shared_ptr<Session>> all;
    all.reserve(connections());
    for (const auto& [key, session] : state_->sessions) all.push_back(session);
    return all;
  }

  // The account with the most idle connections gives up its oldest, so leaking them hurts no other.
  void close_an_idle_one() {
    const Nanos now = io::monotonic_now();
    const Account* most = nullptr;
    for (const auto& [name, account] : state_->accounts) {
      if (account.idle.empty() || (name.empty() && account.idle.front()->idle_for(now) < kFirstWordsWithin))
        continue;
      if (most == nullptr || account.idle.size() > most->idle.size()) most = &account;
    }
    if (most != nullptr)
      std::shared_ptr(state_->sessions.at(most->idle.front()))->lose("its place is needed");
  }

  void accept(io::Channel::Socket socket) {
    if (connections() >= state_->options.max_connections) close_an_idle_one();
    if (connections() >= state_->options.max_connections + kSpareConnections) return;
    auto session = std::make_shared<Session>(loop_, tls_ ? tls_->accept() : nullptr, state_);
    state_->sessions.emplace(session.get(), session);
    session->adopt(std::move(socket));
    check_later();
  }

  void check_later() {
    if (std::exchange(check_due_, true)) return;
    loop_.after(std::min(kSecond, state_->options.io_timeout / 2), [this] {
      check_due_ = false;
      const Nanos now = io::monotonic_now();
      for (const auto& session : sessions()) session->check(now);
      if (connections() > 0) check_later();
    });
  }

  io::EventLoop& loop_;
  const std::shared_ptr<ServerState> state_;
  std::optional<io::TlsContext> tls_;
  io::Listener listener_{loop_.context()};
  bool check_due_ = false;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::open(io::EventLoop& loop, const Options& options,
                                             const Router& router) {
  auto server = std::make_unique<ListeningServer>(loop, options, router);
  if (Status started = server->start(); !started) return started.error();
  return {std::move(server)};
}

}  // namespace cw::http
