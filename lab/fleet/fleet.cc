#include "lab/fleet/fleet.h"

#include <cstdlib>

#include "access/identity.h"
#include "control/groups.h"
#include "control/protocol.h"
#include "control/seed.h"
#include "control/spec_rules.h"
#include "control/token.h"
#include "net/authority.h"

namespace cw::fleet {
namespace {

using Role = pb::NodeSpec;

class EmptyMachine final : public raft::StateMachine {
 public:
  Result<std::string> apply(std::string_view, raft::Batch&) override { return std::string(); }
  void reload() override {}
};

struct LedgerProgram {
  LedgerProgram(sim::Process& process, control::LedgerRole::Options options)
      : runtime(process), role(runtime, process.disk(), std::move(options)) {}

  MeteredRuntime runtime;
  control::LedgerRole role;
};

struct AgentProgram {
  std::optional<control::Agent> agent;
  std::map<ChainId, double> packets;
  Nanos counted_at = 0;
  std::map<std::pair<ChainId, std::string>, Nanos> silent_since;  // By chain and tap.

  bool unreached(const pb::Chain& chain, const std::function<bool(const std::string&)>& answers, Nanos now) {
    Nanos least = kForever;
    Nanos most = 0;
    for (const pb::Tap* tap : taps_of(chain)) {
      const std::pair key(chain.id(), tap->node());
      if (answers(tap->node())) silent_since.erase(key);
      const Nanos silence = answers(tap->node()) ? 0 : now - silent_since.try_emplace(key, now).first->second;
      least = std::min(least, silence);
      most = std::max(most, silence);
    }
    return least >= 2 * kSecond || most >= 10 * kSecond;
  }
};

}  // namespace

pb::NodeSpec node_spec(pb::NodeSpec::Role role, int number, const std::string& host) {
  pb::NodeSpec spec;
  spec.set_name(fmt::format("{}-{}", control::role_name(role), number));
  spec.set_role(role);
  spec.set_host(host);
  spec.set_rpc_address(spec.name() + ":7000");
  if (control::is_tap(role)) spec.set_packet_address(spec.name() + ":4789");
  return spec;
}

pb::Identity identity_of(const pb::NodeSpec& node, Nanos issued) {
  return node::identity_for({&node, 1}, issued, io::kDefaultCertificateLife);
}

pb::ChainSpec chain_spec(int number, int server) {
  pb::ChainSpec spec;
  spec.set_tenant("acme");
  spec.set_name(fmt::format("chain-{}", number));
  spec.set_vni(number + 1);
  spec.set_tagger(fmt::format("tagger-{}", server));
  spec.set_exit(fmt::format("exit-{}", server));
  spec.set_egress_address("egress:4789");
  pb::FunctionSpec& firewall = *spec.add_functions();
  firewall.set_name("firewall");
  firewall.set_witness(fmt::format("witness-{}", server));
  firewall.set_address("firewall:4789");
  return spec;
}

Fleet::Fleet(uint64_t seed, const Shape& shape)
    : world_(seed), operator_(world_.add("operator:1")), groups_(operator_), client_(operator_, groups_) {
  pb::ApplySpecs specs;
  specs.add_tenants()->set_name("acme");
  specs.mutable_tenants(0)->set_token_hash(control::hash_token("acme"));
  for (int i = 0; i < shape.ledgers; ++i)
    *specs.add_nodes() = node_spec(Role::LEDGER, i, fmt::format("store-{}", i));
  const pb::ControlCommand first =
      control::seed_command(*control::make_seed(specs, kOperatorToken, shape.replicas, shape.groups), 0,
                            [&] { return operator_.random(); });
  first_addresses_ = control::wanted_addresses(first.seed().groups(0));
  for (const pb::NodeSpec& spec : specs.nodes()) {
    sim::Process& process = add_stopped(spec);
    if (!control::found_groups(process.disk(), spec.name(), first)) std::abort();
    process.start();
  }
  for (int i = 0; i < shape.servers; ++i) {
    const std::string host = fmt::format("server-{}", i);
    std::vector<std::string> seniors;
    if (shape.pooled_verifiers == 0) seniors.push_back(node_spec(Role::VERIFIER, i, host).rpc_address());
    for (const Role::Role role : {Role::TAGGER, Role::WITNESS, Role::EXIT}) {
      const pb::NodeSpec tap = node_spec(role, i, host);
      sim::Process& process = add_stopped(tap);
      nodes_.at(tap.name()).seniors = seniors;
      process.start();
      seniors.push_back(tap.rpc_address());
    }
    if (shape.pooled_verifiers == 0) add(node_spec(Role::VERIFIER, i, host));
  }
  for (int i = 0; i < shape.pooled_verifiers; ++i)
    add(node_spec(Role::VERIFIER, i, fmt::format("pool-{}", i)));
  for (int i = 0; shape.pooled_verifiers == 0 && i < shape.spares; ++i)
    add(node_spec(Role::VERIFIER, 10'000 + i, fmt::format("store-{}", i)));
  add(node_spec(Role::GATEWAY, 0, "front"));
}

void Fleet::add(const pb::NodeSpec& spec) { add_stopped(spec).start(); }

sim::Process& Fleet::add_stopped(const pb::NodeSpec& spec) {
  Node& node = nodes_[spec.name()] = {.spec = spec};
  if (spec.role() == Role::LEDGER) ledgers_.push_back(spec.name());
  node.process = &world_.add_stopped(spec.rpc_address(), [this, &node](sim::Process&) {
    return node.spec.role() == Role::LEDGER ? boot_ledger(node) : boot_agent(node);
  });
  node.process->certify(identity_of(spec));
  return *node.process;
}

void Fleet::Node::save(std::string contents, const std::function<void(const Status&)>& done) {
  const int number = ++saves;
  if (!disk_full) {
    cache = std::move(contents);
    return done({});
  }
  done(fail(Code::kIo, "the disk is full"));
  process->after(kSecond, [=, this] {
    if (number == saves) save(contents, done);
  });
}

std::shared_ptr<void> Fleet::boot_ledger(Node& node) {
  control::LedgerRole::Options options{
      .self = node.spec,
      .ledgers = first_addresses_,
      .make_machine = [](raft::GroupId, const raft::View&) { return std::make_unique<EmptyMachine>(); },
      .stopped = [&node](const Error&) { node.process->exit(); },
      .cache = node.cache,
      .save = std::bind_front(&Node::save, &node)};
  // Its groups hold nothing, so they need hear of no token or retention time.
  options.describe = [](const auto&, pb::ReplicaReport& report) { report.set_orders(UINT64_MAX); };
  options.identity.set_incarnation(node.process->identity().incarnation());
  return std::make_shared<LedgerProgram>(*node.process, std::move(options));
}

std::shared_ptr<void> Fleet::boot_agent(Node& node) {
  const auto program = std::make_shared<AgentProgram>();
  control::AgentHooks hooks{.on_chain = [&node](const pb::ChainRecord&) { ++node.chain_events; },
                            .on_chain_gone = [&self = *program](ChainId id) { self.packets.erase(id); },
                            .save = std::bind_front(&Node::save, &node)};
  if (control::is_tap(node.spec.role())) {
    node.bindings.Clear();
    hooks.on_bindings = [&node](const pb::SavedBindings& kept) {
      *node.bindings.mutable_bindings() = kept.bindings();
    };
    hooks.bindings = [&node] { return node.bindings; };
  }
  if (node.spec.role() == Role::VERIFIER) {
    hooks.report = [this, &node, &self = *program](pb::NodeReport& report) {
      const Nanos elapsed = world_.now() - std::exchange(self.counted_at, world_.now());
      const auto answers = [&](const std::string& tap) {
        const auto found = nodes_.find(tap);
        return !node.cut_off && found != nodes_.end() && !found->second.cut_off && runs(tap);
      };
      for (const auto& [id, record] : self.agent->directory().chains()) {
        pb::NodeReport::ChainLoad& load = *report.add_loads();
        if (control::has_stopped(record) ||
            (record.tagger_stopped() && !answers(record.chain().exit().node())))
          report.add_finished(id);
        if (self.unreached(record.chain(), answers, world_.now())) report.add_unreached(id);
        load.set_chain(id);
        load.set_packets(static_cast<uint64_t>(self.packets[id] += pps_[id] * elapsed / kSecond));
      }
    };
  }
  program->agent
      .emplace(*node.process, node.spec, control::Ways{first_addresses_, node.seniors}, std::move(hooks))
      .start(node.cache, node.process->identity().incarnation());
  return program;
}

std::vector<std::string> Fleet::nodes_on(const std::string& host) const {
  std::vector<std::string> names;
  for (const auto& [name, node] : nodes_) {
    if (node.spec.host() == host) names.push_back(name);
  }
  return names;
}

const control::Agent& Fleet::agent(const std::string& node) {
  if (nodes_.at(node).spec.role() == Role::LEDGER) return ledger(node).agent();
  return *process(node).program<AgentProgram>()->agent;
}

void Fleet::expect_news(const std::string& tap) {
  process(tap).program<AgentProgram>()->agent->expect_news();
}

control::LedgerRole& Fleet::ledger(const std::string& node) {
  return process(node).program<LedgerProgram>()->role;
}

MeteredRuntime& Fleet::meter(const std::string& ledger) {
  return process(ledger).program<LedgerProgram>()->runtime;
}

bool Fleet::runs(const std::string& node) const {
  const auto found = nodes_.find(node);
  return found != nodes_.end() && found->second.process->up() && !found->second.process->paused();
}

std::string Fleet::leader() {
  std::string best;
  raft::Term best_term = 0;
  for (const std::string& name : ledgers_) {
    if (!runs(name) || !ledger(name).host().leads(control::kControlGroup)) continue;
    const raft::Term term = ledger(name).host().status(control::kControlGroup)->term;
    if (term >= best_term) std::tie(best, best_term) = std::pair(name, term);
  }
  return best;
}

const control::ClusterState* Fleet::state() {
  const control::ClusterState* newest = nullptr;
  for (const std::string& name : ledgers_) {
    const control::ClusterState* held = runs(name) ? control::state_on(ledger(name).host()) : nullptr;
    if (held != nullptr && (newest == nullptr || held->revision() > newest->revision())) newest = held;
  }
  return newest;
}

template <typename Answer>
Result<Answer> Fleet::await(const std::function<void(std::function<void(Result<Answer>)>)>& begin) {
  raft::Addresses addresses;
  for (const std::string& name : ledgers_) addresses.push_back(process(name).address());
  groups_.set_members(control::kControlGroup, addresses);
  std::optional<Result<Answer>> answer;
  begin([&](Result<Answer> given) { answer = std::move(given); });
  world_.run_until([&] { return answer.has_value(); }, 60 * kSecond);  // The client gives up long before.
  return *answer;
}

Result<pb::ControlResult> Fleet::submit(const pb::ControlCommand& command) {
  return await<pb::ControlResult>([&](auto done) { client_.submit(command, std::move(done)); });
}

Result<pb::ClusterStatus> Fleet::status(const std::string& node) {
  return await<pb::ClusterStatus>([&](auto done) { client_.status(node, std::move(done)); });
}

bool Fleet::holds_its_chains(const control::ClusterState& state, const std::string& node) {
  const Role::Role role = nodes_.at(node).spec.role();
  const auto& held = agent(node).directory().chains();
  const std::set<ChainId>& work = state.work(node).chains;
  const bool holds_all = control::syncs_with_leader(role);
  if (held.size() != (holds_all ? state.chains().size() : work.size())) return false;
  return std::ranges::all_of(held, [&](const auto& entry) {
    const auto& [id, copy] = entry;
    const pb::ChainRecord* record = state.chain(id);
    if (record == nullptr || (!holds_all && !work.contains(id))) return false;
    if (role == Role::LEDGER) return copy.assignment() == record->assignment();
    return copy.chain().version() == record->chain().version() &&
           copy.chain().removed() == record->chain().removed() &&
           (control::is_tap(role) || copy.assignment() == record->assignment());
  });
}

bool Fleet::in_step() {
  const control::ClusterState* current = state();
  if (current == nullptr || leader().empty() || !current->unplaced().empty()) return false;
  const auto stranded = [&](const std::string& name) {
    return !runs(name) && !current->work(name).chains.empty();
  };
  if (std::ranges::any_of(current->verifiers(), stranded)) return false;
  return std::ranges::all_of(nodes_, [&](const auto& entry) {
    const std::string& name = entry.first;
    if (!runs(name)) return true;
    return current->node(name) != nullptr && agent(name).synced_at() != kLongAgo &&
           holds_its_chains(*current, name);
  });
}

Nanos Fleet::time_until(const std::function<bool()>& done, Nanos limit, Nanos step) {
  const Nanos start = world_.now();
  while (!done()) {
    if (world_.now() - start >= limit) return kForever;
    world_.run_for(step);
  }
  return world_.now() - start;
}

Nanos Fleet::time_until_in_step(Nanos limit, Nanos step) {
  return time_until([this] { return in_step(); }, limit, step);
}

}  // namespace cw::fleet
