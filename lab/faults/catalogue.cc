// The faults of taps, verifiers and gateways. ledger_faults.cc has the rest.
#include "lab/faults/catalogue.h"

#include "lab/live/station_runner.h"

namespace cw::lab {
namespace {

using node::Role;
using Nodes = Scene::Nodes;

Nodes taps(const Scene& scene) {
  Nodes nodes;
  for (const Role role : {Role::kTagger, Role::kWitness, Role::kExit}) nodes.merge(scene.cluster.all(role));
  return nodes;
}

std::string touched(Scene& scene, const std::string& node) {
  scene.touch({node});
  return node;
}

void crash(Scene& scene, const std::string& node) {
  scene.mark();
  scene.kill({node});
  scene.restart({node});
}

// A tap must come back from its own disk alone.
void crash_tap_with_the_rest_down(Scene& scene) {
  scene.touch_all();
  const Nodes rest = without(scene.cluster.all(), taps(scene));
  scene.kill(rest);
  const std::string tap = scene.any(taps(scene));
  scene.kill({tap});
  scene.restart({tap});
  scene.wait_until("traffic with the rest down", [&, since = lab_now()] {
    return scene.timeline.traffic_flows_since(since) ? Status() : Error{Code::kUnavailable, "none flows"};
  });
  scene.restart(rest);
}

void stop_everything(void (Scene::*stop)(const Nodes&), void (Scene::*start)(const Nodes&), Scene& scene) {
  scene.touch_all();
  (scene.*stop)(scene.cluster.all());
  scene.wait(1, 3);
  (scene.*start)(scene.cluster.all());
}

void empty_a_taps_disk(Scene& scene) {
  const std::string tap = touched(scene, scene.any(taps(scene)));
  scene.mark();
  scene.kill({tap});
  std::filesystem::remove_all(scene.cluster.settings().data.state(tap));
  scene.restart({tap});
}

void cut_verifier_from(Scene& scene, const Nodes& others) {
  const std::string verifier = touched(scene, scene.busy_verifier());
  scene.cut_at_random({verifier}, others);
  scene.wait(1, 3);
  scene.heal();
}

void wait_until_safe_to_stop(Scene& scene, const std::string& node) {
  scene.wait_until("draining " + node, [&]() -> Status {
    const auto status = scene.cluster.status();
    if (!status) return status.error();
    for (const pb::NodeStatus& listed : status->nodes()) {
      if (listed.record().spec().name() == node && !listed.safe_to_stop())
        return Error{Code::kUnavailable, listed.drain_note()};
    }
    return {};
  });
}

// Drains a verifier. `disturb` gets the old owner and the new, within moments of the move.
void move_chains(Scene& scene, const std::function<void(const std::string&, const std::string&)>& disturb) {
  const std::string from = scene.busy_verifier();
  const std::string other = scene.any(without(scene.cluster.all(Role::kVerifier), {from}));
  const std::string to = from == "spare-1" ? other : "spare-1";
  if (disturb) scene.touch_all();
  scene.mark();
  scene.operate("POST", "nodes/" + from + "/drain");
  scene.wait(0, 0.3);
  if (disturb) disturb(from, to);
  wait_until_safe_to_stop(scene, from);
  scene.operate("POST", "nodes/" + from + "/undrain");
}

FaultKind disturbed_move(const std::string& name, bool old_owner,
                         void (*absence)(Scene&, const std::string&, bool)) {
  return {name, Lane::kVerifiers, [=](Scene& scene) {
            move_chains(scene, [&](const std::string& from, const std::string& to) {
              absence(scene, old_owner ? from : to, false);
            });
          }};
}

void drain_and_restart_ledger(Scene& scene) {
  const std::string ledger = scene.data_leader();
  scene.mark();
  scene.operate("POST", "nodes/" + ledger + "/drain");
  wait_until_safe_to_stop(scene, ledger);
  scene.kill({ledger});
  scene.restart({ledger});
  scene.operate("POST", "nodes/" + ledger + "/undrain");
}

// Changes the busiest chains, one a server.
void change_settings(Scene& scene, Nanos withheld) {
  const Plan& plan = scene.cluster.plan();
  pb::ApplySpecs change;
  pb::ChainSpec& spec = *change.add_chains() =
      plan.spec(plan.chains[scene.random.below(plan.servers.size())]);
  scene.touched.insert(spec.name());
  scene.mark();
  if (scene.random.chance(0.5))
    return scene.operate("POST", "chains/" + spec.name() + "/rotate-key", nullptr, withheld);
  spec.set_flows(std::array{pb::FLOWS_AUTO, pb::FLOWS_CONNECTION, pb::FLOWS_CHAIN}[scene.random.below(3)]);
  spec.set_max_delay_us(2000 + scene.random.below(2000));
  scene.note(fmt::format("{} gets {}", spec.name(), pb::FlowPolicy_Name(spec.flows())));
  scene.operate("POST", "apply", &change, withheld);
}

void change_settings_behind_a_taps_back(Scene& scene) {
  const std::string tap = touched(scene, scene.any(taps(scene)));
  const node::Settings& settings = scene.cluster.settings();
  Nodes sources = scene.cluster.all(Role::kLedger);  // It hears from these through the nodes of its server.
  for (const node::NodeSettings& node : settings.nodes) {
    if (node.name != tap && node.server == settings.find(tap)->server) sources.insert(node.name);
  }
  scene.cut_at_random({tap}, sources);
  constexpr Nanos kWaitForTaps = 6 * kSecond;  // Only then does a gateway answer, and name the tap.
  change_settings(scene, kWaitForTaps);
  scene.wait(1, 2);
  scene.heal();
  scene.mark();
}

void flood(Scene& scene) {
  Probe& probe = *scene.cluster.probes()[scene.random.below(scene.cluster.probes().size())];
  scene.touched.insert(probe.spec().name());
  const uint64_t before = probe.flooded();
  scene.note("flood " + probe.spec().name());
  probe.set_flood(true);
  scene.wait(3, 3);
  probe.set_flood(false);
  scene.note(fmt::format("{} connections a second were sent", (probe.flooded() - before) / 3));
}

}  // namespace

void kill_for_a_while(Scene& scene, const std::string& node, bool ridden_out) {
  if (ridden_out) scene.mark();
  scene.kill({node});
  scene.wait(1, 3);
  scene.restart({node});
}

void pause_for_a_while(Scene& scene, const std::string& node, bool ridden_out) {
  if (ridden_out) scene.mark();
  scene.pause({node});
  scene.wait(1, 3);
  scene.resume({node});
}

void cut_off_for_a_while(Scene& scene, const std::string& node, bool ridden_out) {
  if (ridden_out) scene.mark();
  scene.cut_at_random({node}, without(scene.cluster.all(), {node}));
  scene.wait(1, 3);
  scene.heal();
}

void add_absences(std::vector<FaultKind>& kinds, const std::string& name, Lane lane, bool ridden_out,
                  const std::function<std::string(Scene&)>& choose) {
  for (const auto& [way, absence] :
       {std::pair("_kill", &kill_for_a_while), std::pair("_pause", &pause_for_a_while),
        std::pair("_cut", &cut_off_for_a_while)}) {
    kinds.push_back({name + way, lane,
                     [=, absence = absence](Scene& scene) { absence(scene, choose(scene), ridden_out); }});
  }
}

std::vector<FaultKind> all_fault_kinds(Attach attach) {
  std::vector<FaultKind> kinds = {
      {"tap_crash_rest_down", Lane::kAll, crash_tap_with_the_rest_down},
      {"tap_disk_empty", Lane::kTaps, empty_a_taps_disk},
      {"settings_change", Lane::kTaps, [](Scene& scene) { change_settings(scene, 0); }},
      {"settings_change_tap_cut", Lane::kTaps, change_settings_behind_a_taps_back},
      {"flood", Lane::kTaps, flood},
      {"verifier_crash", Lane::kVerifiers,
       [](Scene& scene) { crash(scene, touched(scene, scene.busy_verifier())); }},
      {"verifier_cut_from_taps", Lane::kVerifiers,
       [](Scene& scene) { cut_verifier_from(scene, scene.some(taps(scene), 4)); }},
      {"verifier_cut_from_ledgers", Lane::kVerifiers,
       [](Scene& scene) { cut_verifier_from(scene, scene.cluster.all(Role::kLedger)); }},
      {"move", Lane::kVerifiers, [](Scene& scene) { move_chains(scene, {}); }},
      disturbed_move("move_old_owner_killed", true, kill_for_a_while),
      disturbed_move("move_old_owner_paused", true, pause_for_a_while),
      disturbed_move("move_new_owner_killed", false, kill_for_a_while),
      disturbed_move("move_new_owner_paused", false, pause_for_a_while),
      {"ledger_drain", Lane::kLedgers, drain_and_restart_ledger}};
  for (const Role role : {Role::kTagger, Role::kWitness, Role::kExit}) {
    const auto choose = [role](Scene& scene) { return touched(scene, scene.any(scene.cluster.all(role))); };
    const std::string name(node::role_name(role));
    kinds.push_back({name + "_crash", Lane::kTaps, [choose](Scene& scene) { crash(scene, choose(scene)); }});
    add_absences(kinds, name, Lane::kTaps, false, choose);
  }
  add_absences(kinds, "verifier", Lane::kVerifiers, true,
               [](Scene& scene) { return touched(scene, scene.busy_verifier()); });
  add_absences(kinds, "gateway", Lane::kGateways, true, [](Scene& scene) {
    scene.touch_all();
    return scene.any(scene.cluster.all(Role::kGateway));
  });
  if (attach == Attach::kKernel) {
    kinds.push_back(
        {"everything_kill", Lane::kAll, std::bind_front(stop_everything, &Scene::kill, &Scene::restart)});
    kinds.push_back(
        {"everything_pause", Lane::kAll, std::bind_front(stop_everything, &Scene::pause, &Scene::resume)});
  }
  std::ranges::move(ledger_fault_kinds(), std::back_inserter(kinds));
  return kinds;
}

}  // namespace cw::lab
