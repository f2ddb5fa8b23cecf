#include <fstream>

#include "lab/faults/catalogue.h"
#include "lab/live/station_runner.h"

namespace cw::lab {
namespace {

namespace fs = std::filesystem;
using Nodes = Scene::Nodes;
using Damage = void (*)(Scene&, const std::string& node);

constexpr size_t kMinority = 2;

Nodes ledgers(const Scene& scene) { return scene.cluster.all(node::Role::kLedger); }

// A data group's leader, and others.
Nodes with_a_leader(Scene& scene, size_t count) {
  const std::string leader = scene.data_leader();
  Nodes nodes = scene.some(without(ledgers(scene), {leader}), count - 1);
  nodes.insert(leader);
  return nodes;
}

std::string follower(Scene& scene) {
  Nodes followers = ledgers(scene);
  for (const FaultCluster::Replica& replica : scene.cluster.replicas()) {
    if (replica.leading && followers.size() > 1) followers.erase(replica.node);
  }
  return scene.any(followers);
}

fs::path disk(const Scene& scene, const std::string& node) {
  return scene.cluster.settings().data.state(node);
}
fs::path backup(const Scene& scene, const std::string& node) { return disk(scene, node).concat(".backup"); }

// A node keeps its first backup, which so grows older through a run.
void back_up(Scene& scene, const Nodes& nodes) {
  for (const std::string& node : nodes) {
    if (fs::exists(backup(scene, node))) continue;
    scene.kill({node});
    fs::copy(disk(scene, node), backup(scene, node), fs::copy_options::recursive);
    scene.restart({node});
    wait_until_ledgers_whole(scene);
  }
  scene.wait(0.5, 1);
}

void empty_disk(Scene& scene, const std::string& node) {
  scene.note("empty " + node);
  fs::remove_all(disk(scene, node));
}

void roll_back(Scene& scene, const std::string& node) {
  scene.note("roll back " + node);
  fs::remove_all(disk(scene, node));
  fs::copy(backup(scene, node), disk(scene, node), fs::copy_options::recursive);
}

// Overwrites a few bytes in about half of its files.
void corrupt(Scene& scene, const std::string& node) {
  const std::set<fs::path> files(fs::recursive_directory_iterator(disk(scene, node)), {});
  Random random(scene.random.bits());
  Nodes hit;
  for (const fs::path& path : files) {
    if (!fs::is_regular_file(path) || fs::file_size(path) == 0 || random.chance(0.5)) continue;
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    file.seekp(static_cast<std::streamoff>(random.below(fs::file_size(path))));
    for (int i = 0; i < 16; ++i) file.put(static_cast<char>(random.bits()));
    hit.insert(path.filename());
  }
  scene.note(fmt::format("corrupt {}: {}", node, fmt::join(hit, ",")));
}

FaultKind damaged_disks(const std::string& name, Damage damage) {
  return {name, Lane::kLedgers, [damage](Scene& scene) {
            scene.touch_all();
            const Nodes victims = with_a_leader(scene, 1 + scene.random.below(kMinority));
            if (damage == roll_back) back_up(scene, victims);
            scene.mark();
            scene.kill(victims);
            for (const std::string& node : victims) damage(scene, node);
            scene.restart(victims);
          }};
}

void stop_majority(Scene& scene, const Nodes& nodes, void (Scene::*stop)(const Nodes&)) {
  scene.touch_all();
  (scene.*stop)(nodes);
  scene.wait(0.05, 0.05);  // For a signal to reach every thread.
  scene.readers.majority_stopped();
}

// A minority's disks are damaged while the power is off, and the leader's is one of them.
void cut_the_power(Scene& scene, Damage damage) {
  const Nodes victims = damage != nullptr ? with_a_leader(scene, kMinority) : Nodes();
  if (damage == roll_back) back_up(scene, victims);
  stop_majority(scene, ledgers(scene), &Scene::kill);
  for (const std::string& node : victims) damage(scene, node);
  scene.wait(0.2, 1.5);
  scene.readers.majority_returns();
  scene.mark();
  scene.restart(ledgers(scene));
  scene.readers.reread(lab_now() + Scene::kPatience);
}

// The leader runs on with one other, so whatever it shows now is on too few disks.
void pause_most_ledgers(Scene& scene) {
  const Nodes majority = without(ledgers(scene), with_a_leader(scene, kMinority));
  stop_majority(scene, majority, &Scene::pause);
  scene.wait(2, 3.5);
  scene.readers.majority_returns();
  scene.resume(majority);
}

// The leader's side is a minority, but every other node still reaches it.
void split_the_ledgers(Scene& scene) {
  scene.touch_all();
  const Nodes minority = with_a_leader(scene, kMinority);
  scene.mark();
  scene.cut_at_random(minority, without(ledgers(scene), minority));
  scene.wait(2, 3.5);
  scene.heal();
}

}  // namespace

void wait_until_ledgers_whole(Scene& scene) {
  scene.wait_until("the ledgers", [&] {
    return scene.cluster.ledgers_whole() ? Status() : Error{Code::kUnavailable, "some have not recovered"};
  });
}

std::vector<FaultKind> ledger_fault_kinds() {
  std::vector<FaultKind> kinds = {
      damaged_disks("disk_old", roll_back),
      damaged_disks("disk_empty", empty_disk),
      damaged_disks("disk_corrupt", corrupt),
      {"power_cut", Lane::kLedgers, [](Scene& scene) { cut_the_power(scene, nullptr); }},
      {"power_cut_disks_old", Lane::kLedgers, [](Scene& scene) { cut_the_power(scene, roll_back); }},
      {"power_cut_disks_empty", Lane::kLedgers, [](Scene& scene) { cut_the_power(scene, empty_disk); }},
      {"majority_pause", Lane::kLedgers, pause_most_ledgers},
      {"ledgers_split", Lane::kLedgers, split_the_ledgers}};
  add_absences(kinds, "follower", Lane::kLedgers, true, follower);
  add_absences(kinds, "leader", Lane::kLedgers, true, [](Scene& scene) {
    scene.touch_all();
    return scene.data_leader();
  });
  add_absences(kinds, "controller", Lane::kLedgers, true, [](Scene& scene) {
    scene.touch_all();
    return scene.leader(0);
  });
  return kinds;
}

}  // namespace cw::lab
