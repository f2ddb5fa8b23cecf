#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <queue>
#include <set>

#include "lab/check/connection_ids.h"
#include "lab/check/histogram.h"
#include "lab/path/path.h"
#include "lab/station/delay_line.h"
#include "lab/station/recorder.h"
#include "lab/traffic/mix.h"
#include "lab/traffic/recording.h"
#include "lab/traffic/repeater.h"
#include "os/udp.h"
#include "packet/vxlan.h"

namespace cw::lab {

// Where a stage sends.
struct NextHop {
  io::Endpoint endpoint;
  bool singly = false;  // The tap there gets its packets one at a time, and never in trains.

  bool operator==(const NextHop&) const = default;
};

// A chain's traffic, and the part of its path that one station plays.
struct Route {
  uint32_t vni = 0;
  double rate = 0;
  uint64_t seed = 0;

  // A chain's home has its source, its first link, its sink and its truth.
  bool home = true;
  Stages stages;
  bool spread = false;        // Part of the path is on other machines.
  std::vector<NextHop> next;  // By stage. The sink's is the tagger, for the source.

  std::shared_ptr<const Recording> recording;  // If set, it is sent in place of the mix.
  Shares shares;
  ConnectionIds connection_ids;
  std::vector<std::pair<Nanos, Tamper>> script;  // Each is done once, this long after the start. In order.

  // If set, it has its rate only between these times after the start, and otherwise a sixteenth of it.
  std::optional<std::pair<Nanos, Nanos>> flood;
};

struct StationSettings {
  PathSettings path;
  TamperSettings tamper;
  std::vector<Route> routes;
  uint64_t seed = 0;
  Nanos start = 0;  // The sources send from here to `stop`.
  Nanos stop = kForever;
  double repeats = 0;            // The share of made-up packets that a Repeater takes up.
  bool taps_only_watch = false;  // Those after the tagger are in the kernel, and so hold no packet.
};

// Plays all the sources, links, functions and sinks of one server, which its chains share. It does no I/O.
//
// A station that is called late, or only once a tick, would add jitter of its own at every stage. So it takes
// a packet's lateness off the packet's next delay. What the taps add stays.
//
// Each stage may have a thread of its own. The sink's also calls generate() and take_truth().
class Station {
 public:
  // Takes VXLAN datagrams. Those from one stage with the same `order` must stay in order.
  class Outlet {
   public:
    virtual ~Outlet() = default;
    virtual void send(Stage from, const NextHop& to, Bytes datagram, uint64_t order) = 0;
  };

  Station(StationSettings settings, Outlet& outlet);

  // Lets this station follow, and tamper with, the packets of chains whose home is `home`. Without it, their
  // truth knows nothing of the stages here. Call it before either station runs.
  void follow_chains_of(Station& home);

  // A datagram reached a stage's socket at `time`. It may be altered.
  void receive(Stage stage, std::span<uint8_t> datagram, Nanos time);

  // The same for a batch that was read by `now`, and whose times lack `offset`. It is quicker, since it
  // fetches their flights together.
  void receive(Stage stage, std::span<const io::Datagram> datagrams, Nanos offset, Nanos now);

  // The stage's own socket discarded packets that reached it between these times. A stage that is behind
  // learns of that much later.
  void note_overflow(Stage stage, Nanos from, Nanos until);
  void note_failed_send(Nanos now);

  // The stage has been given all that reached its socket by this time, and the overflows. If this is never
  // called, it is never behind.
  void note_read(Stage stage, Nanos through) { posts_[stage].read_through.set(through); }

  // Each sends what is due. The packets of release() stay where they lie until the station is next called for
  // that stage.
  void release(Stage stage, Nanos now);

  // What release() gave out has really left by now. The lab may have been stopped since it read its clock.
  void note_sent(Stage stage, Nanos now);  // Call it after each release().
  void generate(Nanos now);
  Nanos next_due(Stage stage) const;  // The sink's is the sources'.

  // Calls back for the next `chains` home chains in turn, or for all if there are no more. With a `now` of
  // kForever, it gives up on all that they have in flight.
  void take_truth(Nanos now, size_t chains, const std::function<void(uint32_t vni, Truth)>& take);
  size_t home_chains() const { return home_chains_.size(); }

  // Packets that were not sent because the station could not keep up with its sources.
  uint64_t shed() const { return shed_; }

  // How late the last link sent each packet, which is all that the station adds to the model's delay.
  const Histogram& lateness() const { return lateness_; }

 private:
  using Way = std::vector<const NextHop*>;  // Where each stage sends.

  // What every stage reads comes first.
  struct alignas(64) Chain {
    Chain(Route from, Station& station)
        : route(std::move(from)),
          station(station),
          recorder(!route.recording, station.sink_, route.spread, station.settings_.taps_only_watch),
          mix(route.home && !route.recording ? route.rate : 0, route.seed, route.shares) {}

    bool takes(Stage stage, Bytes datagram) const;

    // Whether any station follows the packets at that stage. The chain must have a `home`.
    bool followed(Stage stage) const { return home->players[stage] != nullptr; }

    const Way* next = nullptr;
    Chain* home = nullptr;  // The chain as its home has it, if this station follows its packets.
    Route route;
    Station& station;

    // The rest is used only at home.
    std::array<Chain*, Stages().size()> players{};  // The chain as the station of each stage has it.
    size_t scripted = 0;
    Nanos restamped = 0;  // When its last packet leaves a link that restamps.
    Recorder recorder;
    alignas(64) Mix mix;
    size_t replayed = 0;
  };

  struct Held {
    Chain* chain;
    const NextHop* next;
    Flight* flight;  // May be null, and may have gone to another packet if this one was given up on.
    uint32_t serial;
    uint32_t wait_us;  // From when it came until it is due. A packet that came later can add seconds to that.
  };

  // A packet that a link gets from another stage's thread.
  struct Detour {
    Chain* chain;
    Flight* flight;  // Null for an injection.
    Nanos time;
    std::vector<uint8_t> datagram;
  };

  struct Copy {
    Chain* chain;
    Offer offer;
    uint32_t serial;  // The original's.
  };

  struct Leaving {
    Recorder* recorder;
    uint32_t serial;
    bool has_flight;
    Nanos since;
  };

  struct Loss {
    Nanos from;
    Nanos until;
  };

  // What one stage's thread works on.
  struct alignas(64) Post {
    std::optional<Link> link;
    std::optional<Function> function;
    DelayLine<Held> line;

    // A packet kept longer, by the model or by a machine that stalls, may rightly count as dropped.
    Nanos long_hold = 1500 * kMillisecond;
    // When a function last let such a packet go that has copies. It passes for a later copy, which then seems
    // to have overtaken all that is inside.
    Nanos late_copy_left = kLongAgo;

    bool kept_long(Nanos since, Nanos now) const;

    std::vector<Leaving> leaving;  // The last release's packets, but for those that it knew were held long.
    std::vector<Chain*> arrived;   // For each datagram of the batch in hand.
    std::vector<Detour> detours;   // Under the station's mutex.
    Published<bool> has_detours;
    Published<Nanos> read_through{kForever};
  };

  Link& link_at(size_t link) { return *posts_[link_stage(link)].link; }

  Nanos next_packet_time(const Chain& chain) const;
  void send_next(Chain& chain, Nanos now, bool shed);
  void send_copies(Nanos now);
  void send_strays(Nanos now);

  void admit(Chain& chain, Stage stage, std::span<uint8_t> datagram, Nanos time, Nanos now);
  void enter_link(Chain& chain, size_t link, std::span<uint8_t> datagram, Flight* flight, Nanos time);
  void enter_function(Chain& chain, size_t function, Bytes datagram, Flight* flight, Nanos time);
  void hold(Chain& chain, Stage stage, Bytes datagram, Flight* flight, Nanos since, Nanos due);
  void plan_tampering(Chain& chain, Flight& flight);
  bool tamper(Chain& chain, Flight& flight, std::span<uint8_t> datagram, size_t link);
  static void divert(Chain& chain, size_t link, Bytes datagram, Flight* flight, Nanos time);
  void take_detours(Stage stage);
  static void inject(Chain& chain, size_t link, const Offer& offer, Nanos time);
  bool ends_ahead(const Chain& chain, Flight& flight, size_t link) const;
  bool blocks(const Chain& chain, size_t function, uint32_t serial) const;
  static Bytes make_datagram(const Chain& chain, const Offer& offer, uint32_t serial,
                             std::vector<uint8_t>& buffer);
  static void note_remote_holds(Chain& chain, Stage stage, Bytes datagram, Nanos time);
  bool lost_soon_after(size_t note, Nanos time) const;
  std::optional<Stages> inquest(const Chain& chain, const Flight& flight, Nanos now) const;

  using Due = std::pair<Nanos, Chain*>;
  struct Later {
    bool operator()(const Due& a, const Due& b) const { return a.first > b.first; }
  };

  StationSettings settings_;
  Outlet& outlet_;
  Stage sink_;
  std::deque<Chain> chains_;
  std::deque<NextHop> next_hops_;  // Each once.
  std::set<Way> ways_;             // Each once, so that it stays in the cache.
  std::vector<Chain*> home_chains_;
  boost::unordered_flat_map<uint32_t, Chain*, packet::VniHash> by_vni_;
  std::vector<Post> posts_;  // By stage.

  // The source's.
  alignas(64) Random random_;
  Tamperer strays_;
  std::priority_queue<Due, std::vector<Due>, Later> sources_;
  Repeater repeater_;
  std::multimap<Nanos, Copy> copies_;  // By when they are due.
  std::vector<uint8_t> scratch_;
  Nanos next_stray_ = kForever;
  size_t truths_taken_ = 0;
  uint64_t shed_ = 0;

  alignas(64) Tamperer tamperer_;   // The first link's.
  alignas(64) Histogram lateness_;  // The last link's.

  std::atomic<uint32_t> extras_ = 0;         // Numbers what is made on its home chains, at any station.
  mutable std::mutex mutex_;                 // For what is rare: detours and overflows.
  std::vector<std::deque<Loss>> overflows_;  // By stage; then the failed sends.
};

// Whether the function at this place in a chain blocks one of its packets.
inline bool blocked(const FunctionSettings& function, size_t place, uint32_t vni, uint32_t serial) {
  return serial < kExtraSerial && policy_blocks(function, place, uint64_t{vni} << 32 | serial);
}

}  // namespace cw::lab
