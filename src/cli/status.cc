#include <fmt/ranges.h>

#include "base/edition.h"
#include "base/text.h"
#include "cli/operator_client.h"
#include "cli/operator_commands.h"
#include "control/health.h"
#include "control/spec_rules.h"
#include "gateway/operator/listings.h"
#include "setup/founding.h"

namespace cw::cli {
namespace {

using Rows = std::vector<std::vector<std::string>>;

constexpr int kShortList = 60;  // Of more nodes than this, only those that need a look are shown.

std::string format_ms(uint32_t milliseconds) { return format_duration(milliseconds * kMillisecond); }

std::string counted(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string state_of(const pb::NodeStatus& node) {
  std::string state = "up";
  if (!node.up()) state = node.has_silent_ms() ? "DOWN for " + format_ms(node.silent_ms()) : "DOWN";
  if (node.max_lag_ms() > control::kBehindMs) state += ", BEHIND";
  if (node.ahead()) state += ", AHEAD OF THE LEDGERS";
  if (node.unwatched()) state += ", NOT WATCHING";
  if (!node.unheld().empty()) state += ", not holding";
  if (node.disk_full()) state += ", DISK FULL";
  if (!node.disk_full() && node.room().has_hours_left())
    state += node.room().is_short() ? ", NO ROOM"
                                    : fmt::format(", room for {:.1f} days", node.room().hours_left() / 24.0);
  if (node.record().draining()) state += node.safe_to_stop() ? ", drained" : ", draining";
  return state;
}

std::string work_of(const pb::NodeStatus& node) {
  switch (node.record().spec().role()) {
    case pb::NodeSpec::GATEWAY:
      return "";
    case pb::NodeSpec::LEDGER:
      if (!node.up()) return "";
      return fmt::format("{}, leads {}", counted(node.replicas_size(), "replica"),
                         std::ranges::count_if(node.replicas(), &pb::ReplicaReport::leader));
    case pb::NodeSpec::VERIFIER:
      if (!node.up()) return counted(node.chains(), "chain");
      return fmt::format("{}, {} packets/s, lag {}", counted(node.chains(), "chain"), node.pps(),
                         format_ms(node.max_lag_ms()));
    default:
      return fmt::format("{}, {} packets/s", counted(node.chains(), "chain"), node.pps());
  }
}

std::string node_table(const pb::ClusterStatus& status, bool all) {
  Rows rows{{"NODE", "ROLE", "HOST", "VERSION", "EDITION", "STATE", "WORK"}};
  size_t left_out = 0;
  for (const pb::NodeStatus& node : status.nodes()) {
    const pb::NodeSpec& spec = node.record().spec();
    if (!all && status.nodes_size() > kShortList && state_of(node) == "up") {
      ++left_out;
      continue;
    }
    rows.push_back({spec.name(), std::string(control::role_name(spec.role())),
                    spec.zone().empty() ? spec.host() : spec.zone() + "/" + spec.host(),
                    node.version().empty() ? "?" : node.version(), std::to_string(node.edition()),
                    state_of(node), work_of(node)});
  }
  if (left_out == 0) return format_table(rows);
  return (rows.size() > 1 ? format_table(rows) : "") +
         fmt::format("{} healthy nodes are not shown; see --all\n", left_out);
}

std::string group_table(const pb::ClusterStatus& status) {
  Rows rows{{"GROUP", "LEADER", "TERM", "HEALTHY", "REPLICAS"}};
  for (const pb::GroupStatus& group : status.groups()) {
    std::vector<std::string> replicas;
    for (const pb::GroupStatus::Replica& replica : group.replicas()) {
      replicas.push_back(replica.state() == "healthy"
                             ? replica.node()
                             : fmt::format("{} ({})", replica.node(), replica.state()));
    }
    rows.push_back({std::to_string(group.id()), group.leader().empty() ? "NONE" : group.leader(),
                    std::to_string(group.term()), fmt::format("{}/{}", group.healthy(), group.wanted()),
                    fmt::format("{}", fmt::join(replicas, ", "))});
  }
  return format_table(rows);
}

std::string edition_line(const pb::ClusterStatus& status) {
  std::map<Edition, size_t> speakers;
  for (const pb::NodeStatus& node : status.nodes()) ++speakers[node.edition()];
  std::string text = fmt::format("edition {}", status.edition());
  if (!speakers.empty() && speakers.rbegin()->first > status.edition()) {
    text +=
        fmt::format("; {} of {} nodes can speak {}{}", speakers.rbegin()->second, status.nodes_size(),
                    speakers.rbegin()->first, speakers.size() == 1 ? ", so `upgrade finish` can be run" : "");
  }
  if (status.outdated_chains() > 0)
    text += fmt::format("; {} yet to take it", counted(status.outdated_chains(), "chain"));
  return text + "\n";
}

std::string summary(const pb::ClusterStatus& status) {
  std::string text =
      fmt::format("{} of {} nodes up, {}, {}; controller on {}; verdicts kept: {}\n",
                  std::ranges::count_if(status.nodes(), &pb::NodeStatus::up), status.nodes_size(),
                  counted(status.tenants(), "tenant"), counted(status.chains(), "chain"), status.controller(),
                  node::format_retention(status.retention()));
  std::map<std::string, size_t> versions;
  for (const pb::NodeStatus& node : status.nodes()) {
    if (!node.version().empty()) ++versions[node.version()];
  }
  std::vector<std::string> counts;
  counts.reserve(versions.size());
  for (const auto& [version, nodes] : versions)
    counts.push_back(fmt::format("{} on {}", version, counted(nodes, "node")));
  text += fmt::format("version {}\n", fmt::join(counts, ", "));
  text += edition_line(status);
  if (status.restored_at() != 0)
    text += fmt::format("last restored at {}\n", format_time(status.restored_at()));
  const std::string& health = status.health();
  text += health == "stuck"      ? "STUCK: verdicts are late or have stopped\n"
          : health == "degraded" ? "DEGRADED: verdicts are on time\n"
                                 : health + "\n";
  for (const std::string& problem : status.problems()) text += fmt::format("  {}\n", problem);
  for (const std::string& risk : status.risks()) text += fmt::format("warning: {}\n", risk);
  for (const pb::NodeStatus& node : status.nodes()) {
    if (node.unheld().empty()) continue;
    text += fmt::format(
        "{} holds no packet of a chain, which is clean only if a neighbour carries its MACs: {}\n",
        node.record().spec().name(), node.unheld());
  }
  return text;
}

bool is_leaderless(const pb::GroupStatus& group) { return group.leader().empty(); }

}  // namespace

void add_status(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("status", "Show the nodes, their lag and chains, and the replicas' health");
  const CLI::Option* all = command.add_flag("--all")->description("List every node of a large cluster");
  const CLI::Option* check = command.add_flag("--check")->description("Exit 1 unless the cluster is healthy");
  on_operator_run(command, [all, check](OperatorClient& client) -> Result<int> {
    const auto status = client.ask<pb::ClusterStatus>("GET", "status");
    if (!status) return status.error();
    if (client.own_folder() && std::ranges::none_of(status->groups(), is_leaderless))
      node::forget_seeds(*client.own_folder());
    client.print(*status, fmt::format("{}\n{}\n{}", summary(*status), node_table(*status, all->count() > 0),
                                      group_table(*status)));
    return *check && status->health() != "healthy" ? 1 : 0;
  });
}

}  // namespace cw::cli
