#pragma once

#include "lab/rig/sim_chain.h"
#include "lab/rig/sim_path.h"

namespace cw::lab {

// One chain in one thread, from a seed: real taps and a real verifier around a simulated path, with a
// ledger in memory and an exact record of the truth.
class Rig {
 public:
  using Settings = SimPath::Settings;

  explicit Rig(const Settings& settings);

  // Sends the mix for this long. Time then stands at its end.
  void run_traffic(Nanos time);

  // Sends one packet now. Those with the same offer and serial are identical.
  void send(const Offer& offer, uint32_t serial, std::optional<Tamper> tamper = {}) {
    path_.send(offer, serial, tamper);
  }

  void inject(const Offer& offer, uint32_t serial, size_t link) { path_.inject(offer, serial, link); }

  void stall_firewall(Nanos time) { path_.stall_firewall(time); }

  // Lets every verdict come, and checks them all.
  Audit finish();

  // Gives every node a new version of the settings, each within `spread`.
  void change_key(Nanos spread);

  sim::World& world() { return world_; }
  sim::Process& tap(size_t place) { return path_.tap(place); }  // The tagger, each witness, the exit.
  sim::Process& verifier() { return *verifier_; }
  verify::VerifierStats verifier_stats() const;
  History history() const { return path_.history(); }
  MemoryLedger& ledger() { return ledger_; }
  const std::vector<Verdict>& verdicts() { return ledger_.chains[chain_.id()].verdicts; }

  // How far the verifier says that the saved verdicts trail the present.
  Nanos lag();

  size_t log_bytes = tap::kDefaultLogBytes;  // For each tap that starts from now on.
  void set_overflow(double share) { path_.set_overflow(share); }

 private:
  void add_tap(size_t place);

  MemoryLedger ledger_;
  sim::World world_;
  SimPath path_;
  pb::Chain chain_;
  sim::Process* verifier_ = nullptr;
};

}  // namespace cw::lab
