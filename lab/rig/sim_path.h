#pragma once

#include <deque>
#include <set>

#include "base/permissions.h"
#include "lab/path/path.h"
#include "lab/path/tamperer.h"
#include "lab/rig/audit.h"
#include "lab/rig/sim_tap.h"
#include "lab/sim/world.h"
#include "lab/traffic/repeater.h"

namespace cw::lab {

// One chain's traffic, links, functions and tampering around simulated taps, with an exact record of what
// befell each packet. Chains may share taps.
class SimPath {
 public:
  // The taps' own troubles, as shares of the packets at each.
  struct Mishaps {
    double failed_sends = 0;
    double unlogged = 0;       // At passive taps, whose rings are full.
    size_t unlogged_from = 0;  // The first place at which that happens.

    // The share of tamperings that the link tries to cover, with junk for the next tap to shed, and with a
    // neighbour's packets that are shed or cannot be sent on.
    double provoked = 0;
  };

  struct Settings {
    uint64_t seed = 1;
    double rate = 1000;
    Shares shares;
    pb::FlowPolicy flows = pb::FLOWS_AUTO;
    pb::Carries carries = pb::CARRIES_ALL;
    PathConditions path;
    TamperSettings tamper;
    double repeats = 0;  // The share of packets that their sender sends again, identically, within a second.
    double repeat_patterns = 0;  // The share that a Repeater takes up.

    // Witnesses and the exit only watch, in an order that may differ slightly, and packets pass any tap that
    // is down. The chain must keep its functions.
    bool passive = false;
    bool has_queue = false;  // The operator has declared one on the first link.
    Mishaps mishaps;
    Nanos start_up = kSecond;    // From the taps' start to the first packet.
    Edition edition = kEdition;  // The cluster's, as its verifiers have heard.
  };

  SimPath(sim::World& world, const Settings& settings, uint32_t vni);

  // Add the tagger, each witness and the exit, in order. Each one's program must be a SimTap.
  void add_tap(sim::Process& process, const std::string& packet_address);
  // Call these when any tap starts, and when one sends a datagram with this chain's VNI.
  void on_start(const sim::Process& process);
  void on_sent(const sim::Process& process, const SimTap::Sent& sent);

  // The mix and the strays count from now. Call offer() at each next_offer(), which is on the world's clock.
  // No repeat is sent after `end`.
  void begin_traffic(Nanos end = kForever);
  Nanos next_offer() const {
    return std::min(std::min(mix_.next_time(), kForever / 2) + mix_start_, next_stray_);
  }
  void offer();

  // Sends one packet now. Those with the same offer and serial are identical.
  void send(const Offer& offer, uint32_t serial, std::optional<Tamper> tamper = {}, bool repeat = false);

  // The first function keeps what it gets in this time until its end. The history does not show it.
  void stall_firewall(Nanos time) { firewall_wakes_ = world_.now() + time; }

  // From now on the first link holds each packet up to this long, at random and in order.
  void jam(Nanos most) { jam_ = most; }

  // From now on a queue on the first link drops this share of the packets, and the tagger reports its count.
  void congest(double share) { congestion_ = share; }
  uint64_t lost_in_queue() const { return lost_in_queue_; }

  // Puts a forged packet on the link after that place.
  void inject(const Offer& offer, uint32_t serial, size_t from);

  // Call it when the tagger takes a key other than the rig's first, since the key decides whose tags collide.
  void set_key(const std::string& key) { digester_ = packet::Digester(*Key::from_bytes(key)); }

  void note_pause(const sim::Process& process, Nanos time);
  // Call it when any tap takes the chain's settings, since it then begins a new log.
  void note_new_log(const sim::Process& process);

  // The taps' sockets are shared with this chain, so each one's overflows excuse the other's losses.
  void add_neighbour(SimPath& neighbour) { neighbours_.push_back(&neighbour); }

  void set_mishaps(const Mishaps& mishaps) { settings_.mishaps = mishaps; }
  // The witness at this place may be told that its function has `normalize`.
  void set_tied(size_t place) {
    taps_[place].is_tied = true;
    taps_[place].normalizes_until = kForever;
  }
  // Call it when a witness takes the chain's settings.
  void note_permissions(const sim::Process& witness, Permissions permissions);

  // The share of packets that each tap after the tagger loses, and counts.
  void set_overflow(double share) { overflow_ = share; }

  const Settings& settings() const { return settings_; }
  const PathSettings& layout() const { return layout_; }
  size_t places() const { return functions_.size() + 2; }
  sim::Process& tap(size_t place) const { return *taps_[place].process; }
  Random& random() { return random_; }

  History history() const;
  Nanos now() const { return tap(0).steady_wall(); }  // The history's clock.

 private:
  struct Flight {
    static constexpr size_t kForeign = History::kNoPacket;

    std::vector<uint8_t> datagram;
    Offer offer;
    size_t packet = kForeign;
    std::optional<size_t> injection;  // Its act.
    std::optional<size_t> reroute;    // The same, until it reaches a tap.
    std::optional<Tamper> tamper;
    bool repeat = false;
    bool honest = true;  // Only packets that nothing else befalls are lost or blocked.
  };

  struct Place {
    sim::Process* process;
    std::string packet_address;
    std::multimap<std::pair<tap::Side, uint32_t>, Flight> inside;  // By fingerprint, oldest first.
    size_t unread = 0;                                             // In a paused passive tap's ring.
    bool is_tied = false;
    Nanos normalizes_until = kLongAgo;  // On the world's clock.
    std::set<uint32_t> flagged;         // The serials that have come with VXLAN flags.
    uint64_t evictions = 0;
    Nanos looked_at = kLongAgo;  // It was up then, and had had so many.
  };

  // From one place to a later one: the next, unless a function has been taken out.
  struct Leg {
    size_t from;
    size_t to;
  };

  bool passive(size_t place) const { return settings_.passive && place > 0; }

  std::optional<History::Blindness> unnoted_blindness(size_t place) const;
  void look_at_log(size_t place);
  void send_again(const Offer& offer, uint32_t serial, Nanos after);
  void leave_tap(size_t place, tap::Side side, size_t next_place, Flight flight);
  void enter_link(Leg leg, Flight flight);
  void tamper(Leg leg, Nanos at, Flight flight);
  void enter_function(size_t function, Flight flight);
  void deliver(Nanos at, size_t place, tap::Side side, Flight flight);
  void enter_tap(size_t place, tap::Side side, Flight flight);
  void watch(size_t place, tap::Side side, const Flight& flight);
  void note_reappearance(Flight& flight);
  void note_logged(const Flight& flight);
  void add_lapse(size_t place, tap::Lapse lapse, bool allowed);
  void note_full_socket(sim::Process& process, uint64_t packets);
  void provoke(Leg leg);
  void record(Kind kind, Leg leg, const Flight& flight);
  void record_injection(Leg leg, Flight& flight);
  Flight make_flight(const Offer& offer, uint32_t serial) const;
  void inject_stray();

  sim::World& world_;
  Settings settings_;
  PathSettings layout_;
  uint32_t vni_;
  packet::Digester digester_;
  Random random_;
  Mix mix_;
  Tamperer tamperer_;
  Repeater repeater_;
  Random mishaps_;
  std::vector<SimPath*> neighbours_;
  std::vector<Link> links_;
  std::vector<Function> functions_;
  std::vector<Place> taps_;
  Nanos firewall_wakes_ = kLongAgo;
  Nanos jam_ = 0;
  Nanos jammed_until_ = kLongAgo;
  double overflow_ = 0;
  double congestion_ = 0;
  uint64_t lost_in_queue_ = 0;

  History history_;
  uint32_t serial_ = 0;
  Nanos mix_start_ = 0;
  Nanos traffic_end_ = kForever;
  Nanos next_stray_ = 0;
};

}  // namespace cw::lab
