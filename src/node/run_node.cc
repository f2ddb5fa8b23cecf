#include "node/run_node.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <atomic>
#include <mutex>

#include "access/identity.h"
#include "gateway/sign_in/fetcher.h"
#include "net/http_server.h"
#include "net/names.h"
#include "net/thread_pool.h"
#include "node/monitor.h"
#include "node/roles/gateway_node.h"
#include "node/roles/ledger_node.h"
#include "node/roles/tap_node.h"
#include "node/roles/verifier_node.h"
#include "os/host.h"
#include "os/privileges.h"
#include "push/courier.h"
#include "setup/cache_file.h"
#include "setup/founding.h"
#include "setup/join.h"
#include "setup/owner.h"
#include "setup/recovery/token_reset.h"
#include "setup/recovery/write_offs.h"
#include "setup/renewal.h"
#include "setup/stored_edition.h"
#include "store/rocks_store.h"

namespace cw::node {
namespace {

constexpr size_t kSignInThreads = 4;
constexpr Nanos kRetryStartAfter = 200 * kMillisecond;
constexpr Nanos kTapSilenceLimit = 10 * kSecond;
// A third of an ordinary thread's weight, so that on a full machine pulls and light chains go first.
constexpr int kSideThreadNiceness = 5;
// More would wait for the thread that hands out their work.
constexpr size_t kMostSideThreads = 8;
constexpr size_t kMostSpillThreads = 4;
constexpr size_t kFewestCoresToSpill = 4;  // With fewer, light chains would lose their lead on heavy ones.

// Moves a result's value into `target`.
template <typename Target, typename Value>
Status keep(Target& target, Result<Value> result) {
  if (!result) return result.error();
  target = std::move(*result);
  return {};
}

// A node that is just starting may miss a signal, so the others pass it on.
struct Ending {
  std::stop_source stop;
  std::atomic<bool> steps_down = false;
};

class RunningNode {
 public:
  explicit RunningNode(const RunOptions& options)
      : options_(options), node_(options.node), data_(options.data) {}

  ~RunningNode() {
    if (runtime_) runtime_->finish_offloaded();
  }

  Status run(Ending& ending, const std::function<void()>& on_start) {
    const std::stop_callback stops(ending.stop.get_token(), [&] {
      ending.steps_down ? loop_.post([this] { step_down(); }) : loop_.stop();
    });
    loop_.on_stop_signal([&] {
      ending.stop.request_stop();
      handover_.joinable() ? void(handover_.request_stop()) : loop_.stop();
    });
    if (node_.is_tap()) {
      loop_.on_reload_signal([&] {
        ending.steps_down = true;
        ending.stop.request_stop();
      });
    }
    Status status = keep(lock_, io::lock_file(data_.lock(node_.name)));
    if (status) status = check_no_later_edition(data_, node_.name, program_editions());
    if (status) status = keep(runtime_, io::NetRuntime::open(loop_, link_options(node_, data_)));
    if (status) status = check_certificate();
    if (status) status = start_service();
    if (status) status = start_monitor();
    if (!status) return status;
    renewer_.emplace(*runtime_, service_->agent(), data_, node_.name);
    spdlog::info("{} {} is running at {}", role_name(node_.role), node_.name, node_.address(node_.port));
    on_start();
    loop_.run();
    return outcome_;
  }

 private:
  io::Credentials credentials() const { return data_.credentials(node_.name); }

  // Gives up all that the node's next process needs, and goes on answering its verifiers.
  void step_down() {
    runtime_->withdraw(tap::kPull);
    monitor_server_->stop_listening();
    handover_ = service_->step_down([this] { loop_.stop(); });
    if (!handover_.joinable()) return loop_.stop();
    lock_.reset();
  }

  // The cluster would refuse it anyway. A tap still runs, since traffic comes first.
  Status check_certificate() const {
    const Status described = check_described(runtime_->identity(), node_.spec());
    if (described) return {};
    const Error error =
        fail(Code::kDenied,
             "{}. Describe the node in the settings and run `chainwitness init` "
             "where the cluster was set up",
             runtime_->identity().nodes().empty() ? "its certificate is of release 0.2.0 or earlier"
                                                  : described.error().message);
    if (!node_.is_tap()) return error;
    spdlog::error("{}", error.message);
    return {};
  }

  Status start_service() {
    if (Status own = claim_state(data_, node_.name); !own) {
      // A tap that cannot tell goes on forwarding what it did.
      if (!node_.is_tap() || own.error().code != Code::kNotFound) return own;
      spdlog::error("{}", own.error().message);
    }
    cache_.emplace(*runtime_, data_.cache(node_.name));
    Membership membership{node_.spec(), options_.control, cache_->load(),
                          std::bind_front(&CacheFile::save, &*cache_)};
    if (membership.control.empty()) {
      if (Status read = keep(membership.control, io::read_words(data_.control())); !read) return read;
    }
    if (node_.is_tap()) {
      return keep(service_, TapNode::open(*runtime_, node_, std::move(membership), options_.linked,
                                          data_.state(node_.name)));
    }
    if (node_.role == Role::kLedger) return start_ledger(std::move(membership));
    if (node_.role == Role::kGateway) return start_gateway(std::move(membership));
    start_verifier(std::move(membership));
    return {};
  }

  // Even one core gets two side threads, so that one tenant's long step holds up no other's.
  void start_verifier(Membership membership) {
    const size_t threads = std::clamp<size_t>(io::usable_cores(), 2, kMostSideThreads);
    side_threads_.emplace(loop_, threads, kSideThreadNiceness);
    verify::SpillThreads::Options spill;
    if (threads >= kFewestCoresToSpill) {
      spill.pool.threads = std::min(threads / 2, kMostSpillThreads);
      spill.pool.run =
          std::bind_front(&io::ThreadPool::run, &spill_threads_.emplace(loop_, spill.pool.threads));
    }
    service_ = std::make_unique<VerifierNode>(
        *runtime_, std::move(membership),
        verify::SideThreads::Pool{threads, std::bind_front(&io::ThreadPool::run, &*side_threads_)},
        node_.memory_mib == 0 ? io::usable_memory() / 2 : size_t{node_.memory_mib} << 20, spill);
  }

  Status start_ledger(Membership membership) {
    const Result<io::Authority> authority = load_signer(data_, node_.name);
    if (!authority) return authority.error();
    serve_renewals(*runtime_, *authority);
    const uint64_t incarnation = runtime_->identity().incarnation();
    if (Status opened = keep(store_, open_store(data_, node_.name, incarnation)); !opened) return opened;
    service_ =
        std::make_unique<LedgerNode>(*runtime_, *store_, std::move(membership), [this](const Error& why) {
          outcome_ = why;
          loop_.stop();
        });
    auto& ledger = static_cast<LedgerNode&>(*service_);
    ledger.watch_disk(data_.store(node_.name), *store_);
    keep_reclaiming(ledger);
    serve_joins(*runtime_, ledger.host(), ledger.client(), *authority, runtime_->identity().life());
    take_write_offs(*runtime_, ledger.host(), data_.write_offs(node_.name));
    take_token_resets(*runtime_, ledger.client(), data_.token_reset(node_.name));
    return {};
  }

  void keep_reclaiming(const LedgerNode& ledger) {
    if (ledger.is_short_of_room()) io::reclaim_room(*store_);
    runtime_->after(10 * kSecond, [this, &ledger] { keep_reclaiming(ledger); });
  }

  Status start_gateway(Membership membership) {
    const auto authority = io::read_file(data_.authority());
    if (!authority) return authority.error();
    membership.authority_hash = control::hash_authority(*authority);
    pulse_.emplace(*runtime_, data_.pulse(node_.name));
    membership.pulse = pulse_->load();
    membership.save_pulse = [this](const std::string& pulse) { pulse_->save(pulse); };
    side_threads_.emplace(loop_, kSignInThreads);
    auto gateway = std::make_unique<GatewayNode>(
        *runtime_, std::move(membership), std::bind_front(&push::Courier::deliver, &courier_.emplace(loop_)),
        verify::SideThreads::Pool{kSignInThreads, std::bind_front(&io::ThreadPool::run, &*side_threads_)},
        std::bind_front(&sign_in::Fetcher::fetch, &fetcher_.emplace(loop_)));
    const http::Router& router = gateway->router();
    service_ = std::move(gateway);
    http::Server::Options options{.listen = node_.listen_address(node_.api_port)};
    if (node_.api_uses_tls()) {
      options.tls =
          node_.api_key.empty() ? credentials() : io::Credentials{{}, node_.api_certificate, node_.api_key};
    }
    return keep(api_server_, http::Server::open(loop_, options, router));
  }

  Status start_monitor() {
    monitor_routes_ = monitor_routes(node_, *runtime_, *service_);
    const http::Server::Options options{
        .listen = node_.listen_address(node_.metrics_port), .max_body_bytes = 0, .max_connections = 64};
    return keep(monitor_server_, http::Server::open(loop_, options, monitor_routes_));
  }

  const RunOptions& options_;
  const NodeSettings& node_;
  const DataFolder& data_;
  Status outcome_;

  // Each is destroyed before those above it, which it uses. The store is first because tasks left in the
  // loop may hold views of it.
  std::jthread handover_;
  std::shared_ptr<void> lock_;
  std::unique_ptr<raft::Store> store_;
  io::EventLoop loop_;
  std::unique_ptr<io::NetRuntime> runtime_;
  std::optional<CacheFile> cache_;
  std::optional<CacheFile> pulse_;
  std::unique_ptr<Service> service_;
  std::optional<io::ThreadPool> side_threads_;
  std::optional<io::ThreadPool> spill_threads_;
  std::optional<push::Courier> courier_;
  std::optional<sign_in::Fetcher> fetcher_;
  std::optional<Renewer> renewer_;
  http::Router monitor_routes_;
  std::unique_ptr<http::Server> api_server_;
  std::unique_ptr<http::Server> monitor_server_;
};

bool has_only_ipv6(const NodeSettings& node) {
  if (io::is_ip_address(node.host)) return false;
  // A tap must forward soon.
  const auto found =
      io::await_addresses(node.host, 0, node.is_tap() ? 300 * kMillisecond : io::kLongestLookUp);
  return found && std::ranges::none_of(*found, &boost::asio::ip::address::is_v4);
}

Status run_node(const RunOptions& options, Ending& ending, const std::function<void()>& on_start = [] {}) {
  std::error_code ignored;
  if (exists(options.data.unfinished(), ignored) ||
      !exists(options.data.identity(options.node.name), ignored)) {
    return fail(Code::kNotFound, "{} is not set up for {}; run `chainwitness init` first",
                options.data.root.string(), options.node.name);
  }
  if (Status dropped = options.node.is_tap() ? Status() : io::drop_tap_privileges(); !dropped) return dropped;
  if (!options.node.is_tap() && exists(options.data.restored(), ignored)) {
    return fail(Code::kUnavailable, "a restore of {} was cut short; run `chainwitness init` to finish it",
                options.data.root.string());
  }
  raise_descriptor_limit();
  RunOptions bound = options;
  if (options.node.listen == "0.0.0.0" && has_only_ipv6(options.node)) bound.node.listen = "::";
  return RunningNode(bound).run(ending, on_start);
}

}  // namespace

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// A tap's only calls are syncs, which are silent for long on purpose. Pings would wake it and the replica.
io::NetRuntime::Options link_options(const NodeSettings& node, const DataFolder& data) {
  io::NetRuntime::Options options{node.listen_address(node.port), data.credentials(node.name)};
  if (node.is_tap()) options.silence_limit = kTapSilenceLimit;
  // Thousands may call a ledger node at once, and Raft must not wait for their handshakes.
  if (node.role == Role::kLedger) options.handshake_threads = 2;
  return options;
}

// Each has a thread, so that a long pull of one tap holds up no other's.
Status run_nodes(std::span<const RunOptions> nodes) {
  Ending ending;
  if (nodes.size() == 1) return run_node(nodes.front(), ending);
  if (!std::ranges::all_of(nodes, &NodeSettings::is_tap, &RunOptions::node))
    return fail(Code::kInvalid, "only taggers, witnesses and exits can share a process");
  std::mutex mutex;
  std::map<std::string, Error> failures;
  const auto keep_trying = [&](const RunOptions& options) {
    while (!ending.stop.stop_requested()) {
      const Status ran = run_node(options, ending, [&] {
        const std::lock_guard lock(mutex);
        failures.erase(options.node.name);
      });
      if (ran) return;
      std::unique_lock lock(mutex);
      if (failures.try_emplace(options.node.name, ran.error()).second)
        spdlog::error("{} cannot start: {}", options.node.name, ran.error().message);
      if (failures.size() == nodes.size()) ending.stop.request_stop();
      lock.unlock();
      std::this_thread::sleep_for(std::chrono::nanoseconds(kRetryStartAfter));
    }
  };
  std::vector<std::jthread> threads;
  for (const RunOptions& options : nodes) threads.emplace_back(keep_trying, std::cref(options));
  threads.clear();
  return failures.size() == nodes.size() ? failures.begin()->second : Status();
}

}  // namespace cw::node
