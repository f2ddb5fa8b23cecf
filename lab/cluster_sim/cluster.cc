#include "lab/cluster_sim/cluster.h"

#include <fmt/ranges.h>

#include <ranges>

#include "access/pull_gate.h"
#include "base/rehearsal.h"
#include "control/groups.h"
#include "control/machine.h"
#include "control/protocol.h"
#include "control/seed.h"
#include "control/token.h"
#include "lab/fleet/fleet.h"
#include "node/roles/gateway_node.h"
#include "node/roles/verifier_node.h"
#include "packet/vxlan.h"

namespace cw::cluster_sim {
namespace {

using Role = pb::NodeSpec;

// What node::TapNode is, without the sockets.
struct TapProgram {
  TapProgram(sim::Process& process, const node::Membership& membership, lab::SimTap::Send send,
             const lab::SimTap::Sizes& sizes, std::function<void(const pb::Chain&)> on_chain)
      : tap(process, role_of(membership.self), membership.self.name(), std::move(send), sizes),
        agent(process, membership.self, {membership.control},
              {.on_chain =
                   [this, on_chain = std::move(on_chain)](const pb::ChainRecord& record) {
                     tap.set_chain(record.chain());
                     on_chain(record.chain());
                   },
               .on_chain_gone = [this](ChainId id) { tap.remove_chain(id); },
               .save = membership.save}),
        gate(process, agent.directory(), [this] { agent.expect_news(); }) {
    agent.start(membership.cache, process.identity().incarnation());
  }

  static tap::Role role_of(const pb::NodeSpec& spec) {
    if (spec.role() == Role::TAGGER) return tap::Role::kTagger;
    return spec.role() == Role::WITNESS ? tap::Role::kWitness : tap::Role::kExit;
  }

  lab::SimTap tap;
  control::Agent agent;
  node::PullGate gate;
};

lab::SimPath::Settings draw_traffic(sim::Dice& dice, bool can_carry) {
  static constexpr std::array kBusyRates{60.0, 100.0, 200.0};
  static constexpr std::array kQuietRates{0.0, 1.0, 5.0, 20.0};
  lab::SimPath::Settings settings{.seed = dice.next(),
                                  .rate = can_carry ? dice.pick(kBusyRates) : dice.pick(kQuietRates),
                                  .flows = static_cast<pb::FlowPolicy>(dice.below(pb::FlowPolicy_ARRAYSIZE))};
  settings.path.reorder = dice.chance(0.3) ? 0.01 : 0;
  settings.path.firewall_drops = dice.chance(0.3) ? 0.1 : 0.01;
  // Where nothing is touched, no false verdict can hide behind a true one.
  if (dice.chance(0.6))
    settings.tamper = {
        .attacks = lab::every_attack(), .packets = 0.5 / std::max(settings.rate, 5.0), .strays = 0.2};
  settings.repeat_patterns = dice.chance(0.7) ? 1 / std::max(settings.rate, 5.0) : 0;
  settings.mishaps = {.failed_sends = dice.chance(0.2) ? 0.002 : 0,
                      .unlogged = dice.chance(0.3) ? 0.002 : 0,
                      .provoked = dice.chance(0.5) ? 0.5 : 0};
  return settings;
}

}  // namespace

Cluster::Cluster(uint64_t seed, const Options& options)
    : options_(options),
      fault_dice_(~seed),
      world_(seed),
      replicas_(world_.dice().chance(0.5) ? 3 : 5),
      groups_(world_.add("operator:1")),
      client_(*world_.find("operator:1"), groups_) {
  // It also moves chains by hand, as only a ledger node may.
  sim::Process& front = *world_.find("operator:1");
  front.certify(fleet::identity_of(fleet::node_spec(Role::LEDGER, 99, "operator"), front.wall()));
  front.install(rehearsal::kNextRelease);  // So that it is heard before and after an upgrade.
  sim::Dice& dice = world_.dice();
  if (dice.chance(0.5)) {
    limits_ = {.message_bytes = 4096,
               .window_bytes = 16384,
               .cache_bytes = 4096,
               .trim_bytes = 2048,
               .log_bytes = 8192};
  }
  if (dice.chance(0.5)) tap_sizes_.socket_datagrams = dice.between(5, 200);
  if (dice.chance(options.small_logs ? 1 : 0.2) && !options.spares_taps)
    tap_sizes_.log_bytes = options.small_logs ? dice.between(15'000, 60'000) : dice.between(20'000, 200'000);
  if (options.kills_only_leaders) tap_sizes_ = {};

  const auto add = [&](Role::Role role, int64_t count) {
    for (int number = 0; number < count; ++number) add_node(role, number);
  };
  add(Role::LEDGER, replicas_ + dice.between(0, replicas_ == 3 ? 2 : 1));
  add(Role::VERIFIER, dice.between(2, 3));
  add(Role::GATEWAY, 2);
  add(Role::TAGGER, 2);
  add(Role::WITNESS, 3);
  add(Role::EXIT, 2);
  for (const int64_t chains = dice.between(2, 3); std::ssize(chains_) < chains;) add_chain(chains_.size());
  found();
  for (Node& node : nodes_) node.process->start();
}

Cluster::Node& Cluster::add_node(Role::Role role, int number) {
  Node& node =
      nodes_.emplace_back(Node{fleet::node_spec(role, number, fmt::format("host-{}", nodes_.size()))});
  node.process =
      &world_.add_stopped(node.spec.rpc_address(), [this, &node](sim::Process&) { return boot(node); });
  node.process->certify(fleet::identity_of(node.spec, node.process->wall()));
  node.process->set_drift(static_cast<double>(world_.dice().between(-100, 100)));
  return node;
}

void Cluster::add_chain(uint32_t index) {
  sim::Dice& dice = world_.dice();
  lab::SimPath::Settings settings =
      draw_traffic(dice, index == 0 || (options_.tries_carriers && dice.chance(0.2)));
  if (options_.kills_only_leaders) {
    settings = {.seed = settings.seed,
                .rate = 400,
                .tamper = {.attacks = lab::every_attack(), .packets = 0.005, .strays = 0.2}};
  }
  // The path's reroutes and strays take every function to be there.
  const bool may_lose_a_function = dice.chance(0.3) && !options_.kills_only_leaders;
  if (may_lose_a_function) {
    std::erase(settings.tamper.attacks, lab::Attack::kReroute);
    settings.tamper.strays = 0;
  }
  settings.passive = !may_lose_a_function && dice.chance(0.5);
  if (options_.own_dice && dice.chance(0.2)) settings.path.ips_drops = 0.02;
  Chain& chain = chains_.emplace_back(world_, settings, index + 1);
  for (Chain& earlier : std::views::take(chains_, index)) {
    earlier.path.add_neighbour(chain.path);
    chain.path.add_neighbour(earlier.path);
  }
  chain.may_lose_a_function = may_lose_a_function;
  const auto use = [&](Role::Role role, uint64_t number) {
    const std::vector<Node*> taps = nodes_in(role);
    const Node& tap = *taps[number % taps.size()];
    chain.path.add_tap(*tap.process, tap.spec.packet_address());
    return tap.spec.name();
  };

  // Most quiet chains have the busy one's tagger and exit, so that it may carry their MACs.
  const auto use_end = [&](Role::Role role, uint64_t& first) {
    const uint64_t drawn = dice.next();
    if (index == 0) first = drawn;
    return use(role, settings.seed % 4 == 0 ? drawn : first);
  };

  pb::ChainSpec& spec = chain.spec;
  spec.set_tenant(kTenant);
  spec.set_name(fmt::format("chain-{}", index));
  spec.set_vni(index + 1);
  spec.set_flows(settings.flows);
  spec.set_tagger(use_end(Role::TAGGER, first_tagger_));
  for (const lab::FunctionSettings& function : chain.path.layout().functions) {
    pb::FunctionSpec& added = *spec.add_functions();
    added.set_name(function.name);
    added.set_witness(use(Role::WITNESS, index + spec.functions_size()));
    added.set_address(function.name + ":4789");
    added.set_may_drop(function.drop_share > 0);
    added.set_may_send(function.resets);
  }
  spec.set_exit(use_end(Role::EXIT, first_exit_));
  spec.set_egress_address("egress:4789");
}

void Cluster::found() {
  pb::ApplySpecs specs;
  specs.add_tenants()->set_name(kTenant);
  specs.mutable_tenants(0)->set_token_hash(control::hash_token(kTenant));
  for (const Node& node : nodes_) *specs.add_nodes() = node.spec;
  for (const Chain& chain : chains_) *specs.add_chains() = chain.spec;
  const Result<pb::ClusterSeed> seed =
      control::make_seed(specs, fleet::kOperatorToken, replicas_, world_.dice().between(1, 2));
  if (!seed) throw std::logic_error(seed.error().message);
  const pb::ControlCommand first = control::seed_command(*seed, 0, [&] { return world_.dice().next(); });
  founders_ = control::wanted_addresses(first.seed().groups(0));

  raft::Addresses ledgers;
  for (Node* ledger : nodes_in(Role::LEDGER)) {
    const Status founded = control::found_groups(ledger->process->disk(), ledger->spec.name(), first);
    if (!founded) throw std::logic_error(founded.error().message);
    ledgers.push_back(ledger->spec.rpc_address());
  }
  groups_.set_members(control::kControlGroup, ledgers);
}

std::shared_ptr<void> Cluster::boot(Node& node) {
  sim::Process& process = *node.process;
  node::Membership membership{node.spec, founders_, node.cache, [&node](std::string cache, const auto& done) {
                                node.process->offload(
                                    [&node, cache = std::move(cache)] { node.cache = cache; },
                                    [done] { done({}); });
                              }};
  if (control::is_tap(node.spec.role())) return boot_tap(node, membership);
  if (node.spec.role() == Role::VERIFIER)
    return std::make_shared<node::VerifierNode>(process, std::move(membership));
  if (node.spec.role() == Role::GATEWAY)
    return std::make_shared<node::GatewayNode>(process, std::move(membership));
  return std::make_shared<node::LedgerNode>(
      process, process.disk(), std::move(membership), [&process](const Error&) { process.exit(); }, limits_);
}

std::shared_ptr<void> Cluster::boot_tap(Node& node, const node::Membership& membership) {
  sim::Process& process = *node.process;
  for (Chain& chain : chains_) {
    if (!node.handed_over) chain.path.on_start(process);
  }
  const auto send = [this, &process](const lab::SimTap::Sent& sent) {
    chains_[packet::read_vxlan(sent.datagram).value() - 1].path.on_sent(process, sent);
  };
  const auto on_chain = [this, &node](const pb::Chain& chain) {
    if (!node.handed_over) chains_[chain.id() - 1].path.note_new_log(*node.process);
    if (node.spec.role() == Role::TAGGER) chains_[chain.id() - 1].path.set_key(chain.key());
    for (const pb::Function& function : chain.functions()) {
      if (function.witness().node() == node.spec.name())
        chains_[chain.id() - 1].path.note_permissions(*node.process, permissions_of(function));
    }
  };
  const auto program = std::make_shared<TapProgram>(process, membership, send, tap_sizes_, on_chain);
  if (const auto logs = std::exchange(node.handed_over, std::nullopt))
    program->tap.tap().continue_logs(*logs, chain_ids(), process.now());
  return {program, &program->tap};
}

std::set<ChainId> Cluster::chain_ids() const {
  std::set<ChainId> ids;
  while (ids.size() < chains_.size()) ids.insert(ids.size() + 1);
  return ids;
}

void Cluster::reload(Node& node, Nanos waited) {
  if (options_.kills_only_leaders && control::is_tap(node.spec.role())) {
    tap::Tap& leaving = node.process->program<lab::SimTap>()->tap();
    if (waited < tap::Tap::kLongestWaitForMacs && leaving.is_amid_mac(node.process->now())) {
      constexpr Nanos kLookEvery = 20 * kMillisecond;
      return world().after(kLookEvery, [this, &node, waited] { reload(node, waited + kLookEvery); });
    }
    leaving.watched_through(node.process->now(), node.process->now());
    node.handed_over = leaving.save_logs(chain_ids(), node.process->now());
  }
  node.process->restart();
}

std::vector<Cluster::Node*> Cluster::nodes_in(Role::Role role) {
  std::vector<Node*> found;
  for (Node& node : nodes_) {
    if (node.spec.role() == role) found.push_back(&node);
  }
  return found;
}

uint64_t Cluster::evictions() {
  uint64_t evictions = 0;
  for (const Node& node : nodes_) {
    if (control::is_tap(node.spec.role()))
      evictions += node.process->program<lab::SimTap>()->tap().stats().evictions;
  }
  return evictions;
}

std::vector<std::string> Cluster::describe() const {
  std::vector<std::string> lines{
      fmt::format("{} replicas; taps' sockets hold {} datagrams and their logs {} bytes", replicas_,
                  tap_sizes_.socket_datagrams, tap_sizes_.log_bytes)};
  for (const Chain& chain : chains_)
    lines.push_back(fmt::format("{} packets/s, {} taps, on {}", chain.path.settings().rate,
                                chain.path.settings().passive ? "passive" : "inline",
                                chain.spec.ShortDebugString()));
  return lines;
}

std::vector<std::string> Cluster::describe_replicas() {
  std::vector<std::string> lines;
  for (const Node* ledger : nodes_in(Role::LEDGER)) {
    const raft::Host* host = host_of(*ledger);
    for (const raft::GroupId group : host != nullptr ? host->groups() : std::vector<raft::GroupId>()) {
      const raft::ReplicaStatus replica = host->status(group).value();
      lines.push_back(
          fmt::format("group {} on {}: term {}, applied {}, recovering {}, leader '{}', voters {}", group,
                      ledger->spec.name(), replica.term, replica.applied, replica.recovering, replica.leader,
                      fmt::join(replica.voters, " ")));
    }
  }
  std::ranges::sort(lines);
  return lines;
}

void Cluster::send_traffic(Nanos time) {
  for (Chain& chain : chains_) {
    chain.path.begin_traffic(world_.now() + time);
    offer_until(chain, world_.now() + time);
  }
}

void Cluster::offer_until(Chain& chain, Nanos end) {
  if (chain.path.next_offer() >= end) return;
  world_.after(chain.path.next_offer() - world_.now(), [this, &chain, end] {
    chain.path.offer();
    offer_until(chain, end);
  });
}

void Cluster::submit(const pb::ControlCommand& command, std::function<void(bool)> done) {
  client_.submit(command, [done = std::move(done)](const Result<pb::ControlResult>& result) {
    if (done) done(static_cast<bool>(result));
  });
}

raft::Host* Cluster::host_of(const Node& ledger) {
  auto* program = ledger.process->program<node::LedgerNode>();
  return program == nullptr ? nullptr : &program->host();
}

const control::ClusterState* Cluster::state() {
  const control::ClusterState* newest = nullptr;
  for (const Node* ledger : nodes_in(Role::LEDGER)) {
    const raft::Host* host = host_of(*ledger);
    const control::ClusterState* held = host != nullptr ? control::state_on(*host) : nullptr;
    if (held != nullptr && (newest == nullptr || held->revision() > newest->revision())) newest = held;
  }
  return newest;
}

}  // namespace cw::cluster_sim
