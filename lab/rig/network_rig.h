#pragma once

#include <deque>
#include <set>

#include "base/selector.h"
#include "lab/rig/sim_chain.h"
#include "lab/rig/sim_tap.h"
#include "lab/sim/world.h"
#include "lab/traffic/mix.h"

namespace cw::lab {

// One chain on a provider's network, in one thread and from a seed: real taps and a real verifier around
// stages that have several instances. Packets pass a tap that is down.
class NetworkRig {
 public:
  // As in base/stages.h. Every function is a router.
  struct Stage {
    std::string name;
    int instances = 1;  // Named a, b, c. Each is listed, and gets its share of the connections.
    bool routed = false;
    double blocks = 0;  // The share that it drops by policy.
    std::vector<std::string> select;
    bool mirror = false;
    std::string proxies;  // A selector. It makes these packets anew, and may drop and send only them.

    // The entry's: half the connections take the way back. If they are apart, instance a of each end has only
    // the forward direction, and b only the other.
    enum Ways : uint8_t { kOne, kTogether, kApart } ways = kOne;
  };

  // What the link to a stage does to a packet of its own connection. A reroute leads round that stage.
  struct Deed {
    Kind kind = Kind::kDrop;
    int stage = 1;
    bool back = false;
    bool inside = false;  // The function does it instead. That is no reroute.
    bool routes = false;  // A modification is only what a router does.
  };

  struct Done : Deed {
    Connection connection;
    Nanos time = 0;
    int from = 0;  // The instances at the ends of its link.
    int to = 0;
    bool found = false;
    bool is_over = false;  // Its connection's later packets are left alone.
  };

  struct Report {
    std::vector<std::string> wrongs;
    std::vector<std::string> findings;  // Such as "drop ids[b]>exit".
    std::vector<Done> hidden;           // With no finding, in a time that is told as of unknown contents.
    uint64_t sent = 0;
    uint64_t in_blocks = 0;
    uint64_t unlabelled_copies = 0;
  };

  NetworkRig(uint64_t seed, std::vector<Stage> stages, double rate = 1000);

  void run_traffic(Nanos time);
  void tamper(Deed deed);
  void follow_last_deed();  // With an honest packet of its connection, once that deed is done.
  // Each link of the way back takes so much longer. Call it before any traffic.
  void slow_way_back(Nanos delay) { back_delay_ = delay; }
  // The function sends a UDP packet of its own on the way back.
  void answer_from(int stage);
  // Or an ICMP packet on the way forward, which only a witness that is down can let pass as its own.
  void reject_at(int stage);

  // As while a guest migrates, the last link delivers each packet to the exit's instances a and b.
  void copy_to_both_exits(bool does, Nanos copy_lags = 0) {
    is_copying_ = does;
    copy_lags_ = copy_lags;
  }

  // Such a copy passes so many more routers than its packet.
  void lengthen_copies_way(int routers) { copys_routers_ = routers; }
  void send_heartbeat();  // Each has the same bytes.

  // The stage's packets go to these instances from now on.
  void steer(int stage, std::vector<int> instances) { stages_[stage].steered = std::move(instances); }

  // The settings list these. The taps hear at once, and the verifier so much later.
  void list(int stage, const std::vector<int>& instances, Nanos verifier_lag = 0);
  void change_key();
  void change(const std::function<void(pb::Chain&)>& edit, Nanos verifier_lag = 0);  // With a new version.

  // A deaf tap hears of no change, and still answers its verifier.
  void set_deaf(int stage, int instance, bool is_deaf);
  // Its packets go on passing, as they do a tagger in the kernel.
  void remove();

  // Lets every verdict come, and holds them against what was done.
  Report finish();

  // Of the packets in blocks that lie wholly between these times of the world.
  double clean_share(Nanos from, Nanos to) const;
  Nanos lag();  // As in Rig.

  sim::World& world() { return world_; }
  sim::Process& tap(int stage, int instance);
  sim::Process& verifier() { return *verifier_; }
  const std::vector<Verdict>& verdicts() const { return ledger_.chains.at(settings_.id()).verdicts; }
  const std::string& saved_mark() const { return ledger_.chains.at(settings_.id()).saved.mark; }

 private:
  struct Running : Stage {
    Selection selection{select};
    std::vector<int> steered;
    std::map<int, Link> links;  // To each instance.
  };

  struct Flight {
    std::vector<uint8_t> datagram;
    Connection connection;
    Done* deed = nullptr;
    bool back = false;
    int maker = -1;  // The stage of the function that made it.
  };

  int last_stage() const { return static_cast<int>(stages_.size()) - 1; }
  int next_stage(int stage, bool back) const;
  int stage_before(int stage, bool back) const;
  bool passes(int stage, const Connection& packet, bool back) const;
  bool faces(int stage, int instance, bool back) const;
  Flight flight_of(std::vector<uint8_t> datagram);
  int choose(int stage, const Flight& flight) const;
  void set_instances(int stage, const std::vector<int>& instances);
  void publish(Nanos verifier_lag);
  pb::Chain::Made made_now() const;
  static Offer offer_of_deed(size_t number, bool back);
  Flight make_flight(const Offer& offer);
  void send(const Flight& flight);
  void leave_tagger(int instance, Bytes datagram);
  void cross_link(int stage, int from, Flight flight);
  void arrive(int stage, int instance, Flight flight);
  void leave_function(int stage, int instance, Flight flight);
  void watch(int stage, int instance, tap::Side side, const Flight& flight);
  std::string name_at(int stage, int instance) const;
  bool explains(const Done& deed, const Finding& finding) const;
  bool account_for(const Finding& finding);

  MemoryLedger ledger_;
  sim::World world_;
  Random random_;
  Mix mix_;
  std::vector<Running> stages_;
  pb::Chain settings_;
  pb::ChainRecord record_;
  pb::ChainRecord verifier_record_;  // As far as that has heard.
  std::map<std::pair<int, int>, sim::Process*> taps_;
  std::set<std::pair<int, int>> deaf_;
  sim::Process* verifier_ = nullptr;
  std::deque<Done> deeds_;
  Nanos wall_offset_ = 0;  // From the world's time.
  Nanos back_delay_ = 0;
  Nanos copy_lags_ = 0;
  int copys_routers_ = 0;
  Nanos mix_start_ = 0;
  uint32_t serial_ = 0;
  uint64_t sent_ = 0;
  bool is_copying_ = false;
  std::optional<Flight> heartbeat_;
  uint64_t copies_ = 0;
};

}  // namespace cw::lab
