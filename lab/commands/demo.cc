#include <unistd.h>

#include "base/verdict_text.h"
#include "lab/commands/flags.h"
#include "lab/commands/live_commands.h"
#include "lab/live/testbed.h"

namespace cw::lab {
namespace {

constexpr int kCleanLines = 3;  // For each chain.

struct Act {
  size_t chain;
  Tamper tamper;
  const char* story;
};

constexpr Nanos kFirstAct = 4 * kSecond;
constexpr Nanos kBetweenActs = 2500 * kMillisecond;  // A verdict may take 2 s.
constexpr std::array kActs = {
    Act{1, {Attack::kDrop, 1}, "A link drops one packet of a call, between the firewall and the IDS"},
    Act{0, {Attack::kModify, 2}, "A link alters one DNS query, between the IDS and the DPI"},
    Act{1, {Attack::kInject, 3}, "A link adds a forged packet to a call, between the DPI and the exit"},
    Act{0, {Attack::kReroute, 1}, "A link sends one DNS query around the IDS"}};

// Shows each chain's first clean verdicts, and every tampered one.
class Narrator {
 public:
  void hear(const std::string& chain, const Heard& heard) {
    if (heard.what != Heard::What::kVerdict) return;
    const std::scoped_lock lock(mutex_);
    const Verdict& verdict = heard.verdict;
    if (verdict.outcome == Outcome::kUnverifiable) return;
    if (verdict.outcome == Outcome::kClean && ++clean_[chain] > kCleanLines) return;
    fmt::print("  {}\n", format_line(chain, verdict, isatty(STDOUT_FILENO) != 0));
    std::fflush(stdout);
  }

  void say(std::string_view text) {
    const std::scoped_lock lock(mutex_);
    fmt::print("\n{}\n", text);
    std::fflush(stdout);
  }

 private:
  std::mutex mutex_;
  std::map<std::string, int> clean_;
};

int conclude(const Summary& summary) {
  const Tally tally = summary.all();
  const uint64_t found = sum_of(tally.reported);
  fmt::print("\nThe checker held {} verdicts against what the lab really did:\n", tally.blocks);
  fmt::print("  {} of {} tamperings reported with the right kind, hop and connection\n", found, kActs.size());
  fmt::print("  {} wrong verdicts, {} packets without one\n", tally.wrong(), tally.unjudged);
  fmt::print("  {:.1f}% of {} packets had a clean or tampered verdict within 2 s\n",
             100.0 * tally.timely / std::max<uint64_t>(1, tally.offered), tally.offered);
  for (const std::string& example : tally.examples) fmt::print("  {}\n", example);
  return summary.right() && found == kActs.size() ? 0 : 1;
}

Result<int> run_demo(const Workload& workload, const std::string& data_dir) {
  Narrator narrator;
  fmt::print(
      "Starting a local cluster: a tagger, three witnesses, an exit, two verifiers, five ledger nodes\nand a "
      "gateway.\n");
  std::fflush(stdout);
  const auto testbed = Testbed::start_local({.pooled_verifiers = 2}, workload, data_dir);
  if (!testbed) return testbed.error();
  Plan& plan = (*testbed)->plan();
  plan.chains[0].route.shares = {.dns = 1, .rtp = 0, .tcp = 0};
  plan.chains[1].route.shares = {.dns = 0, .rtp = 1, .tcp = 0};
  for (size_t i = 0; i < kActs.size(); ++i) {
    plan.chains[kActs[i].chain].route.script.emplace_back(kFirstAct + i * kBetweenActs, kActs[i].tamper);
  }

  Experiment experiment([&](const std::string& chain, const Heard& heard) { narrator.hear(chain, heard); });
  if (Status added = experiment.add_host(plan, (*testbed)->network()); !added) return added.error();
  if (Status current = experiment.wait_current(lab_now() + 60 * kSecond); !current) return current.error();
  const Schedule schedule{.start = lab_now(),
                          .length = kFirstAct + static_cast<Nanos>(kActs.size() - 2) * kBetweenActs};
  narrator.say(
      "DNS queries and calls cross  tagger > firewall > ids > dpi > exit.  The first verdicts, as a "
      "tenant\nreads them:");
  if (Status started = experiment.start(schedule); !started) return started.error();
  for (size_t i = 0; i < kActs.size(); ++i) {
    sleep_until(schedule.start + kFirstAct + i * kBetweenActs);
    narrator.say(fmt::format("{}:", kActs[i].story));
  }
  return conclude(experiment.finish());
}

}  // namespace

void add_demo(CLI::App& app) {
  auto workload = std::make_shared<Workload>(
      Workload{.rates = {400, 400}, .names = {"dns", "calls"}, .spared = "calls", .conditions = {.loss = 0}});
  auto data_dir = std::make_shared<std::string>();
  CLI::App& command =
      *app.add_subcommand("demo", "Start a local cluster, tamper with its traffic and show the verdicts");
  command.add_option("--seed", workload->seed, "Makes the traffic");
  command.add_option("--data-dir", *data_dir, "Keep the cluster's data and logs in this new folder");
  add_chain_flags(command, *workload);
  cli::on_run(command, [workload, data_dir] { return run_demo(*workload, *data_dir); });
}

}  // namespace cw::lab
