#include "lab/rig/rig.h"

namespace cw::lab {
namespace {

constexpr Nanos kWindDown = 20 * kSecond;

}  // namespace

Rig::Rig(const Settings& settings)
    : world_(settings.seed),
      path_(world_, settings, 1),
      chain_(sim_chain(1, path_.layout(), settings.flows, settings.seed)) {
  for (size_t place = 0; place < path_.places(); ++place) add_tap(place);
  chain_.set_added_at(path_.now());
  ledger_.now = [this] { return path_.now(); };
  verifier_ = &world_.add("verifier:1", [this](sim::Process& process) {
    auto program = std::make_shared<SimVerifier>(process, ledger_);
    program->service.assign(chain_, 1, 1);
    return program;
  });
  world_.run_for(settings.start_up);
  path_.begin_traffic();
}

void Rig::add_tap(size_t place) {
  sim::Process& added = world_.add_stopped(sim_tap_address(place), [=, this](sim::Process& process) {
    path_.on_start(process);
    auto program = std::make_shared<SimTap>(
        process, sim_tap_role(place, path_.layout()), sim_tap_name(place),
        [this, &process](const SimTap::Sent& sent) { path_.on_sent(process, sent); },
        SimTap::Sizes{.log_bytes = log_bytes});
    pb::Chain settings = chain_;
    settings.set_remembered(verifier_ != nullptr);
    program->set_chain(settings);
    return program;
  });
  path_.add_tap(added, sim_tap_name(place) + ":2");
  added.start();
  if (place > 0) added.set_drift(path_.random().between(-100, 100));
}

void Rig::run_traffic(Nanos time) {
  const Nanos end = world_.now() + time;
  for (;;) {
    const Nanos next = std::min(path_.next_offer(), end);
    world_.run_for(std::max<Nanos>(0, next - world_.now()));
    if (next == end) return;
    path_.offer();
  }
}

void Rig::change_key(Nanos spread) {
  Random& random = path_.random();
  chain_.set_version(chain_.version() + 1);
  chain_.set_key(sim_chain(1, path_.layout(), chain_.flows(), random.bits()).key());
  const auto soon = [&] { return static_cast<Nanos>(random.below(spread)); };
  for (size_t place = 0; place < path_.places(); ++place) {
    tap(place).after(soon(), [=, this] {
      tap(place).program<SimTap>()->set_chain(chain_);
      path_.note_new_log();
    });
  }
  verifier_->after(soon(), [this] { verifier_->program<SimVerifier>()->service.assign(chain_, 1, 1); });
}

verify::VerifierStats Rig::verifier_stats() const {
  return verifier_->program<SimVerifier>()->service.stats();
}

Nanos Rig::lag() {
  const VerdictSink::Completeness& completeness = ledger_.chains[chain_.id()].completeness;
  return completeness ? verifier_->now() - completeness() : kForever;
}

Audit Rig::finish() {
  world_.run_for(kWindDown);
  return audit(path_.history(), ledger_.chains[chain_.id()]);
}

}  // namespace cw::lab
