#include "lab/bench/replica_bench.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "base/wire.h"
#include "cli/commands.h"
#include "lab/traffic/random.h"
#include "net/authority.h"
#include "net/net_runtime.h"
#include "os/files.h"
#include "os/temp_folder.h"
#include "raft/group_client.h"
#include "raft/host.h"
#include "store/rocks_store.h"

namespace cw::lab {
namespace {

constexpr Method kWrite = 38;
constexpr Method kCount = 39;
constexpr raft::GroupId kGroup = 1;
constexpr uint64_t kChains = 64;

struct Settings {
  int replicas = 5;
  int seconds = 10;
  size_t command_bytes = 32'768;
  int writers = 64;
  double megabytes_per_s = 0;
};

// Saves each command under one of several chains, as the ledger does. A command begins with its number.
class Shelf final : public raft::StateMachine {
 public:
  explicit Shelf(const raft::View& state) : state_(state) {}

  Result<std::string> apply(std::string_view command, raft::Batch& changes) override {
    const uint64_t number = Reader(command).fixed(8);
    std::string key;
    raft::append_ordered(key, number % kChains);
    raft::append_ordered(key, number);
    changes.put(key, std::string(command));
    return std::string();
  }
  void reload() override {}

  Result<std::string> count() const {
    uint64_t rows = 0;
    const Status scanned = state_.scan("", "", [&](auto, auto) { return ++rows > 0; });
    return scanned ? Result<std::string>(std::to_string(rows)) : scanned.error();
  }

 private:
  const raft::View& state_;
};

struct Server {
  ~Server() {
    loop.stop();
    if (thread.joinable()) thread.join();
    if (runtime) runtime->finish_offloaded();
  }

  Status open(const io::Credentials& credentials, const std::filesystem::path& folder) {
    auto opened_runtime = io::NetRuntime::open(loop, {.listen = "127.0.0.1:0", .credentials = credentials});
    if (!opened_runtime) return opened_runtime.error();
    runtime = std::move(*opened_runtime);
    address = fmt::format("127.0.0.1:{}", runtime->port());
    auto opened_store = io::open_rocks_store(folder);
    if (!opened_store) return opened_store.error();
    store = std::move(*opened_store);
    return {};
  }

  Status start(const raft::Addresses& founders) {
    const auto make_shelf = [](raft::GroupId, const raft::View& state) {
      return std::make_unique<Shelf>(state);
    };
    host.emplace(*runtime, *store, raft::HostOptions{.address = address, .make_machine = make_shelf});
    host->serve(kWrite, [this](raft::GroupId group, std::string command, Runtime::Reply reply) {
      host->propose(group, std::move(command), std::move(reply));
    });
    host->serve(kCount, [this](raft::GroupId group, const std::string&, const Runtime::Reply& reply) {
      reply(static_cast<Shelf*>(host->machine(group))->count());
    });
    Status joined = host->join(kGroup, founders);
    thread = std::thread([this] { loop.run(); });
    return joined;
  }

  io::EventLoop loop;
  std::unique_ptr<io::NetRuntime> runtime;
  std::unique_ptr<raft::Store> store;
  std::optional<raft::Host> host;
  raft::Address address;
  std::thread thread;
};

// Writers that each keep one command in flight, no faster than the rate asked for.
class Load {
 public:
  Load(Runtime& runtime, raft::GroupClient& client, const Settings& settings)
      : runtime_(runtime), client_(client), settings_(settings) {
    Random random(1);
    noise_.resize(settings.command_bytes + (1 << 20));
    for (char& byte : noise_) byte = static_cast<char>(random.below(256));
  }

  // Calls `done` when the time is up and every write has been answered.
  void run(Nanos length, Runtime::Task done) {
    delays.clear();
    next_start_ = runtime_.now();
    end_ = next_start_ + length;
    done_ = std::move(done);
    active_ = settings_.writers;
    for (int i = 0; i < settings_.writers; ++i) write_when_due();
  }

  uint64_t sent = 0;
  uint64_t failed = 0;
  std::vector<Nanos> delays;  // Of the last run.

 private:
  void write_when_due() {
    const Nanos start = std::max(next_start_, runtime_.now());
    if (start >= end_) return --active_ == 0 ? runtime_.after(0, done_) : void();
    if (settings_.megabytes_per_s > 0) {
      next_start_ += static_cast<Nanos>(1e3 * double(settings_.command_bytes) / settings_.megabytes_per_s);
    }
    runtime_.after(start - runtime_.now(), [this] { write(); });
  }

  void write() {
    std::string command;
    Writer(command).fixed(sent++, 8);
    command.append(noise_, runtime_.random() % (1 << 20), settings_.command_bytes - command.size());
    client_.call(kGroup, kWrite, std::move(command), [this, start = runtime_.now()](const auto& answer) {
      failed += !answer;
      delays.push_back(runtime_.now() - start);
      write_when_due();
    });
  }

  Runtime& runtime_;
  raft::GroupClient& client_;
  Settings settings_;
  std::string noise_;
  Nanos next_start_ = 0;
  Nanos end_ = 0;
  int active_ = 0;
  Runtime::Task done_;
};

Result<io::Credentials> make_credentials(const std::filesystem::path& folder) {
  const io::Credentials credentials{folder / "authority.pem", folder / "node.pem", folder / "node.pem"};
  const auto authority = io::Authority::create();
  if (!authority) return authority.error();
  const auto pem = authority->issue("127.0.0.1");
  if (!pem) return pem.error();
  Status written = io::write_file(credentials.authority, authority->certificate_pem());
  if (written) written = io::write_file(credentials.certificate, *pem);
  return written ? Result<io::Credentials>(credentials) : written.error();
}

double milliseconds_at(std::vector<Nanos>& delays, double share) {
  std::ranges::sort(delays);
  return double(delays.at(static_cast<size_t>(share * double(delays.size() - 1)))) / kMillisecond;
}

Result<int> measure(const Settings& settings, const io::Credentials& credentials,
                    std::vector<Server>& servers, const raft::Addresses& members) {
  io::EventLoop loop;
  const auto runtime = io::NetRuntime::open(loop, {.credentials = credentials});
  if (!runtime) return runtime.error();
  raft::GroupClient client(**runtime);
  client.set_members(kGroup, members);
  Load load(**runtime, client, settings);
  nlohmann::ordered_json report;
  Result<std::string> saved;
  Nanos start = 0;
  std::clock_t cpu_at_start = 0;

  const auto after_failover = [&] {
    report["failover_ms"] = milliseconds_at(load.delays, 1);
    client.call(kGroup, kCount, "", [&](auto rows) { saved = std::move(rows), loop.stop(); },
                {.timeout = 120 * kSecond});
  };
  const auto after_steady_run = [&] {
    const double seconds = double((*runtime)->now() - start) / kSecond;
    report["megabytes_per_s"] = double(load.delays.size() * settings.command_bytes) / seconds / 1e6;
    report["commands_per_s"] = double(load.delays.size()) / seconds;
    report["cores"] = double(std::clock() - cpu_at_start) / CLOCKS_PER_SEC / seconds;
    report["delay_p50_ms"] = milliseconds_at(load.delays, 0.5);
    report["delay_p99_ms"] = milliseconds_at(load.delays, 0.99);
    report["delay_max_ms"] = milliseconds_at(load.delays, 1);
    load.run(3 * kSecond, after_failover);
    loop.after(kSecond, [&] {
      for (Server& server : servers) {
        if (server.address == client.leader(kGroup)) server.loop.stop();
      }
    });
  };
  load.run(kSecond / 2, [&] {
    start = (*runtime)->now();
    cpu_at_start = std::clock();
    load.run(settings.seconds * kSecond, after_steady_run);
  });
  loop.run();

  if (!saved) return saved.error();
  report["sent"] = load.sent;
  report["failed"] = load.failed;
  report["saved"] = std::stoull(*saved);
  fmt::print("{}\n", report.dump());
  return std::stoull(*saved) >= load.sent - load.failed ? 0 : 1;
}

Result<int> run(const Settings& settings) {
  const io::TempFolder folder;
  const auto credentials = make_credentials(folder.path());
  if (!credentials) return credentials.error();
  std::vector<Server> servers(settings.replicas);
  raft::Addresses members;
  for (Server& server : servers) {
    const Status opened = server.open(*credentials, folder.path() / std::to_string(members.size()));
    if (!opened) return opened.error();
    members.push_back(server.address);
  }
  for (Server& server : servers) {
    if (const Status started = server.start(members); !started) return started.error();
  }
  return measure(settings, *credentials, servers, members);
}

}  // namespace

void add_replica_bench(CLI::App& bench) {
  auto settings = std::make_shared<Settings>();
  CLI::App& command = *bench.add_subcommand("replicas", "Synced writes to one group, and its failover");
  command.add_option("--replicas", settings->replicas)->check(CLI::Range(3, 7));
  command.add_option("--seconds", settings->seconds)->check(CLI::PositiveNumber);
  command.add_option("--command-bytes", settings->command_bytes)->check(CLI::Range(8, 1 << 20));
  command.add_option("--writers", settings->writers, "Commands in flight")->check(CLI::PositiveNumber);
  command
      .add_option("--megabytes-per-s", settings->megabytes_per_s, "The rate to offer; by default no limit")
      ->check(CLI::Range(0.1, 1e4));
  cli::on_run(command, [settings] { return run(*settings); });
}

}  // namespace cw::lab
