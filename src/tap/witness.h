#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "tap/holdovers.h"
#include "tap/logs.h"
#include "tap/patience.h"
#include "tap/slow_lane.h"
#include "tap/witness_ties.h"

namespace cw::tap {

// Logs one chain's packets on both sides of one function, on one clock.
//
// If the function may drop, a packet joins the kIn log only once it is known whether it left. It is
// absent when a later packet left kOvertakenLimit ago, or when it entered kSilenceLimit ago and nothing
// later has left. It has longer while the function has a SlowLane. If it leaves within
// kAbsentMemory after that, it is marked as returned, even if the settings have changed since.
//
// It is not listed as absent if a new packet of its connection left meanwhile, which may be its altered form.
// Nor is it if a function that rewrites packets let out a new one that may be of any connection.
//
// Of identical packets, the one that leaves is the first that is neither overtaken nor overdue. Whichever it
// really was, those that entered less the absent always equal those that left less the returned.
//
// If the function has permissions, each packet that leaves is tied to those that entered. If it has none,
// that is done only for kSuspicion after it has let out something new, to say which permission it lacks.
class Witness {
 public:
  static constexpr Nanos kOvertakenLimit = 50 * kMillisecond;
  static constexpr Nanos kSlowLaneLimit = 600 * kMillisecond;  // Longer would make verdicts late.
  static constexpr Nanos kSilenceLimit = 1200 * kMillisecond;
  static constexpr Nanos kAbsentMemory = Absentees::kMemory;
  static constexpr Nanos kSidesApart = kMillisecond;  // By which a packet may seem to leave before it enters.
  static constexpr Nanos kSuspicion = 60 * kSecond;
  static constexpr uint64_t kSilentPackets = 4;   // So many in a row that vanish are a silence.
  static constexpr size_t kMaxWaiting = 1 << 18;  // Past this, the oldest is taken as absent at once.

  struct Settings {
    ChainId chain = 0;
    uint32_t version = 0;
    uint8_t function = 0;
    bool may_drop = false;
    bool may_send = false;
    Permissions allowed = 0;
    Key key;                 // The chain's.
    bool follows = false;    // The function may hold packets from before these logs.
    bool watches = false;    // What the tap misses reaches the function all the same.
    bool restarted = false;  // An earlier process of this tap may have had the chain.
  };

  // Begins the two logs, and ends them when it is destroyed. `logs` must outlive it.
  Witness(Logs& logs, const Settings& settings, Nanos since, Holdovers holdovers = {});
  ~Witness();
  Witness(const Witness&) = delete;
  Witness& operator=(const Witness&) = delete;

  // Times never fall on either side. A packet may be given to leave() before enter(), unless the
  // function has permissions. `frame` is the Ethernet frame, and need not last. An inline tap gives the time
  // at which it hands the packet to the function, too.
  void enter(Bytes frame, const packet::Digested& packet, Nanos time, Nanos handed = kLongAgo);
  void leave(Bytes frame, const packet::Digested& packet, Nanos time);

  // Gives up what the function may still hold, for the witness of the next settings. Only destruction may
  // follow. `restated` is as in Holdovers.
  Holdovers hand_over(bool restated, Nanos now);

  // As for a Log, before a packet enters or leaves.
  void prefetch_state(Side side) const;
  void prefetch_end(Side side) const;

 private:
  // A packet that has entered and is not yet in the log. They are numbered as they enter.
  struct Waiting {
    Sighting sighting;
    Nanos overtaken_at = kForever;
    Connection connection;
    bool left = false;
    bool indexed = false;
    bool rejected = false;
  };

  using Numbered = std::pair<Digest, uint64_t>;

  struct Early {
    Digest digest = 0;
    Nanos time = 0;
    std::optional<uint64_t> returned_in;  // The run in which it is marked as an absent copy's return.
  };

  struct Forged {
    Early packet;
    Tag tag = 0;
    uint64_t before = 0;  // What `forged_` had for that tag.
  };

  Waiting& waiting(uint64_t number) { return waiting_[number - first_waiting_]; }
  uint64_t end_waiting() const { return first_waiting_ + waiting_.size(); }

  void tell_ties_of_lapses();
  bool leave_tied(Bytes frame, const packet::Digested& packet, Nanos time);
  uint32_t most_unseen_copies(const packet::Digested& packet, Nanos time) const;
  bool tick_off(Bytes frame, Digest entered, Nanos time);
  void note_forged(Tag tag, const Early& packet);
  bool may_be_altered(const Waiting& oldest) const;
  void mark_rejected(Digest entered, bool surely, Nanos time);
  void suspect(Nanos time);
  std::optional<uint64_t> find_waiting(Digest digest, Nanos time);
  std::optional<uint64_t> find_first(Digest digest);
  std::optional<uint64_t> last_overtaken(Digest digest) const;
  std::optional<uint64_t> find_in_slow_lane(Digest digest, Nanos time);
  Nanos stragglers_until() const {
    return first_waiting_ < straggled_ ? kLongAgo : last_straggler_ + kOvertakenLimit;
  }
  uint64_t choose_copy(uint64_t first, Nanos time);
  void note_early(const Early& packet);
  bool take_early(const Sighting& entering);
  void index_the_rest();
  void index(uint64_t number);
  void unindex(uint64_t number);
  void mark_left(uint64_t number, Nanos time);
  bool take_absent(Digest digest, Nanos time);
  bool may_be_slow(const Waiting& packet, Nanos time) const;
  void log_decided(Nanos time, bool by_silence);
  void log_oldest(Nanos time);
  Absent::Doubt doubt_about_oldest(Nanos time);
  Nanos settle(Nanos through);

  Logs& logs_;
  Log& in_;
  Log& out_;
  bool may_drop_;
  std::unique_ptr<WitnessTies> ties_;

  // Unless it may drop: the count and the sum of the digests that entered, less those that left.
  int64_t inside_ = 0;
  uint64_t inside_sum_ = 0;

  boost::circular_buffer<Waiting> waiting_;  // Grows as it fills, and shrinks at pulls.
  uint64_t first_waiting_ = 0;
  uint64_t expected_ = 0;  // The first that nothing has overtaken; the likely next to leave.
  Patience patience_;
  Nanos last_straggler_ = kLongAgo;  // When a packet last left that was overtaken and long overdue.
  uint64_t straggled_ = 0;           // The first packet that no such one has passed.
  SlowLane slow_lane_;
  uint64_t vanished_ = 0;  // Absent packets in a row that nothing overtook.

  // Packets that leave in order are matched without this. It holds every overtaken packet that has not
  // left, and those below `indexed_end_` that have not.
  std::set<Numbered> index_;
  uint64_t indexed_end_ = 0;

  Absentees absent_;
  Holdovers holdovers_;
  boost::circular_buffer<Early> early_;  // They have just left, and were not seen to enter.

  // The packets below these numbers were inside when a new one left on their connection, or on any.
  boost::unordered_flat_map<Tag, uint64_t> forged_;
  uint64_t any_forged_ = 0;
  std::optional<Forged> last_forged_;  // It is taken back if the packet is then seen to enter.

  Settings settings_;
  Nanos since_;
  Nanos suspected_until_ = kLongAgo;
  uint64_t unlogged_ = 0;  // As many as the ties have been told of.
};

}  // namespace cw::tap
