#pragma once

#include <map>
#include <memory>

#include "chain.pb.h"
#include "tap/records.h"
#include "timing/holding.h"

// The tagger's half of folding, by which a busy chain (the host) carries the MACs of quiet ones (its guests).
// docs/timing.md describes it.
//
// No chain calls another. A guest ends its round just before the host is due to, and leaves its share. The
// host takes whatever is waiting when its own round ends. So no one chain is relied on, and any may take
// over.
namespace cw::tap {

// One tagger's chains that may fold together: those with the same exit, `mac_bits` and reader. Only a chain's
// own verifier can be its reader, so no other has any sway over its MACs.
class Neighbourhoods {
 private:
  friend class Neighbour;

  struct Key {
    size_t exit = 0;  // A hash of its name.
    uint32_t mac_bits = 0;
    uint64_t reader = 0;

    auto operator<=>(const Key&) const = default;
  };

  struct Host {
    ChainId chain = 0;
    double rate = 0;
    bool quiet = true;
    Nanos trusted_until = kLongAgo;
    Nanos due = kLongAgo;  // Its round ends no sooner.
  };

  struct Waiting {
    Seat seat;
    Sum share;
    Nanos since;
  };

  struct Neighbourhood {
    Host host;
    std::vector<Waiting> waiting;
  };

  std::shared_ptr<Neighbourhood> find(const Key& key);

  std::map<Key, std::weak_ptr<Neighbourhood>> all_;
  Seat next_seat_ = 0;
};

// One chain among its neighbours. Times are the log's. Until it has a reader it has none.
class Neighbour {
 public:
  // What the chain knows of itself when a round ends.
  struct Ending {
    Nanos time = 0;
    Nanos began = 0;
    uint32_t spaced = 0;  // Packets, as in timing::Traffic.
    bool fitful = false;  // The same.
    bool silent = false;  // It may have no more packets for a while.
  };

  Neighbour(Neighbourhoods& all, const pb::Chain& settings, LogId log);

  // The session in which its verifier pulls the log.
  void set_reader(uint64_t session);
  void set_exit(const std::string& node);  // The first that is listed.

  // A chain that holds no packets is a guest of any host, and never a host. Chains that hold each other's
  // packets are guests of any host that is not quiet, so that at most one of them has spells.
  void set_holding(timing::Holding holding) { holding_ = holding; }

  // Whether another chain is likely to take a share that is left at this time.
  bool has_host(Nanos time) const;

  // When a guest should end the round that is open at `time`; kForever if the chain is no guest.
  Nanos next_fold(Nanos time, bool fitful) const;

  // Call it as each round ends. If it says that the chain is a guest, call leave(); otherwise the chain may
  // call take_guests().
  bool end_round(const Ending& ending);
  Seat leave(Sum share, Nanos time);

  // Adds those that wait to the round's `guests` and `shares`, unless another chain is a better host.
  void take_guests(Round& round, Nanos time, Nanos next_round_end);

  void hear(const timing::Report& report, Nanos now);

 private:
  bool is_quiet(Nanos time, bool fitful) const;
  bool is_guest(Nanos time, bool fitful) const;

  Neighbourhoods& all_;
  Neighbourhoods::Key key_;
  std::shared_ptr<Neighbourhoods::Neighbourhood> home_;
  ChainId id_;
  timing::Holding holding_ = timing::Holding::kFree;
  bool fitful_ = false;
  double rate_ = 0;        // Spaced packets a second, since the round before the last,
  double usual_rate_ = 0;  // and over some seconds.
  Nanos ended_ = kLongAgo;
  Nanos trusted_until_ = kLongAgo;
  Nanos blocked_until_ = kLongAgo;  // It is quiet at the exit, however busy it is here.
};

}  // namespace cw::tap
