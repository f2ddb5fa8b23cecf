#pragma once

#include "lab/rig/sim_chain.h"
#include "lab/rig/sim_path.h"

namespace cw::lab {

// Chains in one thread, from a seed: real taps and a real verifier around simulated paths, with a ledger in
// memory and an exact record of the truth. They share a tagger and an exit, and each has its own witnesses.
// Most runs have one chain, so a call that names none means the first.
class Rig {
 public:
  using Settings = SimPath::Settings;

  // The first chain's settings give the world's seed and start-up.
  explicit Rig(const Settings& settings, const std::vector<Settings>& neighbours = {});

  // Sends the mix for this long. Time then stands at its end.
  void run_traffic(Nanos time);

  // Sends one packet now. Those with the same offer and serial are identical.
  void send(const Offer& offer, uint32_t serial, std::optional<Tamper> tamper = {}, size_t chain = 0) {
    path(chain).send(offer, serial, tamper);
  }

  void inject(const Offer& offer, uint32_t serial, size_t link) { path().inject(offer, serial, link); }

  void stall_firewall(Nanos time) { path().stall_firewall(time); }

  void jam(size_t chain, Nanos most) { path(chain).jam(most); }

  void congest(double share) { path().congest(share); }
  uint64_t lost_in_queue() { return path().lost_in_queue(); }

  // From now on the chain's mix sends nothing.
  void silence(size_t chain) { chains_[chain].silent = true; }

  // Gives the chain to a second verifier.
  void move(size_t chain);

  // Lets every verdict come, and checks the first chain's.
  Audit finish();
  Audit audit_of(size_t chain);

  // Gives every node a new version of the settings, each within `spread`.
  void change_key(Nanos spread);

  sim::World& world() { return world_; }
  sim::Process& tap(size_t place, size_t chain = 0) { return path(chain).tap(place); }  // The tagger is 0.
  sim::Process& verifier() { return *verifier_; }
  verify::VerifierStats verifier_stats() const;
  SimPath& path(size_t chain = 0) { return chains_[chain].path; }
  History history() const { return chains_[0].path.history(); }
  MemoryLedger& ledger() { return ledger_; }
  MemoryLedger::Chain& saved(size_t chain = 0) { return ledger_.chains[chains_[chain].settings.id()]; }
  const std::vector<Verdict>& verdicts(size_t chain = 0) { return saved(chain).verdicts; }

  // How far the verifier says that the saved verdicts trail the present.
  Nanos lag();

  size_t log_bytes = tap::kDefaultLogBytes;  // For each tap that starts from now on.
  bool spills = false;                       // As in SimVerifier, for each that starts from now on.
  void set_overflow(double share) { path().set_overflow(share); }

 private:
  struct Chain {
    Chain(sim::World& world, const Settings& given, ChainId id);

    SimPath path;
    pb::Chain settings;
    pb::ChainRecord record;
    bool moved = false;
    bool silent = false;
  };

  void add_tap(Chain& owner, size_t place);
  void pass_on(sim::Process& process, const SimTap::Sent& sent);
  sim::Process& add_verifier(const std::string& address, bool second);

  MemoryLedger ledger_;
  sim::World world_;
  Edition edition_;
  std::deque<Chain> chains_;  // By id, from 1.
  sim::Process* verifier_ = nullptr;
  sim::Process* second_verifier_ = nullptr;
};

}  // namespace cw::lab
