#include "lab/faults/drill.h"

#include <sched.h>
#include <sys/mount.h>

#include <fstream>

#include "lab/live/station_runner.h"
#include "os/temp_folder.h"
#include "setup/setup.h"

namespace cw::lab {
namespace {

namespace fs = std::filesystem;
using node::Role;
using Names = std::set<std::string>;

// Blocks until the fault's alerts are firing.
using Hold = std::function<void()>;

constexpr Nanos kHealthyFor = 255 * kSecond;  // Longer than any rule waits.
constexpr Nanos kAlertPatience = 360 * kSecond;
constexpr Nanos kModifyAt = kHealthyFor + 6 * kSecond;
constexpr Nanos kDropsFrom = kModifyAt + 6 * kSecond;
constexpr Nanos kDropsFor = 45 * kSecond;
constexpr double kDropShare = 0.01;

Status system_error(std::string_view what) {
  return fail(Code::kIo, "{}: {}", what, std::generic_category().message(errno));
}

Status expect_none(const Names& alerts) {
  return alerts.empty() ? Status() : fail(Code::kUnavailable, "{} fired", fmt::join(alerts, ", "));
}

void hold_the_script(Scene& /*scene*/, const Hold& hold) { hold(); }

void leave_no_room_for_timing(Scene& scene, const Hold& hold) {
  const Plan& plan = scene.cluster.plan();
  pb::ApplySpecs usual;
  for (const ChainPlan& chain : plan.chains) *usual.add_chains() = plan.spec(chain);
  pb::ApplySpecs hurried = usual;
  for (pb::ChainSpec& chain : *hurried.mutable_chains()) chain.set_max_delay_us(100);
  scene.operate("POST", "apply", &hurried);
  hold();
  scene.operate("POST", "apply", &usual);
}

void crash_again_and_again(Scene& scene, const Hold& hold) {
  const std::string verifier = scene.busy_verifier();
  for (int crashes = 0; crashes < 3; ++crashes) {
    scene.kill({verifier});
    scene.restart({verifier});
    scene.wait(3, 3);
  }
  hold();
}

void keep_down(Scene& scene, const Scene::Nodes& nodes, const Hold& hold) {
  scene.kill(nodes);
  hold();
  scene.restart(nodes);
}

void lose_an_exit(Scene& scene, const Hold& hold) {
  keep_down(scene, scene.some(scene.cluster.all(Role::kExit), 1), hold);
}

// One more than the spare can stand in for.
void lose_two_ledgers(Scene& scene, const Hold& hold) {
  Scene::Nodes members;
  for (const FaultCluster::Replica& replica : scene.cluster.replicas()) {
    if (replica.group == 1) members.insert(replica.node);
  }
  keep_down(scene, scene.some(members, 2), hold);
}

void pause_a_majority(Scene& scene, const Hold& hold) {
  const Scene::Nodes majority = scene.some(scene.cluster.all(Role::kLedger), 4);
  scene.pause(majority);
  hold();
  scene.resume(majority);
}

void cut_off_a_verifier(Scene& scene, const Hold& hold) {
  scene.cut({scene.busy_verifier()}, scene.cluster.all(Role::kLedger));
  hold();
  scene.heal();
}

void overflow_a_tagger(Scene& scene, const Hold& hold) {
  Probe& probe = *scene.cluster.probes()[0];
  scene.pause({probe.spec().tagger()});
  probe.set_flood(true);
  scene.wait(3, 3);
  probe.set_flood(false);
  scene.resume({probe.spec().tagger()});
  hold();
}

// Stops a node, and carries its files over a change of what is mounted at its disk's place.
void change_disk(Scene& scene, const std::string& node, const std::function<int(const char*)>& change) {
  const fs::path disk = scene.cluster.settings().data.state(node);
  const io::TempFolder aside;
  scene.kill({node});
  fs::copy(disk, aside.path(), fs::copy_options::recursive);
  for (const fs::path& entry : fs::directory_iterator(disk)) fs::remove_all(entry);
  if (change(disk.c_str()) != 0) scene.stuck.push_back(system_error(disk.string()).error().message);
  fs::copy(aside.path(), disk, fs::copy_options::recursive);
  scene.restart({node});
  wait_until_ledgers_whole(scene);
}

void fill_a_leaders_disk(Scene& scene, const Hold& hold) {
  const std::string leader = scene.data_leader();
  change_disk(scene, leader, [](const char* disk) { return mount("small", disk, "tmpfs", 0, "size=256m"); });
  if (!scene.stuck.empty()) return;  // The filler must not reach the real disk.
  const fs::path filler = scene.cluster.settings().data.state(leader) / "filler";
  scene.note("fill the disk of " + leader);
  const std::string page(4096, 0);
  for (std::ofstream file(filler); file << page;) {
  }
  hold();
  scene.note("make room");
  fs::remove(filler);
  wait_until_ledgers_whole(scene);
  change_disk(scene, leader, umount);
}

// A verifier with another cluster's certificate is told to join this one.
void start_a_stranger(Scene& scene, const Hold& hold) {
  const io::TempFolder folder;
  auto other = node::local_settings(folder.path() / "data", {});
  const Status made = other ? node::set_up(*other) : other.error();
  if (!made) return scene.stuck.push_back(made.error().message);
  std::erase_if(other->nodes, [](const node::NodeSettings& node) { return node.name != "verifier-1"; });
  const node::NodeSettings& ledger = *scene.cluster.settings().find(scene.leader(0));
  other->control = {ledger.listen_address(ledger.port)};
  const auto stranger = node::Supervisor::start(*other, {});
  if (!stranger) return scene.stuck.push_back(stranger.error().message);
  scene.note("a stranger calls " + ledger.name);
  hold();
  const auto status = scene.cluster.status();
  if (!status || status->nodes_size() != std::ssize(scene.cluster.all()))
    scene.stuck.emplace_back("the list of nodes is not what it was");
}

struct Exercise {
  const char* name;
  void (*stage)(Scene&, const Hold&);
  Names raises;
};

// Those that restart nodes most, or whose alerts linger, come first, so that all has cleared by the end.
std::vector<Exercise> exercises() {
  return {{"one_packet_modified", hold_the_script, {"ChainWitnessTampering"}},
          {"lossy_link", hold_the_script, {"ChainWitnessPacketsDropped"}},
          {"crash_loop", crash_again_and_again, {"ChainWitnessNodeRestarting"}},
          {"disk_full", fill_a_leaders_disk, {"ChainWitnessStoreFailed"}},
          {"max_delay_too_short", leave_no_room_for_timing, {"ChainWitnessCoverageLow"}},
          {"tagger_overflow", overflow_a_tagger, {"ChainWitnessTapLosingPackets"}},
          {"stranger", start_a_stranger, {"ChainWitnessConnectionsRefused"}},
          {"exit_down", lose_an_exit, {"ChainWitnessNodeDown", "ChainWitnessVerdictsBehind"}},
          {"verifier_cut_off", cut_off_a_verifier, {"ChainWitnessNodeUnhealthy"}},
          {"majority_paused", pause_a_majority, {"ChainWitnessGroupLeaderless"}},
          {"two_ledgers_down", lose_two_ledgers, {"ChainWitnessGroupDegraded"}}};
}

// An alert counts only if it was quiet before the fault.
void run_exercise(const Exercise& exercise, const AlertWatch& alerts, Scene& scene) {
  const auto wait_until_firing = [&](const Names& wanted) {
    const auto check = [&]() -> Status {
      const Names firing = without(exercise.raises, without(exercise.raises, alerts.fired_since(lab_now())));
      return firing == wanted ? Status() : fail(Code::kUnavailable, "[{}] fire", fmt::join(firing, ", "));
    };
    scene.wait_until(fmt::format("[{}] to fire", fmt::join(wanted, ", ")), check, kAlertPatience);
  };
  scene.touch_all();
  wait_until_firing({});
  exercise.stage(scene, [&] {
    wait_until_firing(exercise.raises);
    scene.note(fmt::format("{} fired", fmt::join(exercise.raises, ", ")));
  });
}

void stay_healthy(const AlertWatch& alerts, Scene& scene) {
  Names unproven = alerts.rules();
  for (const Exercise& exercise : exercises()) unproven = without(unproven, exercise.raises);
  if (!unproven.empty()) scene.stuck.push_back(fmt::format("no fault raises {}", fmt::join(unproven, ", ")));
  const Nanos start = lab_now();
  sleep_until(start + kHealthyFor);
  if (const Status quiet = expect_none(alerts.fired_since(start)); !quiet)
    scene.stuck.push_back(quiet.error().message);
}

void become_healthy(const AlertWatch& alerts, Scene& scene) {
  scene.wait_until(
      "every alert to clear", [&] { return expect_none(alerts.fired_since(lab_now())); }, kAlertPatience);
}

}  // namespace

Status prepare_for_drill() {
  if (unshare(CLONE_NEWNS) == 0 && mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0) return {};
  return system_error("a drill mounts a small disk, so run it as root or under `unshare --map-root-user`");
}

void script_drill(Plan& plan) {
  plan.workload.tamper = {};
  Route& busiest = plan.chains[0].route;
  busiest.script = {{kModifyAt, {Attack::kModify, 2}}};
  const auto gap = static_cast<Nanos>(kSecond / (busiest.rate * kDropShare));
  for (Nanos at = kDropsFrom; at < kDropsFrom + kDropsFor; at += gap)
    busiest.script.emplace_back(at, Tamper{Attack::kDrop, 1});
}

std::vector<FaultKind> drill_faults(const AlertWatch& alerts) {
  std::vector<FaultKind> faults{{"healthy", Lane::kAll, std::bind_front(stay_healthy, std::cref(alerts))}};
  for (const Exercise& exercise : exercises())
    faults.push_back({exercise.name, Lane::kAll, std::bind_front(run_exercise, exercise, std::cref(alerts))});
  faults.push_back({"healthy_again", Lane::kAll, std::bind_front(become_healthy, std::cref(alerts))});
  return faults;
}

}  // namespace cw::lab
