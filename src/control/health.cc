#include "control/health.h"

#include <fmt/ranges.h>

#include <functional>
#include <set>
#include <vector>

namespace cw::control {
namespace {

constexpr size_t kMostNamed = 5;
constexpr uint32_t kHoursOfWarning = 7 * 24;

void add_problem(pb::ClusterStatus& status, std::string_view what, std::vector<std::string> names) {
  if (names.empty()) return;
  if (const size_t count = names.size(); count > kMostNamed) {
    names.resize(kMostNamed);
    names.push_back(fmt::format("and {} more", count - kMostNamed));
  }
  status.add_problems(fmt::format("{}: {}", what, fmt::join(names, ", ")));
}

void check_nodes(pb::ClusterStatus& status, std::string_view what,
                 const std::function<bool(const pb::NodeStatus&)>& amiss) {
  std::vector<std::string> names;
  for (const pb::NodeStatus& node : status.nodes()) {
    if (amiss(node)) names.push_back(node.record().spec().name());
  }
  add_problem(status, what, std::move(names));
}

void check_groups(pb::ClusterStatus& status, std::string_view what,
                  const std::function<bool(const pb::GroupStatus&)>& amiss) {
  std::vector<std::string> ids;
  for (const pb::GroupStatus& group : status.groups()) {
    if (amiss(group)) ids.push_back(std::to_string(group.id()));
  }
  add_problem(status, what, std::move(ids));
}

void check_leftovers(pb::ClusterStatus& status, std::string_view what, pb::Leftover::State state) {
  std::set<std::string> chains;
  for (const pb::NodeStatus& node : status.nodes()) {
    for (const pb::Leftover& chain : node.leftovers()) {
      if (chain.state() == state)
        chains.insert(fmt::format("{}/{} (VNI {})", chain.tenant(), chain.name(), chain.vni()));
    }
  }
  add_problem(status, what, {chains.begin(), chains.end()});
}

}  // namespace

// A verifier's lag ends where its verdicts are saved, so it shows whatever holds them up. The other checks
// are for chains that no verifier is working on, and for causes that the lag does not name.
void judge_health(pb::ClusterStatus& status, std::vector<std::string> held_retentions,
                  std::vector<std::string> on_others_vnis) {
  check_groups(status, "groups with no leader", [](const auto& group) { return group.leader().empty(); });
  if (status.unowned_chains() > 0)
    status.add_problems(fmt::format("chains with no verifier that is up: {}", status.unowned_chains()));
  check_nodes(status, "verifiers whose verdicts are over 2 s late",
              [](const auto& node) { return node.chains() > 0 && node.max_lag_ms() > kBehindMs; });
  check_leftovers(status,
                  "chains that differ from what their taps ran before the restore; apply or remove each",
                  pb::Leftover::DECLINED);
  const bool stuck = !status.problems().empty();

  check_nodes(status, "nodes that are down", [](const auto& node) { return !node.up(); });
  check_nodes(status, "taps that cannot watch a chain, or send it on (their /healthz says why)",
              &pb::NodeStatus::unwatched);
  check_leftovers(status, "chains that the restore lost, which taps still run unverified; add each again",
                  pb::Leftover::RUNNING);
  add_problem(status, "retention times that erase nothing since the restore; set each again with `retention`",
              std::move(held_retentions));
  add_problem(status,
              "inline chains on VNIs that another tenant may have had; give each a successor on a new VNI",
              std::move(on_others_vnis));
  check_nodes(status, "nodes whose disks are full", &pb::NodeStatus::disk_full);
  check_nodes(status, "ledger nodes with no room for verdicts; add room or shorten `retention`",
              [](const auto& node) { return node.room().is_short() && !node.disk_full(); });
  check_nodes(status, "ledger nodes whose disks will fill within a week", [](const auto& node) {
    return node.room().has_hours_left() && node.room().hours_left() < kHoursOfWarning &&
           !node.room().is_short();
  });
  check_groups(status, "groups that are short of healthy replicas",
               [](const auto& group) { return group.healthy() < group.wanted(); });
  status.set_health(stuck ? "stuck" : status.problems().empty() ? "healthy" : "degraded");
}

}  // namespace cw::control
