#include "lab/bench/reads_bench.h"

#include <sys/resource.h>

#include "base/text.h"
#include "base/verdict_text.h"
#include "cli/commands.h"
#include "gateway/tenant/api.h"
#include "gateway/tenant/limits.h"
#include "lab/check/histogram.h"
#include "lab/ledger/directory.h"
#include "lab/ledger/follower_crowd.h"
#include "lab/ledger/rig.h"
#include "net/http_client.h"
#include "net/http_server.h"
#include "os/clock.h"

namespace cw::lab {
namespace {

using nlohmann::json;

constexpr Nanos kRound = 500 * kMillisecond;
constexpr uint64_t kPage = node::tenant::kDefaultLimit;
constexpr const char* kTenant = "bench";

struct ReadsOptions {
  uint64_t seed = 1;
  double seconds = 20;
  uint64_t verdicts = 100'000'000;
  uint32_t chains = 10;
  size_t calls = 10'000;
  uint32_t followers = 5'000;
  int replicas = 5;
};

// The tenant API behind a real HTTP server. Chains are named by their ids.
struct Gateway {
  DirectoryBuilder directory;
  std::string token = control::new_token();
  std::unique_ptr<RuntimeThread> thread;
  std::unique_ptr<node::TenantApi> api;
  http::Router router;
  std::unique_ptr<http::Server> server;

  ~Gateway() {
    if (thread) thread->stop();
  }

  Status start(const LedgerRig& rig, uint32_t chains) {
    directory.set_group(LedgerRig::kGroup, rig.members());
    directory.set_tenant(kTenant, token);
    for (ChainId id = 1; id <= chains; ++id)
      directory.add_chain(id, kTenant, std::to_string(id), LedgerRig::kGroup);
    auto opened = RuntimeThread::open(rig.credentials());
    if (!opened) return opened.error();
    thread = std::move(*opened);
    api = std::make_unique<node::TenantApi>(thread->runtime(), directory.directory(), io::monotonic_now);
    api->add_routes(router);
    auto listening = http::Server::open(thread->loop(), {.listen = "127.0.0.1:0"}, router);
    if (!listening) return listening.error();
    server = std::move(*listening);
    thread->start();
    return {};
  }
};

std::string target_of(const VerdictMaker& maker, uint64_t flow, bool by_connection, bool last) {
  const std::string end = last ? fmt::format("&last={}", kPage) : "";
  if (!by_connection) {
    return fmt::format("/v1/chains/{}/verdicts?flow={}{}", maker.chain(), format_flow({maker.log(), flow}),
                       end);
  }
  const Connection connection = maker.connection(flow);
  return fmt::format("/v1/chains/{}/connection?src_ip={}&src_port={}&dest_ip={}&dest_port={}&proto=UDP{}",
                     maker.chain(), format_ip({connection.src, 4}), connection.src_port,
                     format_ip({connection.dest, 4}), connection.dest_port, end);
}

bool is_right(const http::Response& response, const VerdictMaker& maker, uint64_t flow, bool last) {
  const json answer = json::parse(response.body, nullptr, false);
  const uint64_t count = std::min(maker.blocks(flow), kPage);
  if (!answer.contains("verdicts") || answer["verdicts"].size() != count) return false;
  uint64_t block = last ? maker.blocks(flow) - count : 0;
  return std::ranges::all_of(answer["verdicts"], [&](const json& object) {
    const auto verdict = verdict_from_json(object);
    return verdict && *verdict == maker.expected(flow, block++);
  });
}

// Reads the first or the last page of random flows, by name and by connection in turn.
Status time_reads(const ReadsOptions& options, const LedgerRig& rig, const Gateway& gateway, json& figures) {
  const auto client = http::Client::open(
      {.urls = {fmt::format("http://127.0.0.1:{}", gateway.server->port())}, .token = gateway.token});
  if (!client) return client.error();
  Random random(options.seed);
  std::array<Histogram, 2> times;
  const Nanos end = io::monotonic_now() + static_cast<Nanos>(options.seconds * kSecond);
  for (bool by_connection = false; io::monotonic_now() < end; by_connection = !by_connection) {
    const VerdictMaker& maker = rig.writers()[random.below(options.chains)].maker();
    const uint64_t flow = kFirstOwnFlow + random.below(maker.flows() - kFirstOwnFlow);
    const bool last = random.chance(0.5);
    const std::string target = target_of(maker, flow, by_connection, last);
    const Nanos began = io::monotonic_now();
    const auto response = (*client)->request("GET", target);
    times.at(by_connection ? 1 : 0).add(io::monotonic_now() - began);
    if (!response) return response.error();
    if (!is_right(*response, maker, flow, last)) {
      return fail(Code::kInvalid, "a wrong answer to {}: {:.300}", target, response->body);
    }
  }
  for (const auto& [name, histogram] : {std::pair("flow", times[0]), std::pair("connection", times[1])}) {
    figures[fmt::format("{}_reads", name)] = histogram.count();
    figures[fmt::format("{}_p50_ms", name)] = static_cast<double>(histogram.quantile(0.5)) / kMillisecond;
    figures[fmt::format("{}_p99_ms", name)] = static_cast<double>(histogram.quantile(0.99)) / kMillisecond;
  }
  return {};
}

Status fill(const ReadsOptions& options, LedgerRig& rig, json& figures) {
  std::vector<VerdictMaker> makers;
  for (ChainId id = 1; id <= options.chains; ++id) makers.emplace_back(options.seed, id, options.calls);
  const Nanos began = io::monotonic_now();
  rig.start_writers(std::move(makers), 0, std::max<uint64_t>(options.verdicts / options.chains, 1));
  const Status filled = rig.wait_for_writers();
  figures["verdicts_stored"] = rig.verdicts_saved();
  figures["fill_seconds"] = static_cast<double>(io::monotonic_now() - began) / kSecond;
  return filled;
}

// Each follower has a chain of its own, with one call and so four verdicts a second.
std::vector<std::string> start_followed_chains(const ReadsOptions& options, LedgerRig& rig) {
  std::vector<VerdictMaker> makers;
  std::vector<std::string> names;
  for (ChainId id = options.chains + 1; id <= options.chains + options.followers; ++id) {
    makers.emplace_back(options.seed, id, 1);
    names.push_back(std::to_string(id));
  }
  rig.start_writers(std::move(makers), kRound);
  return names;
}

Result<json> measure(const ReadsOptions& options) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);

  json figures;
  const auto rig = LedgerRig::open(options.replicas, {});
  if (!rig) return rig.error();
  if (const Status filled = fill(options, **rig, figures); !filled) return filled.error();
  Gateway gateway;
  if (const Status started = gateway.start(**rig, options.chains + options.followers); !started)
    return started.error();
  const auto crowd =
      FollowerCrowd::start(gateway.server->port(), gateway.token, start_followed_chains(options, **rig));
  if (!crowd) return crowd.error();
  std::this_thread::sleep_for(std::chrono::seconds(2));

  const FollowerCrowd::Tally before = (*crowd)->tally();
  if (const Status timed = time_reads(options, **rig, gateway, figures); !timed) return timed.error();
  const FollowerCrowd::Tally after = (*crowd)->tally();
  if (const Status stopped = (*rig)->stop_writers(); !stopped) return stopped.error();
  std::this_thread::sleep_for(std::chrono::seconds(2));

  const FollowerCrowd::Tally all = (*crowd)->tally();
  const uint64_t written = (*rig)->verdicts_saved() - figures["verdicts_stored"].get<uint64_t>();
  if (all.faults != 0 || all.verdicts != written) {
    return fail(Code::kInvalid, "followers got {} of {} verdicts, with {} faults", all.verdicts, written,
                all.faults);
  }
  figures["followers"] = options.followers;
  figures["followed_verdicts"] = all.verdicts;
  figures["statuses"] = after.statuses - before.statuses;
  figures["statuses_behind"] = after.behind - before.behind;
  return figures;
}

}  // namespace

void add_reads_bench(CLI::App& bench) {
  const auto options = std::make_shared<ReadsOptions>();
  CLI::App& command =
      *bench.add_subcommand("reads", "The time to read one flow or connection, among followers");
  command.option_defaults()->always_capture_default();
  command.add_option("--seed", options->seed);
  command.add_option("--seconds", options->seconds, "Of reading, after the ledger is filled")
      ->check(CLI::PositiveNumber);
  command.add_option("--verdicts", options->verdicts, "To store first; each takes some 12 bytes a replica");
  command.add_option("--chains", options->chains, "That hold them")->check(CLI::PositiveNumber);
  command.add_option("--calls", options->calls, "At once, on each of those chains")
      ->check(CLI::Range(1, 250'000));
  command.add_option("--followers", options->followers)
      ->check(CLI::Range(size_t{0}, node::tenant::kMaxStreamsPerTenant));
  command.add_option("--replicas", options->replicas)->check(CLI::Range(1, 7));
  command.add_flag("--json")->description("Print the figures as JSON, which is also the default");
  cli::on_run(command, [options]() -> Result<int> {
    const auto figures = measure(*options);
    if (!figures) return figures.error();
    fmt::print("{}\n", figures->dump());
    return 0;
  });
}

}  // namespace cw::lab
