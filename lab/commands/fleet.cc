// One experiment on many machines. `init` writes its description beside the cluster's secrets; each machine
// gets a copy of that folder, derives the same plan and does its own part. No machine commands another.
#include <set>
#include <sstream>

#include "base/text.h"
#include "lab/commands/flags.h"
#include "lab/commands/live_commands.h"
#include "lab/faults/second_readers.h"
#include "lab/live/fleet_report.h"
#include "lab/live/founding.h"
#include "lab/live/planned_faults.h"
#include "lab/live/port_churn.h"
#include "lab/live/testbed.h"
#include "lab/live/verdict_log.h"
#include "os/files.h"

namespace cw::lab {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDescription = "fleet.json";
constexpr Nanos kRereadTime = 20 * kSecond;
constexpr Nanos kLeastLateRun = 10 * kSecond;

struct Fleet {
  std::string hosts_file;
  std::string pattern;
  size_t count = 0;
  Shape shape{.hosts = {}, .first_port = 7000};
  Workload workload{.chains = 0,
                    .rate = 0,
                    .tamper = {.packets = 1e-5, .strays = 0.2},
                    .trains_from = kReferenceTrainsFrom};
  std::optional<Attach> attach;
  Schedule schedule{.length = 300 * kSecond, .lead_in = 5 * kSecond};
  size_t zones = 0;
  size_t big_hosts = 0;
  size_t big_share = 8;
  size_t big_servers = 0;
  Nanos big_max_delay = 0;
  FaultPlan faults;
  bool audit = false;
  std::string data_dir;

  size_t index = 0;
  double start = 0;
  Nanos patience = 30 * kSecond;
  std::string out;
  std::string verdict_log;

  size_t zone_of(size_t host) const { return zones == 0 ? 0 : host % zones; }
};

// The flags that `init` is given, and that `run` reads back.
void add_plan_flags(CLI::App& command, Fleet& fleet) {
  add_seconds(command, fleet.schedule.length);
  add_duration(command, "--lead-in", fleet.schedule.lead_in, "Traffic before the measured time");
  command.add_option("--control-hosts", fleet.shape.control_hosts,
                     "The first hosts, which run only ledgers, gateways and pooled verifiers");
  command.add_option("--zones", fleet.zones, "The hosts are in so many zones, by turns");
  command.add_option("--spread", fleet.workload.spread_chains, "Chains with each function on another host");
  command.add_option("--spread-from", fleet.workload.spread_from, "Their least rate, in packets a second")
      ->capture_default_str();
  add_duration(command, "--spread-max-delay", fleet.workload.spread_max_delay,
               "Their max_delay, if not the other chains'");
  add_duration(command, "--kill-verifier", fleet.faults.verifier_at,
               "When to kill the busiest server's verifier, in the measured time; 0 for never");
  add_duration(command, "--kill-leader", fleet.faults.leader_at,
               "The same for the ledger node that leads group 1");
  add_duration(command, "--kill-controller", fleet.faults.controller_at, "And the one that leads group 0");
  add_duration(command, "--down-for", fleet.faults.down_for, "How long each of those stays down");
  add_duration(command, "--reload", fleet.faults.reload_at, "When to reload every tenth server");
  command
      .add_option("--port-changes", fleet.workload.port_changes,
                  "Guests that come or go each second, on each host that has chains")
      ->check(CLI::Range(0.01, 200.0));
  command.add_flag("--ports-on-lone-servers", fleet.workload.ports_on_lone_servers,
                   "Ports change only on hosts of one server");
  command.add_option("--big-hosts", fleet.big_hosts,
                     "How many of the hosts after the control hosts are larger than the rest");
  command.add_option("--big-share", fleet.big_share, "Each server on those gets this many times the load")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  command.add_option("--big-servers", fleet.big_servers, "Servers on each of those, if not --servers")
      ->check(CLI::Range(1, 2000));
  add_duration(command, "--big-max-delay", fleet.big_max_delay,
               "Their chains' max_delay, if not the others'");
  command.add_option("--first-port", fleet.shape.first_port, "Each host's ports count up from here")
      ->check(CLI::Range(1, 65'535))
      ->capture_default_str();
  command.add_flag("--audit", fleet.audit, "Add the second readers of `faults`, and their last re-read");
  add_attach_flag(command, fleet.attach);
  add_load_flags(command, fleet.workload);
  add_shape_flags(command, fleet.shape);
  add_chain_flags(command, fleet.workload);
  add_path_flags(command, fleet.workload);
}

Result<std::vector<std::string>> list_hosts(const Fleet& fleet) {
  std::vector<std::string> hosts;
  if (fleet.hosts_file.empty()) {
    const size_t gap = fleet.pattern.find("{}");
    if (gap == std::string::npos)
      return fail(Code::kInvalid, "give --hosts, or --count and a --pattern such as 'host{{}}'");
    for (size_t i = 0; i < fleet.count; ++i)
      hosts.push_back(std::string(fleet.pattern).replace(gap, 2, std::to_string(i)));
    return hosts;
  }
  const Result<std::string> text = io::read_trimmed(fleet.hosts_file);
  if (!text) return text.error();
  std::istringstream words{std::string(trim(*text))};
  for (std::string host; words >> host;) hosts.push_back(host);
  return hosts;
}

Result<Plan> plan_of(Fleet& fleet) {
  if (Status chosen = choose_attach(fleet.attach, fleet.shape); !chosen) return chosen.error();
  if (fleet.workload.chains == 0)
    fleet.workload.chains = std::max(1.0, fleet.workload.rate / kReferenceChainRate);
  fleet.shape.servers_per_host = std::max<size_t>(1, fleet.shape.servers_per_host);
  const size_t big_end = std::min(fleet.shape.hosts.size(), fleet.shape.control_hosts + fleet.big_hosts);
  for (size_t i = fleet.shape.control_hosts; i < big_end; ++i) {
    fleet.shape.weights[fleet.shape.hosts[i]] = fleet.big_share;
    if (fleet.big_max_delay > 0) fleet.workload.host_max_delays[fleet.shape.hosts[i]] = fleet.big_max_delay;
    if (fleet.big_servers > 0) fleet.shape.servers[fleet.shape.hosts[i]] = fleet.big_servers;
  }
  Shape shape = fleet.shape;
  shape.runs_servers_apart = fleet.faults.reload_at > 0;
  if (shape.pooled_verifiers == 0) shape.spares = shape.ledgers;
  Result<Plan> plan = make_plan(shape, fleet.workload, fleet.data_dir);
  if (!plan || fleet.zones == 0) return plan;
  std::map<std::string, size_t> zones;
  for (size_t host = 0; host < shape.hosts.size(); ++host)
    zones[plan->node_address(host)] = fleet.zone_of(host);
  for (node::NodeSettings& node : plan->settings.nodes)
    node.zone = fmt::format("zone-{}", zones.at(node.host));
  return plan;
}

void describe(const Plan& plan) {
  std::map<std::string, double> rates;
  for (const ChainPlan& chain : plan.chains) rates[plan.servers[chain.servers[0]].host] += chain.route.rate;
  const auto busiest = std::ranges::max_element(rates, {}, [](const auto& entry) { return entry.second; });
  fmt::print("{} hosts, {} servers, {} nodes, {} chains; attach {}\n", plan.shape.hosts.size(),
             plan.servers.size(), plan.settings.nodes.size(), plan.chains.size(),
             attach_name(plan.shape.attach));
  fmt::print("busiest host: {}, with {:.0f} packets a second\n", busiest->first, busiest->second);
  const auto [fullest, rate] = plan.busiest_server();
  fmt::print("busiest server: {} of {}, with {:.0f} packets a second\n", fullest->name, fullest->host, rate);
  const ChainPlan& chain = plan.chains.front();
  const ServerPlan& server = plan.servers[chain.servers[0]];
  fmt::print("busiest chain: {}, with {:.0f} packets a second, on server {} of {}\n", chain.name,
             chain.route.rate, server.name, server.host);
}

Result<int> init(Fleet& fleet, const CLI::App& command) {
  if (std::error_code error; fs::exists(fs::path(fleet.data_dir) / kDescription, error)) {
    return fail(Code::kConflict, "{} already holds a fleet; give a new folder", fleet.data_dir);
  }
  auto hosts = list_hosts(fleet);
  if (!hosts) return hosts.error();
  fleet.shape.hosts = *hosts;
  const Result<Plan> plan = plan_of(fleet);
  if (!plan) return plan.error();
  if (Status made = found_cluster(*plan); !made) return made.error();

  // Each machine makes its own certificates, so that there are few files to copy.
  fs::remove_all(plan->settings.data.identity("any").parent_path());

  CLI::App shared;
  Fleet unused;
  add_plan_flags(shared, unused);
  std::vector<std::string> flags;
  for (const CLI::Option* option : command.get_options()) {
    if (option->count() == 0 || shared.get_option_no_throw(option->get_name()) == nullptr) continue;
    flags.push_back(fmt::format("{}={}", option->get_name(), fmt::join(option->results(), ",")));
  }
  if (!fleet.attach) flags.push_back(fmt::format("--attach={}", attach_name(plan->shape.attach)));
  const nlohmann::json description = {{"format", 1}, {"hosts", *hosts}, {"flags", flags}};
  if (Status saved = io::write_file(fs::path(fleet.data_dir) / kDescription, description.dump(1)); !saved)
    return saved.error();
  describe(*plan);
  return 0;
}

Status read_description(Fleet& fleet) {
  const fs::path file = fs::path(fleet.data_dir) / kDescription;
  const Result<std::string> text = io::read_file(file);
  if (!text) return text.error();
  try {
    const auto description = nlohmann::json::parse(*text);
    if (description.at("format") != 1) return fail(Code::kInvalid, "{} has an unknown format", file.string());
    fleet.shape.hosts = description.at("hosts");
    CLI::App flags;
    add_plan_flags(flags, fleet);
    flags.parse(description.at("flags").get<std::vector<std::string>>());
  } catch (const std::exception& error) {
    return fail(Code::kInvalid, "{}: {}", file.string(), error.what());
  }
  return {};
}

// A host that comes back after the start has lost its record. It begins a new one once its readers are
// current, if there is time for that.
Result<bool> start_traffic(Experiment& experiment, Schedule& schedule, const std::string& host) {
  const bool late = schedule.start < lab_now();
  const Nanos last_start = schedule.measured().to - schedule.lead_in - kLeastLateRun;
  const Status current = experiment.wait_current(late ? last_start : schedule.start - kSecond / 2);
  fmt::print(stderr, "{}: {}, {} {} the start\n", host,
             current ? "readers are current" : current.error().message,
             format_duration(std::abs(schedule.start - lab_now())), late ? "after" : "before");
  if (late) {
    // By then, a current reader has every verdict on the traffic from before.
    const Nanos start = lab_now() + 2 * kTimely;
    if (!current || start > last_start) return false;
    schedule.length -= start - schedule.start;
    schedule.start = start;
  }
  if (Status started = experiment.start(schedule); !started) return started.error();
  return true;
}

Result<Summary> check_host(const Fleet& fleet, Testbed& testbed, Nanos end) {
  const auto log = open_verdict_log(fleet.verdict_log);
  if (!log) return log.error();
  auto second =
      fleet.audit ? SecondReaders::start(testbed.plan(), testbed.host()) : std::unique_ptr<SecondReaders>();
  if (!second) return second.error();
  Experiment experiment([&](const std::string& chain, const Heard& heard) {
    if (*log) (*log)(chain, heard);
    if (*second) (*second)->hear(chain, heard);
  });
  if (Status added = experiment.add_host(testbed.plan(), testbed.network()); !added) return added.error();
  Summary summary{.hosts = 1};
  Schedule schedule = fleet.schedule;
  const Result<bool> started = start_traffic(experiment, schedule, testbed.host());
  if (!started) return started.error();
  if (*started) {
    const PlannedFaults faults(testbed, fleet.faults, fleet.schedule.measured().from);
    const Costs costs = testbed.measure(schedule.measured(), &experiment);
    summary = experiment.finish(fleet.patience);
    summary.costs = costs;
  }

  // Rates are over the whole run, even on a host that came back late.
  summary.host_seconds = static_cast<double>(fleet.schedule.length) / kSecond;
  if (*second) summary.add({.local = (*second)->finish(end)});
  return summary;
}

// The hosts of the taps of this host's spread chains.
std::set<std::string> spread_over(const Plan& plan, const std::string& host) {
  std::set<std::string> hosts;
  for (const ChainPlan& chain : plan.chains) {
    if (!chain.route.spread || plan.servers[chain.servers[0]].host != host) continue;
    for (const size_t server : chain.servers) hosts.insert(plan.servers[server].host);
  }
  return hosts;
}

Status save_report(const Fleet& fleet, const Plan& plan, const Summary& summary,
                   const PortChanges& port_changes) {
  const std::string& host = fleet.shape.hosts[fleet.index];
  std::vector<FaultSpan> kills;
  for (const Nanos at : {fleet.faults.verifier_at, fleet.faults.leader_at, fleet.faults.controller_at}) {
    if (at > 0) kills.emplace_back(at / kSecond, (at + fleet.faults.down_for) / kSecond);
  }
  if (const Nanos at = fleet.faults.reload_at; at > 0) kills.emplace_back(at / kSecond, at / kSecond + 1);
  const nlohmann::json report = HostReport{host,
                                           fleet.shape.hosts.size(),
                                           fleet.zone_of(fleet.index),
                                           spread_over(plan, host),
                                           kills,
                                           summary,
                                           port_changes};
  return io::write_file(fleet.out, report.dump() + "\n");
}

Result<int> run(Fleet& fleet) {
  if (Status read = read_description(fleet); !read) return read.error();
  if (fleet.index >= fleet.shape.hosts.size())
    return fail(Code::kInvalid, "--index must be below {}", fleet.shape.hosts.size());
  Schedule& schedule = fleet.schedule;
  schedule.start = std::llround(fleet.start * kSecond);
  const Nanos end = schedule.stop() + fleet.patience + (fleet.audit ? kRereadTime : 0);
  if (end < lab_now()) return fail(Code::kInvalid, "the run ended at {}", format_time(end));
  auto plan = plan_of(fleet);
  if (!plan) return plan.error();
  const std::string& host = fleet.shape.hosts[fleet.index];
  const auto testbed = Testbed::start_host(std::move(*plan), host);
  if (!testbed) return testbed.error();

  if (fleet.index == 0 && lab_now() < schedule.start) {
    const Status added = add_remaining_chains((*testbed)->plan(), schedule.start);
    fmt::print(stderr, "{}: {}, {} before the start\n", host,
               added ? "all chains are added" : "some chains could not be added: " + added.error().message,
               format_duration(std::max<Nanos>(0, schedule.start - lab_now())));
  }

  PortChurn churn((*testbed)->plan(), host,
                  {std::max(schedule.measured().from, lab_now()), schedule.measured().to});
  const Result<Summary> checked = check_host(fleet, **testbed, end);
  if (!checked) return checked.error();
  const Result<PortChanges> port_changes = churn.finish();
  if (!port_changes) return port_changes.error();
  const Summary& summary = *checked;
  if (Status saved = save_report(fleet, (*testbed)->plan(), summary, *port_changes); !saved)
    return saved.error();
  const Tally tally = summary.all();
  fmt::print("{}: {} of {} packets timely, {} wrong verdicts, {} packets without one\n", host, tally.timely,
             tally.offered, tally.wrong(), tally.unjudged);
  std::fflush(stdout);

  // Other hosts may still need this one's nodes.
  sleep_until(end + 2 * kSecond);
  return summary.right() ? 0 : 1;
}

Result<HostReports> read_reports(const std::vector<std::string>& files) {
  HostReports by_host;
  for (const std::string& file : files) {
    const Result<std::string> text = io::read_file(file);
    if (!text) return text.error();
    try {
      const HostReport report = nlohmann::json::parse(*text);
      if (!by_host.emplace(report.host, report).second)
        return fail(Code::kInvalid, "{} is a second summary from {}", file, report.host);
    } catch (const std::exception& error) {
      return fail(Code::kInvalid, "{} is not a host's summary: {}", file, error.what());
    }
  }
  return by_host;
}

struct MergeOptions {
  std::vector<std::string> files;
  std::optional<size_t> cut_off_zone;
  std::vector<int> faults;  // Each one's start, then its end.
  bool timeline = false;
  bool json = false;
};

Result<int> merge(const MergeOptions& options) {
  auto reports = read_reports(options.files);
  if (!reports) return reports.error();
  CausedFaults faults{options.cut_off_zone};
  for (size_t i = 1; i < options.faults.size(); i += 2)
    faults.spans.emplace_back(options.faults[i - 1], options.faults[i]);
  auto [figures, right] = merge_reports(std::move(*reports), faults);
  if (!options.timeline) figures.erase("timeline");
  print_figures(figures, options.json);
  return right ? 0 : 1;
}

}  // namespace

void add_fleet(CLI::App& app) {
  CLI::App& fleet = *app.add_subcommand("fleet", "One experiment on many machines")->require_subcommand(1);
  auto options = std::make_shared<Fleet>();

  CLI::App& init_command =
      *fleet.add_subcommand("init", "Make the folder that every machine needs a copy of");
  init_command.add_option("--data-dir", options->data_dir, "A new folder")->required();
  CLI::Option* hosts = init_command.add_option("--hosts", options->hosts_file, "A file with one host a line");
  CLI::Option* count = init_command.add_option("--count", options->count, "Or, this many hosts")
                           ->excludes(hosts)
                           ->check(CLI::Range(1, 100'000));
  init_command.add_option("--pattern", options->pattern, "Their names, with {} for the index")->needs(count);
  add_plan_flags(init_command, *options);
  init_command.get_option("--rate")->required();
  cli::on_run(init_command, [options, &init_command] { return init(*options, init_command); });

  CLI::App& run_command =
      *fleet.add_subcommand("run", "Run one machine's nodes and traffic, and check its chains");
  run_command.add_option("--data-dir", options->data_dir, "This machine's own copy of that folder")
      ->required();
  run_command.add_option("--index", options->index, "This machine's place among the hosts, from 0")
      ->required();
  run_command.add_option("--start", options->start, "When traffic starts, in seconds since 1970")
      ->required()
      ->check(CLI::Range(0.0, 9e9));
  run_command.add_option("--out", options->out, "The file for this machine's summary")->required();
  run_command.add_option("--verdict-log", options->verdict_log,
                         "Write all that its readers read to this file");
  add_duration(run_command, "--patience", options->patience, "How long to wait for the last verdicts");
  cli::on_run(run_command, [options] { return run(*options); });

  auto merging = std::make_shared<MergeOptions>();
  CLI::App& merge_command = *fleet.add_subcommand("merge", "Add up the machines' summaries");
  merge_command.add_option("FILES", merging->files, "The summaries")->required();
  merge_command.add_flag("--json", merging->json, "Print one JSON object");
  merge_command.add_flag("--timeline", merging->timeline, "Add figures for each second");
  merge_command.add_option("--cut-off-zone", merging->cut_off_zone,
                           "Count the chains that had a tap in this zone as severed");
  merge_command
      .add_option("--fault", merging->faults,
                  "FROM TO: a fault that you caused, in seconds of the measured time. Repeat it for more.")
      ->type_size(2)
      ->allow_extra_args(false)
      ->check(CLI::Range(0, 3600));
  cli::on_run(merge_command, [merging] { return merge(*merging); });
}

}  // namespace cw::lab
