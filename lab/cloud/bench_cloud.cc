#include "lab/cloud/bench_cloud.h"

#include <fstream>
#include <future>
#include <nlohmann/json.hpp>

#include "lab/check/examples.h"
#include "lab/cloud/orchestrator.h"
#include "lab/commands/flags.h"
#include "lab/commands/local_run.h"
#include "lab/live/namespace.h"
#include "lab/live/verdict_log.h"

namespace cw::cloud {
namespace {

using lab::lab_now;
using lab::sleep_until;

constexpr Nanos kLogsAreNew = 4 * kSecond;  // For 3 s after a log begins, extra packets prove nothing.
constexpr Nanos kLastVerdicts = 8 * kSecond;
constexpr Nanos kCatchingUp = 30 * kSecond;
constexpr Nanos kAskStatusEvery = 250 * kMillisecond;

std::vector<std::string> examples_of(std::string_view label, const std::vector<std::string>& all) {
  std::vector<std::string> examples;
  for (const std::string& line : all) lab::keep_example(examples, fmt::format("{}{}", label, line));
  return examples;
}

// What `status` said whenever that changed to something other than healthy.
std::vector<std::string> watch_status(const Site& site, Nanos end) {
  std::vector<std::string> complaints;
  for (std::string last; lab_now() < end; sleep_until(lab_now() + kAskStatusEvery)) {
    const Status health = site.health();
    const std::string said = health ? "" : health.error().message;
    if (std::exchange(last, said) != said && !health)
      complaints.push_back(format_time(lab_now()) + " " + said);
  }
  return complaints;
}

// Each once, in an order that the seed gives, at the quarters of the run.
Status disturb(const Site& site, uint64_t seed, Nanos start, Nanos length) {
  std::vector<std::pair<const char*, Status (Site::*)() const>> left{
      {"the verifier moves", &Site::move_verifier},
      {"taps reload", &Site::reload_taps},
      {"a new key", &Site::rotate_key}};
  lab::Random random(seed);
  for (Nanos at = start + length / 4; !left.empty(); at += length / 4) {
    std::swap(left[random.below(left.size())], left.back());
    sleep_until(at);
    fmt::print(stderr, "{} {}\n", format_time(lab_now()), left.back().first);
    if (Status done = std::invoke(left.back().second, site); !done) return done;
    left.pop_back();
  }
  return {};
}

struct BenchCloud {
  Nanos length = 20 * kSecond;
  uint64_t seed = 1;
  double tampering = 0.002;
  uint32_t changes_a_second = 2;  // One by each worker.
  lab::LocalRun local;

  struct Seen {
    Truth truth;
    Orchestrator::Counts changes;
    std::vector<std::string> complaints;
    std::vector<lab::Heard> verdicts;
    std::vector<std::string> garbled;
    std::vector<CriticalIncident> incidents;
  };

  Status live(const Site& site, Fabric& fabric, Seen& seen) const {
    const Nanos start = lab_now();
    auto complaints = std::async(std::launch::async, watch_status, std::cref(site), start + length);
    std::deque<Orchestrator> workers;
    std::vector<std::future<Status>> jobs;
    jobs.reserve(changes_a_second + 1);
    for (uint32_t number = 0; number < changes_a_second; ++number) {
      jobs.push_back(std::async(std::launch::async, &Orchestrator::run,
                                &workers.emplace_back(site, fabric, number, seed), start + length));
    }
    jobs.push_back(std::async(std::launch::async, disturb, std::cref(site), seed, start, length));
    for (std::future<Status>& job : jobs) {
      if (Status done = job.get(); !done) return done;
    }
    seen.complaints = complaints.get();
    seen.truth = fabric.finish();
    for (const Orchestrator& worker : workers) {
      for (const auto& [name, count] : worker.changes()) seen.changes[name] += count;
    }
    return {};
  }

  Status live_and_read(const Site& site, Fabric& fabric, Seen& seen) const {
    auto http = site.open_as_tenant();
    if (!http) return http.error();
    const auto log = lab::open_verdict_log(local.verdict_log);
    if (!log) return log.error();
    const lab::Follower follower(std::move(*http), {{"web", 0}},
                                 [&](const std::string& chain, lab::Heard heard) {
                                   if (*log) (*log)(chain, heard);
                                   if (heard.what == lab::Heard::What::kGarbled)
                                     seen.garbled.push_back("garbled: " + heard.problem);
                                   if (heard.what == lab::Heard::What::kVerdict)
                                     seen.verdicts.push_back(std::move(heard));
                                 });
    sleep_until(lab_now() + kLogsAreNew);
    if (Status lived = live(site, fabric, seen); !lived) return lived;
    sleep_until(lab_now() + kLastVerdicts);
    for (const Nanos end = lab_now() + kCatchingUp; !follower.why_behind().empty();
         sleep_until(lab_now() + kSecond)) {
      if (lab_now() > end)
        return fail(Code::kUnavailable, "the verdicts stay behind: {}", follower.why_behind());
    }
    auto incidents = site.critical_incidents();
    if (!incidents) return incidents.error();
    seen.incidents = std::move(*incidents);
    return {};
  }

  int report(const Seen& seen) const {
    Audit found = audit(seen.truth, seen.verdicts, seen.incidents);
    found.wrong.insert(found.wrong.end(), seen.garbled.begin(), seen.garbled.end());
    uint64_t changes = 0;
    for (const auto& [name, count] : seen.changes) changes += count;
    const size_t packets = seen.truth.sent.size();
    lab::print_figures(
        {{"seed", seed},
         {"port_changes", changes},
         {"port_changes_by_kind", seen.changes},
         {"packets", packets},
         {"packets_by_outcome", found.packets_by_outcome},
         {"packets_without_verdict", found.unjudged},
         {"timely_coverage", static_cast<double>(found.timely) / std::max<double>(packets, 1)},
         {"deeds", found.deeds},
         {"deeds_told", found.deeds - found.untold.size()},
         {"deeds_told_as_sequels", found.deeds_as_sequels},
         {"lost_or_copied_by_port_changes", seen.truth.harms.size() - found.deeds},
         {"critical_incidents", seen.incidents.size()},
         {"critical_incidents_without_deed", found.incidents_without_deed.size()},
         {"wrong_verdicts", found.wrong.size()},
         {"status_stayed_healthy", seen.complaints.empty()},
         {"examples", examples_of("", found.wrong)},
         {"untold", examples_of("untold: ", found.untold)},
         {"without_deed", examples_of("critical without a deed: ", found.incidents_without_deed)},
         {"complaints", examples_of("status: ", seen.complaints)}},
        local.json);
    return found.wrong.empty() ? 0 : 1;
  }

  Result<int> run() const {
    const auto network = lab::Namespace::make();
    if (!network) return network.error();
    const lab::Namespace::Visit visit(*network);
    const auto fabric = Fabric::start(seed, tampering);
    if (!fabric) return fabric.error();
    const io::TempFolder temporary;
    const auto site = Site::start(local.data_dir.empty() ? temporary.path() / "data"
                                                         : std::filesystem::path(local.data_dir));
    if (!site) return site.error();
    Seen seen;
    if (Status ran = live_and_read(**site, **fabric, seen); !ran) return ran.error();
    if (!local.data_dir.empty()) {
      std::ofstream log(std::filesystem::path(local.data_dir) / "deeds.log");
      for (const Harm& harm : seen.truth.harms) log << describe(harm) << '\n';
    }
    return report(seen);
  }
};

}  // namespace

void add_bench_cloud(CLI::App& bench) {
  auto options = std::make_shared<BenchCloud>();
  CLI::App& command = *bench.add_subcommand("cloud", "Guests come, stop, migrate and go, under tampering");
  lab::add_seconds(command, options->length);
  options->local.add_to(command);
  command.add_option("--seed", options->seed, "Of the guests' lives, their packets and the deeds")
      ->capture_default_str();
  command.add_option("--tamper", options->tampering, "Share of packets tampered with")
      ->capture_default_str()
      ->check(CLI::Range(0.0, 0.1));
  command.add_option("--changes", options->changes_a_second, "Port changes a second, each among four guests")
      ->capture_default_str()
      ->check(CLI::Range(1, 16));
  cli::on_run(command, [options] { return options->run(); });
}

}  // namespace cw::cloud
