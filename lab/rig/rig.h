#pragma once

#include <deque>

#include "lab/path/path.h"
#include "lab/path/tamperer.h"
#include "lab/rig/audit.h"
#include "lab/rig/sim_chain.h"
#include "lab/rig/sim_tap.h"
#include "lab/sim/world.h"
#include "lab/traffic/mix.h"

namespace cw::lab {

// One chain in one thread, from a seed: real taps and a real verifier around a simulated path, with a
// ledger in memory and an exact record of the truth.
class Rig {
 public:
  struct Settings {
    uint64_t seed = 1;
    double rate = 1000;
    Shares shares;
    pb::FlowPolicy flows = pb::FLOWS_AUTO;
    PathConditions path;
    TamperSettings tamper;
    double repeats = 0;  // The share of packets that their sender sends again, identically, within a second.
    Nanos start_up = kSecond;  // From the taps' start to the first packet.
  };

  explicit Rig(const Settings& settings);

  // Sends the mix for this long. Time then stands at its end.
  void run_traffic(Nanos time);

  // Sends one packet now. Those with the same offer and serial are identical.
  void send(const Offer& offer, uint32_t serial, std::optional<Tamper> tamper = {});

  // Lets every verdict come, and checks them all.
  Audit finish();

  // Gives every node a new version of the settings, each within `spread`.
  void change_key(Nanos spread);

  sim::World& world() { return world_; }
  sim::Process& tap(size_t place) { return *taps_[place]; }  // The tagger, each witness, the exit.
  sim::Process& verifier() { return *verifier_; }
  verify::VerifierStats verifier_stats() const;
  MemoryLedger& ledger() { return ledger_; }
  const std::vector<Verdict>& verdicts() { return ledger_.chains[chain_.id()].verdicts; }

  // How far the verifier says that the saved verdicts trail the present.
  Nanos lag();

  double overflow = 0;  // The share of packets that each tap after the tagger loses, and counts.

 private:
  struct Flight {
    static constexpr size_t kForeign = SIZE_MAX;

    std::vector<uint8_t> datagram;
    Offer offer;
    size_t packet = kForeign;
    std::optional<Tamper> tamper;
    bool honest = true;  // Only packets that nothing else befalls are lost or blocked.
  };

  void add_tap(size_t place);
  void on_sent(size_t place, tap::Side side, Bytes datagram);
  void enter_link(size_t link, Flight flight);
  void enter_function(size_t function, Flight flight);
  void deliver(Nanos at, size_t place, tap::Side side, Flight flight);
  void record(Kind kind, size_t link, const Flight& flight);
  Flight make_flight(const Offer& offer, uint32_t serial) const;
  void inject_stray();

  Settings settings_;
  PathSettings path_;
  pb::Chain chain_;
  packet::Digester digester_;  // Of the first key.
  MemoryLedger ledger_;
  sim::World world_;
  Random random_;
  Mix mix_;
  Tamperer tamperer_;
  std::vector<Link> links_;
  std::vector<Function> functions_;
  std::vector<sim::Process*> taps_;
  sim::Process* verifier_ = nullptr;

  History history_;
  std::map<uint32_t, std::deque<Flight>> in_tagger_;  // By fingerprint.
  Flight in_tap_;
  uint32_t serial_ = 0;
  Nanos mix_start_ = 0;
  Nanos next_stray_ = 0;
};

}  // namespace cw::lab
