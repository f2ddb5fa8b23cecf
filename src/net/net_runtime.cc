#include "net/net_runtime.h"

#include <google/protobuf/util/message_differencer.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include <optional>
#include <unordered_map>

#include "base/alarm.h"
#include "net/certificate.h"
#include "net/listener.h"
#include "net/pending_calls.h"
#include "net/server_shares.h"
#include "net/thread_pool.h"
#include "os/clock.h"
#include "os/machine.h"

namespace cw::io {
namespace {

constexpr size_t kMaxQueuedBytes = 2 * kMaxMessageBytes;  // For one peer.
constexpr size_t kMaxCallsPending = 1 << 16;              // Likewise.
constexpr Nanos kReconnectPause = 50 * kMillisecond;
constexpr Nanos kRefusalLogGap = 10 * kSecond;

Error too_large(size_t size) {
  return fail(Code::kLimit, "a message of {} bytes passes the limit of {}", size, kMaxMessageBytes);
}

Frame answer_frame(Method method, uint32_t call, Result<std::string> answer) {
  if (answer && answer->size() > kMaxMessageBytes) answer = too_large(answer->size());
  if (answer) return {Frame::Type::kAnswer, method, call, std::move(*answer)};
  return {Frame::Type::kError, method, call, static_cast<char>(answer.error().code) + answer.error().message};
}

Result<std::string> outcome_of(Frame frame) {
  if (frame.type == Frame::Type::kAnswer) return std::move(frame.body);
  if (frame.body.empty()) return fail(Code::kInvalid, "malformed error frame");
  return Error{static_cast<Code>(frame.body[0]), frame.body.substr(1)};
}

bool same(const Result<pb::Identity>& a, const Result<pb::Identity>& b) {
  return a && b ? google::protobuf::util::MessageDifferencer::Equals(*a, *b) : !a && !b;
}

class TlsRuntime final : public NetRuntime, Link::Owner {
 public:
  TlsRuntime(EventLoop& loop, Options options, TlsContext tls)
      : loop_(loop),
        options_(std::move(options)),
        tls_(std::move(tls)),
        identity_(identity_in(tls_.certificate())) {
    editions_ = options_.editions;
    if (options_.handshake_threads > 0)
      greeters_ = std::make_unique<ThreadPool>(loop, options_.handshake_threads);
  }

  ~TlsRuntime() override {
    finish_offloaded();
    if (greeters_) greeters_->finish();
    for (const auto& [key, link] : links_) link->close();
  }

  Status start() {
    if (!options_.listen.empty()) {
      Status listening = listener_.listen(options_.listen, std::bind_front(&TlsRuntime::accept, this));
      if (!listening) return listening;
    }
    return {};
  }

  Nanos now() const override { return monotonic_now(); }
  Nanos wall() const override { return wall_now(); }
  uint64_t machine() const override { return name_of_machine(); }
  uint16_t port() const override { return listener_.port(); }
  const Traffic& traffic() const override { return traffic_; }
  void after(Nanos delay, Task task) override { loop_.after(delay, std::move(task)); }
  void serve(Method method, Handler handler) override { handlers_[method] = std::move(handler); }

  const pb::Identity& identity() const override { return identity_; }
  void set_gate(Gate& gate) override { gate_ = &gate; }

  // Later, since this may run within a link's own delivery of an answer.
  void review_peers() override {
    loop_.post([this] {
      for (const auto& link : all_links()) {
        if (!link->open() || same(link->standing, standing_of(*link))) continue;
        link->lose("what its certificate counts for has changed");
      }
    });
  }

  // Later, as above.
  void enter_own_edition() override {
    Runtime::enter_own_edition();
    loop_.post([this] {
      for (const auto& link : all_links()) {
        if (link->open()) keep_if_of_edition(*link);
      }
    });
  }

  void withdraw(Method last) override {
    has_withdrawn_ = true;
    listener_.close();
    finish_offloaded();
    Handler kept = std::move(handlers_[last]);
    handlers_ = {};
    handlers_[last] = std::move(kept);
    for (const auto& link : all_links()) {
      if (!link->address().empty()) link->lose("this node is being reloaded");
    }
  }

  Status reload_credentials() override {
    auto tls = TlsContext::between_nodes(options_.credentials);
    if (!tls) return tls.error();
    tls_ = std::move(*tls);
    identity_ = identity_in(tls_.certificate());
    callees_.clear();
    return {};
  }

  uint64_t random() override {
    if (random_left_ == 0) {
      randombytes_buf(random_.data(), sizeof random_);
      random_left_ = random_.size();
    }
    return random_[--random_left_];
  }

  void call(const std::string& address, Method method, std::string request, Nanos timeout,
            Reply reply) override {
    if (has_withdrawn_) return;
    const Result<Link*> link =
        request.size() > kMaxMessageBytes ? too_large(request.size()) : link_to(address, method);
    if (!link) return loop_.post([reply = std::move(reply), error = link.error()] { reply(error); });
    const uint32_t number = calls_.add(**link, timeout, std::move(reply));
    (*link)->send_frame({Frame::Type::kRequest, method, number, std::move(request)});
  }

  void tell(const std::string& address, Method method, std::string request) override {
    if (has_withdrawn_) return;
    const Result<Link*> link =
        request.size() > kMaxMessageBytes ? too_large(request.size()) : link_to(address, method);
    if (link) (*link)->send_frame({Frame::Type::kRequest, method, Frame::kNoCall, std::move(request)});
  }

  void hang_up(const std::string& address) override {
    // Later, since this may run within the link's own delivery of an answer.
    loop_.post([this, address] {
      const auto known = callees_.find(address);
      if (known != callees_.end() && known->second->calls_pending == 0) known->second->lose("hung up");
    });
  }

  void offload(Task work, Task done) override {
    if (has_withdrawn_) return;
    if (!worker_) worker_.emplace(loop_, 1);
    worker_->run(std::move(work), std::move(done));
  }

  void finish_offloaded() override {
    if (worker_) worker_->finish();
  }

 private:
  Link& add_link(TlsSession session, const std::string& address) {
    auto link = std::make_shared<Link>(loop_.context(), std::move(session), address,
                                       static_cast<Link::Owner&>(*this), traffic_);
    links_.emplace(link.get(), link);
    traffic_.connections = links_.size();
    check_.ring_within(std::min(options_.connect_limit, options_.silence_limit) / 4);
    return *link;
  }

  void accept(Channel::Socket socket) {
    if (links_.size() - callees_.size() >= options_.max_connections) return refuse("too many connections");
    add_link(tls_.accept(editions_), {}).adopt(std::move(socket), greeters_.get());
  }

  void refuse(std::string_view why) {
    ++traffic_.refused;
    if (now() - refusal_logged_at_ < kRefusalLogGap) return;
    refusal_logged_at_ = now();
    spdlog::warn("refused a connection: {}", why);
  }

  Result<Link*> link_to(const std::string& address, Method method) {
    const auto known = callees_.find(address);
    if (known == callees_.end()) return dial(address);
    Link* link = known->second;
    if (link->queued() > kMaxQueuedBytes || link->calls_pending >= kMaxCallsPending) {
      return fail(Code::kUnavailable, "too much is waiting for {}", address);
    }
    const Status allowed = link->open() ? check_callee(*link, method) : Status();
    if (!allowed) return fail(Code::kUnavailable, "cannot call {}: {}", address, allowed.error().message);
    return link;
  }

  Result<pb::Identity> standing_of(const Link& link) const {
    return gate_ == nullptr ? link.certified() : gate_->standing(link.certified());
  }

  Status check_callee(const Link& link, Method method) const {
    if (!link.standing) return link.standing.error();
    return gate_ == nullptr ? Status() : gate_->check_callee(*link.standing, link.address(), method);
  }

  // Two nodes that speak the later edition have agreed on it already, so only the earlier release loses
  // links.
  bool keep_if_of_edition(Link& link) {
    if (link.has_agreed_on(editions_.own) || link.has_agreed_on(editions_.cluster)) return true;
    link.lose("it does not speak the cluster's edition");
    return false;
  }

  // A caller without standing keeps its connection, so that each of its calls can be told why.
  void on_open(Link& link, const std::vector<Method>& waiting) override {
    if (editions_.cluster != options_.editions.cluster && !keep_if_of_edition(link)) return;
    link.standing = standing_of(link);
    if (Link* oldest = shares_.add(link)) oldest->lose("its server has too many connections");
    if (link.address().empty() && !link.standing)
      refuse(fmt::format("{}: {}", link.peer().address().to_string(), link.standing.error().message));
    for (const Method method : waiting) {
      if (const Status allowed = check_callee(link, method); !allowed)
        return link.lose(allowed.error().message);
    }
  }

  Result<Link*> dial(const std::string& address) {
    const auto peer = parse_host_port(address);
    if (!peer) return peer.error();
    Link& link = add_link(tls_.connect(editions_), address);
    callees_.emplace(address, &link);
    const auto failed = failed_at_.extract(address);
    after(failed ? failed.mapped() + kReconnectPause - now() : 0,
          [link = link.shared_from_this(), peer = *peer] { link->connect(peer); });
    return &link;
  }

  void on_frame(Link& link, Frame frame) override {
    if (frame.type != Frame::Type::kRequest) {
      const uint32_t number = frame.call;
      return calls_.finish(link, number, outcome_of(std::move(frame)));
    }
    if (!is_within_share(link)) return;
    Reply reply = [weak = link.weak_from_this(), method = frame.method,
                   number = frame.call](Result<std::string> answer) {
      if (number == Frame::kNoCall) return;
      const auto caller = std::static_pointer_cast<Link>(weak.lock());
      if (caller) caller->send_frame(answer_frame(method, number, std::move(answer)));
    };
    if (!link.standing) return reply(link.standing.error());
    const Handler& handler = handlers_[frame.method];
    if (!handler) return reply(fail(Code::kUnavailable, "this node does not serve method {}", frame.method));
    if (gate_ == nullptr) return handler(std::move(frame.body), std::move(reply));
    gate_->pass(*link.standing, frame.method, std::move(frame.body), std::move(reply), handler);
  }

  void on_received(Link& link) override { is_within_share(link); }

  // Loses the link if not.
  bool is_within_share(Link& link) {
    if (!shares_.holds_too_much(link)) return true;
    link.lose("its server does not read its answers, or finish its messages");
    return false;
  }

  void on_lost(Link& link, const std::string& why) override {
    shares_.remove(link);
    links_.erase(&link);
    traffic_.connections = links_.size();
    if (link.address().empty()) {
      if (why.starts_with("TLS")) refuse(fmt::format("{}: {}", link.peer().address().to_string(), why));
      return;
    }
    const auto callee = callees_.find(link.address());
    if (callee != callees_.end() && callee->second == &link) callees_.erase(callee);
    failed_at_[link.address()] = now();
    calls_.fail_all(link, fail(Code::kUnavailable, "cannot reach {}: {}", link.address(), why));
  }

  std::vector<std::shared_ptr<Link>> all_links() const {
    std::vector<std::shared_ptr<Link>> links;
    links.reserve(links_.size());
    for (const auto& [key, link] : links_) links.push_back(link);
    return links;
  }

  void check_links() {
    const Nanos time = now();
    std::erase_if(failed_at_, [&](const auto& entry) { return time - entry.second > kReconnectPause; });
    const std::vector<std::shared_ptr<Link>> links = all_links();
    for (const auto& link : links) link->check(time, options_);
    const bool connecting = !std::ranges::all_of(links, &Link::open);
    check_.ring_within(
        (connecting ? std::min(options_.connect_limit, options_.silence_limit) : options_.silence_limit) / 4);
  }

  EventLoop& loop_;
  const Options options_;
  TlsContext tls_;
  pb::Identity identity_;
  Gate* gate_ = nullptr;
  bool has_withdrawn_ = false;
  Listener listener_{loop_.context()};
  PendingCalls calls_{loop_.context()};
  std::array<Handler, 256> handlers_;
  std::unordered_map<Link*, std::shared_ptr<Link>> links_;
  std::unordered_map<std::string, Link*> callees_;
  std::unordered_map<std::string, Nanos> failed_at_;
  ServerShares shares_;
  Traffic traffic_;
  Alarm check_{*this, [this] { check_links(); }};
  Nanos refusal_logged_at_ = kLongAgo;
  std::array<uint64_t, 64> random_{};
  size_t random_left_ = 0;
  std::optional<ThreadPool> worker_;
  std::unique_ptr<ThreadPool> greeters_;
};

}  // namespace

Result<std::unique_ptr<NetRuntime>> NetRuntime::open(EventLoop& loop, const Options& options) {
  auto tls = TlsContext::between_nodes(options.credentials);
  if (!tls) return tls.error();
  auto runtime = std::make_unique<TlsRuntime>(loop, options, std::move(*tls));
  if (Status started = runtime->start(); !started) return started.error();
  return {std::move(runtime)};
}

}  // namespace cw::io
