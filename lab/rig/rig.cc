#include "lab/rig/rig.h"

#include "packet/vxlan.h"

namespace cw::lab {
namespace {

constexpr Nanos kWindDown = 20 * kSecond;

const pb::Tap& tap_at(const pb::Chain& chain, size_t place) {
  if (place == 0) return chain.tagger();
  return std::cmp_less_equal(place, chain.functions_size()) ? chain.functions(place - 1).witness()
                                                            : chain.exit();
}

}  // namespace

Rig::Chain::Chain(sim::World& world, const Settings& given, ChainId id)
    : path(world, given, id), settings(sim_chain(id, path.layout(), given.flows, given.seed)) {
  settings.set_carries(given.carries);
  if (given.has_queue) settings.mutable_tagger()->add_queues("uplink");
  if (id == 1) return;
  for (pb::Function& function : *settings.mutable_functions()) {
    pb::Tap& witness = *function.mutable_witness();
    for (std::string* name :
         {witness.mutable_node(), witness.mutable_rpc_address(), witness.mutable_packet_address()})
      name->insert(0, fmt::format("chain{}-", id));
  }
}

Rig::Rig(const Settings& settings, const std::vector<Settings>& neighbours)
    : world_(settings.seed), edition_(settings.edition) {
  chains_.emplace_back(world_, settings, 1);
  for (const Settings& neighbour : neighbours) chains_.emplace_back(world_, neighbour, chains_.size() + 1);
  for (Chain& chain : chains_) {
    for (size_t place = 0; place < chain.path.places(); ++place) add_tap(chain, place);
    chain.settings.set_added_at(chain.path.now());
    *chain.record.mutable_chain() = chain.settings;
  }
  ledger_.now = [this] { return path().now(); };
  verifier_ = &add_verifier("verifier:1", false);
  world_.run_for(settings.start_up);
  for (Chain& chain : chains_) chain.path.begin_traffic();
}

void Rig::add_tap(Chain& owner, size_t place) {
  const pb::Tap& named = tap_at(owner.settings, place);
  if (sim::Process* shared = world_.find(named.rpc_address()))
    return owner.path.add_tap(*shared, named.packet_address());

  sim::Process& added = world_.add_stopped(named.rpc_address(), [=, this, &owner](sim::Process& process) {
    auto program = std::make_shared<SimTap>(
        process, sim_tap_role(place, owner.path.layout()), named.node(),
        [this, &process](const SimTap::Sent& sent) { pass_on(process, sent); },
        SimTap::Sizes{.log_bytes = log_bytes});
    for (Chain& chain : chains_) {
      chain.path.on_start(process);
      pb::Chain settings = chain.settings;
      settings.set_remembered(verifier_ != nullptr);
      program->set_chain(settings);
    }
    return program;
  });
  owner.path.add_tap(added, named.packet_address());
  added.start();
  if (place > 0) added.set_drift(owner.path.random().between(-100, 100));
}

void Rig::pass_on(sim::Process& process, const SimTap::Sent& sent) {
  path(packet::read_vxlan(sent.datagram).value() - 1).on_sent(process, sent);
}

sim::Process& Rig::add_verifier(const std::string& address, bool second) {
  return world_.add(address, [=, this](sim::Process& process) {
    auto program = std::make_shared<SimVerifier>(process, ledger_, spills, edition_);
    for (const Chain& chain : chains_) {
      if (chain.moved == second) program->assign(chain.record, second ? 2 : 1);
    }
    return program;
  });
}

void Rig::move(size_t chain) {
  if (second_verifier_ == nullptr) second_verifier_ = &add_verifier("verifier2:1", true);
  chains_[chain].moved = true;
  const pb::ChainRecord& record = chains_[chain].record;
  verifier_->after(0, [&] { verifier_->program<SimVerifier>()->service.unassign(record.chain().id()); });
  second_verifier_->after(kMillisecond, [&] { second_verifier_->program<SimVerifier>()->assign(record, 2); });
}

void Rig::run_traffic(Nanos time) {
  const Nanos end = world_.now() + time;
  const auto next_offer = [](const Chain& chain) {
    return chain.silent ? kForever : chain.path.next_offer();
  };
  for (;;) {
    Chain& first = *std::ranges::min_element(chains_, {}, next_offer);
    const Nanos next = std::min(next_offer(first), end);
    world_.run_for(std::max<Nanos>(0, next - world_.now()));
    if (next == end) return;
    first.path.offer();
  }
}

void Rig::change_key(Nanos spread) {
  Random& random = path().random();
  pb::Chain& chain = chains_[0].settings;
  chain.set_version(chain.version() + 1);
  chain.set_key(sim_chain(1, path().layout(), chain.flows(), random.bits()).key());
  record_change(chains_[0].record, chain, verifier_->wall());
  const auto soon = [&] { return static_cast<Nanos>(random.below(spread)); };
  for (size_t place = 0; place < path().places(); ++place) {
    tap(place).after(soon(), [this, place, &chain] {
      tap(place).program<SimTap>()->set_chain(chain);
      path().note_new_log(tap(place));
    });
  }
  verifier_->after(soon(), [this] { verifier_->program<SimVerifier>()->assign(chains_[0].record); });
}

verify::VerifierStats Rig::verifier_stats() const {
  return verifier_->program<SimVerifier>()->service.stats();
}

Nanos Rig::lag() {
  const VerdictSink::Completeness& completeness = saved().completeness;
  return completeness ? verifier_->now() - completeness() : kForever;
}

Audit Rig::finish() {
  world_.run_for(kWindDown);
  print_if_asked(list_acts(history()), verdicts());
  return audit_of(0);
}

Audit Rig::audit_of(size_t chain) { return audit(path(chain).history(), saved(chain)); }

}  // namespace cw::lab
