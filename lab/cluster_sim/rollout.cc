#include "lab/cluster_sim/rollout.h"

#include "base/rehearsal.h"
#include "base/text.h"
#include "control/editions.h"

namespace cw::cluster_sim {
namespace {

constexpr int kGoingBack = 3;
constexpr Nanos kFinishAgainAfter = 300 * kMillisecond;

}  // namespace

void Rollout::begin(Nanos time) {
  std::vector<std::pair<Cluster::Node*, Editions>> steps;
  for (Cluster::Node& node : cluster_.nodes())
    steps.emplace(steps.begin() + dice_.between(0, std::ssize(steps)), &node, rehearsal::kNextRelease);
  for (int left = kGoingBack; left > 0; --left) {
    Cluster::Node* node = dice_.pick(steps).first;
    steps.emplace_back(node, Editions());
    steps.emplace_back(node, rehearsal::kNextRelease);
  }
  const Nanos gap = time / (std::ssize(steps) + 1);
  Nanos at = 0;
  for (const auto& [node, release] : steps)
    cluster_.world().after(at += gap, [this, node = node, release = release] { install(*node, release); });
  cluster_.world().after(time, [this] { finish(); });
}

void Rollout::install(Cluster::Node& node, const Editions& release) {
  report_.story.push_back(fmt::format("{} install edition {} on {}",
                                      format_time(cluster_.chains().front().path.now()), release.own,
                                      node.spec.name()));
  ++report_.counts["installs"];
  node.process->install(release);
  if (node.process->up()) cluster_.reload(node);
}

void Rollout::finish() {
  pb::ControlCommand command;
  command.set_finish_upgrade(true);
  cluster_.submit(command, [this](bool) {
    const control::ClusterState* state = cluster_.state();
    if (state == nullptr || control::edition_of(*state) != rehearsal::kNext)
      return cluster_.world().after(kFinishAgainAfter, [this] { finish(); });
    report_.story.push_back(fmt::format("{} finished", format_time(cluster_.chains().front().path.now())));
  });
}

void Rollout::check() {
  for (const Cluster::Node& node : cluster_.nodes()) {
    if (node.process->editions().cluster != rehearsal::kNext)
      report_.violate("{} still writes the earlier edition", node.spec.name());
  }
  if (cluster_.state() == nullptr || control::count_outdated(*cluster_.state()) > 0)
    report_.violate("some chain still has the earlier edition");
}

}  // namespace cw::cluster_sim
