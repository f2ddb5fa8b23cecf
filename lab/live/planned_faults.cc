#include "lab/live/planned_faults.h"

#include "base/text.h"
#include "lab/live/cost_meter.h"

namespace cw::lab {
namespace {

using IsVictim = std::function<bool(const node::NodeSettings&)>;

IsVictim leader_of(int group) {
  return [metric = fmt::format(R"(chainwitness_replica_leading{{group="{}"}})", group)](const auto& node) {
    return node.role == node::Role::kLedger && read_metrics(node)[metric] == 1;
  };
}

void kill_for_a_time(Testbed& testbed, Nanos time, Nanos down_for, const IsVictim& is_victim) {
  if (time < lab_now()) return;  // This host started late.
  sleep_until(time);
  const auto victim = std::ranges::find_if(testbed.nodes(), is_victim);
  if (victim == testbed.nodes().end()) return;
  testbed.supervisor(victim->name).kill(victim->name);
  fmt::print(stderr, "{}: killed {} at {}\n", testbed.host(), victim->name, format_time(lab_now()));
  sleep_until(time + down_for);
  testbed.supervisor(victim->name).restart(victim->name);
}

void reload(Testbed& testbed, Nanos time) {
  if (time < lab_now()) return;
  sleep_until(time);
  const std::vector<ServerPlan>& servers = testbed.plan().servers;
  for (size_t index = 0; index < servers.size(); index += 10) {
    if (servers[index].host != testbed.host()) continue;
    const Status reloaded = testbed.reload(servers[index].name);
    fmt::print(stderr, "{}: {} after {}\n", servers[index].name,
               reloaded ? "reloaded" : reloaded.error().message, format_duration(lab_now() - time));
  }
}

}  // namespace

PlannedFaults::PlannedFaults(Testbed& testbed, const FaultPlan& plan, Nanos measured_from) {
  const IsVictim is_busiest_verifier = [server =
                                            testbed.plan().busiest_server().first->name](const auto& node) {
    return node.role == node::Role::kVerifier && node.server == server;
  };
  for (const auto& [at, is_victim] :
       {std::pair(plan.verifier_at, is_busiest_verifier), std::pair(plan.leader_at, leader_of(1)),
        std::pair(plan.controller_at, leader_of(0))}) {
    if (at > 0)
      threads_.emplace_back(kill_for_a_time, std::ref(testbed), measured_from + at, plan.down_for, is_victim);
  }
  if (plan.reload_at > 0) threads_.emplace_back(reload, std::ref(testbed), measured_from + plan.reload_at);
}

}  // namespace cw::lab
