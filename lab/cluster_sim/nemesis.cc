#include "lab/cluster_sim/nemesis.h"

#include <fmt/ranges.h>

#include "base/text.h"
#include "control/cluster_state.h"
#include "control/groups.h"
#include "control/protocol.h"
#include "lab/cluster_sim/record.h"

namespace cw::cluster_sim {

using Role = pb::NodeSpec;

Nemesis::Nemesis(Cluster& cluster, Report& report)
    : cluster_(cluster), report_(report), world_(cluster.world()), dice_(cluster.fault_dice()) {
  if (cluster.options().kills_only_leaders) {
    faults_ = {&Nemesis::kill_leader};
    return;
  }
  if (cluster.options().spares_taps) {
    faults_ = {&Nemesis::isolate, &Nemesis::kill, &Nemesis::pause, &Nemesis::drain, &Nemesis::move_chain};
    faults_.insert(faults_.end(), 3, &Nemesis::change_in_a_burst);
    roles_ = {Role::VERIFIER, Role::VERIFIER, Role::LEDGER, Role::GATEWAY};
    may_open_gaps_ = dice_.chance(0.5);
    for (Cluster::Chain& chain : cluster_.chains()) chain.path.set_mishaps({});
    return;
  }
  while (faults_.size() < 3) {
    for (const Fault fault :
         {&Nemesis::change_weather, &Nemesis::partition, &Nemesis::isolate, &Nemesis::kill, &Nemesis::kill,
          &Nemesis::pause, &Nemesis::pause, &Nemesis::upset_clock, &Nemesis::upset_disk,
          &Nemesis::damage_disk, &Nemesis::damage_cache, &Nemesis::cut_power, &Nemesis::drain,
          &Nemesis::move_chain, &Nemesis::change_settings}) {
      if (dice_.chance(0.5)) faults_.push_back(fault);
    }
  }
  if (cluster.options().tries_carriers && dice_.chance(0.5)) faults_.push_back(&Nemesis::jam);
  while (roles_.empty()) {
    for (const Role::Role role : {Role::TAGGER, Role::WITNESS, Role::EXIT, Role::VERIFIER, Role::VERIFIER,
                                  Role::LEDGER, Role::GATEWAY}) {
      if (dice_.chance(0.6)) roles_.push_back(role);
    }
  }
}

void Nemesis::rage(Nanos time) {
  end_ = world_.now() + time;
  for (const Node& node : cluster_.nodes()) first_caches_[node.spec.name()] = node.cache;
  take_backups();
  const Nanos longest_gap =
      cluster_.options().kills_only_leaders ? 30 * kSecond : dice_.between(300 * kMillisecond, 3 * kSecond);
  for (;;) {
    world_.run_for(std::min(dice_.between(0, longest_gap), end_ - world_.now()));
    if (world_.now() >= end_) break;
    // How much a fault draws depends on the state that it meets, which must not shift the next one.
    const std::optional<uint64_t> next =
        cluster_.options().own_dice ? std::optional(dice_.next()) : std::nullopt;
    (this->*dice_.pick(faults_))();
    if (next) dice_ = sim::Dice(*next);
  }
  world_.network().heal();
  world_.network().weather = {};
  for (Cluster::Chain& chain : cluster_.chains()) chain.path.set_mishaps({});
  for (const Node& node : cluster_.nodes()) node.process->start();  // Some stop when their disk fails.
  note("end", "");
}

Nemesis::Node& Nemesis::victim() { return *dice_.pick(cluster_.nodes_in(dice_.pick(roles_))); }

// From a blink to past every limit and timeout.
Nanos Nemesis::duration() {
  static constexpr std::array kLongest{50 * kMillisecond, 600 * kMillisecond, 2 * kSecond, 5 * kSecond,
                                       14 * kSecond};
  return std::min(dice_.between(0, dice_.pick(kLongest)), end_ - world_.now());
}

void Nemesis::note(const char* fault, const std::string& detail) {
  report_.story.push_back(
      fmt::format("{} {} {}", format_time(cluster_.chains().front().path.now()), fault, detail));
  if (world_.now() < end_) ++report_.counts[fmt::format("faults/{}", fault)];
}

void Nemesis::later(Nanos time, std::function<void()> undo) {
  world_.after(std::min(time, end_ - world_.now()), std::move(undo));
}

void Nemesis::stop_for(Node& node, Nanos time) {
  dice_.chance(0.5) ? node.process->kill() : node.process->power_off();
  later(time, [&node] { node.process->start(); });
}

void Nemesis::change_weather() {
  const auto share = [&](double most) {
    return dice_.chance(0.5) ? 0 : most / static_cast<double>(dice_.between(1, 20));
  };
  const sim::Weather weather{.jitter = dice_.between(0, dice_.chance(0.6) ? kMillisecond : 80 * kMillisecond),
                             .lost = share(0.3),
                             .repeated = share(0.3),
                             .late = share(0.3),
                             .lateness = dice_.between(50 * kMillisecond, 4 * kSecond)};
  world_.network().weather = weather;
  note("weather", fmt::format("jitter {} lost {:.3} repeated {:.3} late {:.3}",
                              format_duration(weather.jitter), weather.lost, weather.repeated, weather.late));
}

void Nemesis::partition() {
  std::array<std::vector<std::string>, 2> sides;
  for (const Node& node : cluster_.nodes())
    sides.at(dice_.chance(0.3) ? 1 : 0).push_back(node.spec.rpc_address());
  const bool one_way = dice_.chance(0.5);
  const uint64_t from = dice_.below(2);
  for (const std::string& sender : sides.at(from)) {
    for (const std::string& receiver : sides.at(1 - from)) {
      world_.network().cut(sender, receiver);
      if (!one_way) world_.network().cut(receiver, sender);
    }
  }
  const Nanos time = duration();
  later(time, [this] { world_.network().heal(); });
  note(one_way ? "one_way_partition" : "partition",
       fmt::format("{} for {}", fmt::join(sides[1], " "), format_duration(time)));
}

void Nemesis::isolate() {
  const std::string address = victim().spec.rpc_address();
  const Nanos time = duration();
  world_.network().isolate(address);
  later(time, [this, address] { world_.network().rejoin(address); });
  note("isolate", fmt::format("{} for {}", address, format_duration(time)));
}

void Nemesis::kill() {
  Node& node = victim();
  const Nanos time = duration();
  stop_for(node, time);
  note("kill", fmt::format("{} for {}", node.spec.name(), format_duration(time)));
}

void Nemesis::kill_leader() {
  const raft::GroupId group = dice_.below(2);
  for (Node* ledger : cluster_.nodes_in(Role::LEDGER)) {
    const raft::Host* host = Cluster::host_of(*ledger);
    if (host == nullptr || !host->leads(group)) continue;
    stop_for(*ledger, kSecond);
    note("kill_leader", fmt::format("{}, of group {}", ledger->spec.name(), group));
  }
}

void Nemesis::pause() {
  const Node& node = victim();
  sim::Process& process = *node.process;
  if (!process.up() || process.paused()) return;
  const Nanos time = duration();
  const bool in_a_turn = control::is_tap(node.spec.role()) && dice_.chance(0.4);
  in_a_turn ? process.program<lab::SimTap>()->pause_in_a_turn(process.now() + time / 2) : process.pause();
  for (Cluster::Chain& chain : cluster_.chains()) chain.path.note_pause(process, time);
  later(time, [&process] { process.resume(); });
  note(in_a_turn ? "pause_in_a_turn" : "pause",
       fmt::format("{} for {}", node.spec.name(), format_duration(time)));
}

void Nemesis::upset_clock() {
  const Node& node = victim();
  const int64_t steps = dice_.between(-2, 2);
  const int64_t drift = dice_.between(-500, 500);
  node.process->step_wall(steps * kWallStep);
  node.process->set_drift(static_cast<double>(drift));
  note("clock", fmt::format("{} steps {} h and drifts {} ppm", node.spec.name(), steps, drift));
}

void Nemesis::upset_disk() {
  const Node& node = *dice_.pick(cluster_.nodes_in(Role::LEDGER));
  sim::Process& process = *node.process;
  const bool full = dice_.chance(0.4);
  full ? process.disk().set_full(true) : process.set_disk_time(dice_.between(10, 300) * kMillisecond);
  const Nanos time = duration();
  later(time,
        [&process, full] { full ? process.disk().set_full(false) : process.set_disk_time(kMillisecond); });
  note(full ? "full_disk" : "slow_disk", fmt::format("{} for {}", node.spec.name(), format_duration(time)));
}

void Nemesis::take_backups() {
  for (const Node* ledger : cluster_.nodes_in(Role::LEDGER))
    backups_[ledger->spec.name()].push_back(ledger->process->disk().image());
}

// Every group that lists the node counts its replica again.
bool Nemesis::has_recovered(const Node& ledger) {
  const raft::Host* host = Cluster::host_of(ledger);
  const control::ClusterState* state = cluster_.state();
  if (host == nullptr || state == nullptr || !ledger.process->program<node::LedgerNode>()->health())
    return false;
  return std::ranges::all_of(state->groups(), [&](const auto& group) {
    return !control::is_member(group.second, ledger.spec.name()) || host->status(group.first);
  });
}

void Nemesis::damage_disk() {
  const std::vector<Node*> ledgers = cluster_.nodes_in(Role::LEDGER);
  for (const Node* ledger : ledgers) {
    if (has_recovered(*ledger)) damaged_.erase(ledger->spec.name());
  }
  Node& node = *dice_.pick(ledgers);
  if (!damaged_.contains(node.spec.name()) && damaged_.size() >= cluster_.replicas() / 2)
    return take_backups();
  damaged_.insert(node.spec.name());
  const Nanos time = duration();
  stop_for(node, time);
  const bool empty = dice_.chance(0.4);
  empty ? node.process->disk().wipe() : node.process->disk().restore(dice_.pick(backups_[node.spec.name()]));
  node.cache = empty ? "" : first_caches_[node.spec.name()];
  note(empty ? "empty_disk" : "old_disk",
       fmt::format("{}, down for {}", node.spec.name(), format_duration(time)));
  take_backups();
}

void Nemesis::damage_cache() {
  Node& node = victim();
  const Nanos time = duration();
  stop_for(node, time);
  const bool empty = dice_.chance(0.5);
  node.cache = empty ? "" : first_caches_[node.spec.name()];
  note(empty ? "empty_cache" : "old_cache",
       fmt::format("{}, down for {}", node.spec.name(), format_duration(time)));
}

void Nemesis::cut_power() {
  if (dice_.chance(0.6)) return;
  const bool taps_too = dice_.chance(0.3);
  const Nanos time = duration();
  for (Node& node : cluster_.nodes()) {
    if (taps_too || !control::is_tap(node.spec.role())) stop_for(node, dice_.between(time / 2, time));
  }
  note("power_cut", fmt::format("{} for up to {}", taps_too ? "all" : "all but taps", format_duration(time)));
}

void Nemesis::cut_ledgers_power() {
  for (const Node* ledger : cluster_.nodes_in(Role::LEDGER)) ledger->process->power_off();
  for (const Node* ledger : cluster_.nodes_in(Role::LEDGER)) ledger->process->start();
}

// The operator's commands may be lost. A node that stays drained must do no harm.
void Nemesis::drain() {
  const std::string name =
      dice_.pick(cluster_.nodes_in(dice_.chance(0.5) ? Role::LEDGER : Role::VERIFIER))->spec.name();
  pb::ControlCommand command;
  command.set_drain_node(name);
  cluster_.submit(command);
  command.set_undrain_node(name);
  const Nanos time = duration();
  later(time, [this, command] { cluster_.submit(command); });
  note("drain", fmt::format("{} for {}", name, format_duration(time)));
}

void Nemesis::move_chain() {
  pb::ControlCommand command;
  pb::ControlCommand::Move& move = *command.mutable_decisions()->add_moves();
  move.set_chain(1 + dice_.below(cluster_.chains().size()));
  move.set_verifier(dice_.pick(cluster_.nodes_in(Role::VERIFIER))->spec.name());
  cluster_.submit(command);
  note("move", fmt::format("chain {} to {}", move.chain(), move.verifier()));
}

void Nemesis::change_settings() {
  Cluster::Chain& chain = cluster_.chains()[dice_.below(cluster_.chains().size())];
  pb::ControlCommand command;
  if (dice_.chance(0.4)) {
    command.mutable_rotate_key()->set_name(chain.spec.name());
    cluster_.submit(command);
    return note("new_key", chain.spec.name());
  }
  pb::ChainSpec& spec = *command.mutable_apply()->add_chains() = chain.spec;
  spec.set_flows(static_cast<pb::FlowPolicy>(dice_.below(pb::FlowPolicy_ARRAYSIZE)));
  if (cluster_.options().tries_carriers)
    spec.set_carries(static_cast<pb::Carries>(dice_.below(pb::Carries_ARRAYSIZE)));
  if (chain.may_lose_a_function && dice_.chance(0.7)) {
    spec.mutable_functions()->DeleteSubrange(static_cast<int>(dice_.below(spec.functions_size())), 1);
    chain.lost_a_function_at = std::min(chain.lost_a_function_at, chain.path.now());
  }
  cluster_.submit(command);
  std::vector<std::string> functions;
  for (const pb::FunctionSpec& function : spec.functions()) functions.push_back(function.name());
  note("new_settings", fmt::format("{} through {}", spec.name(), fmt::join(functions, " ")));
}

// A permission that its function does not use allows no deed. All but the first two take new ties.
void Nemesis::change_in_a_burst() {
  static constexpr int kMostChanges = 32;
  static constexpr std::array kUnused{"trailer", "link_talk", "reject", "nat udp port 1", "normalize"};
  Cluster::Chain& chain = cluster_.chains()[dice_.below(cluster_.chains().size())];
  const size_t choices = !may_open_gaps_ ? 2 : kUnused.size();
  std::vector<std::string> changes;
  Nanos time = 0;
  for (int64_t left = dice_.between(2, 5); left > 0 && changes_ < kMostChanges; --left, ++changes_) {
    pb::ControlCommand command;
    if (dice_.chance(0.4) || chain.spec.functions().empty()) {
      command.mutable_rotate_key()->set_name(chain.spec.name());
      changes.emplace_back("key");
    } else {
      pb::ChainSpec& spec = *command.mutable_apply()->add_chains() = chain.spec;
      spec.set_flows(static_cast<pb::FlowPolicy>(dice_.below(pb::FlowPolicy_ARRAYSIZE)));
      changes.emplace_back(kUnused.at(dice_.below(choices)));
      const int function = static_cast<int>(dice_.below(spec.functions_size()));
      spec.mutable_functions(function)->add_allow(changes.back());
      if (changes.back() == "normalize") chain.path.set_tied(function + 1);
    }
    later(time, [this, command] { cluster_.submit(command); });
    time += dice_.between(0, dice_.chance(0.5) ? 50 * kMillisecond : kSecond);
  }
  note("burst", fmt::format("{}: {}", chain.spec.name(), fmt::join(changes, ", ")));
}

void Nemesis::jam() {
  Cluster::Chain& chain = cluster_.chains()[dice_.below(cluster_.chains().size())];
  const Nanos most = dice_.between(kMillisecond, 60 * kMillisecond);
  const Nanos time = duration();
  chain.path.jam(most);
  later(time, [&chain] { chain.path.jam(0); });
  note("jam",
       fmt::format("{} by {} for {}", chain.spec.name(), format_duration(most), format_duration(time)));
}

}  // namespace cw::cluster_sim
