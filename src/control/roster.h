#pragma once

#include <string>
#include <unordered_map>
#include <vector>

#include "base/time.h"
#include "control/cluster_state.h"

namespace cw::control {

// A verifier, ledger node or gateway that has been silent for this long is taken for dead.
inline constexpr Nanos kSilenceLimit = 1400 * kMillisecond;

// However many are silent with it, one that its verdict group's leader has missed for this long is dead too.
inline constexpr Nanos kConfirmedSilenceLimit = 2500 * kMillisecond;
// One that has reported to that leader within this time is at work.
inline constexpr Nanos kReportingWithin = 600 * kMillisecond;
// The time that nodes get to find another replica, or a new leader, before their silence starts to count.
inline constexpr Nanos kGrace = 1500 * kMillisecond;

// A follower that has lost touch with the leader for this long sends its nodes away, within their grace.
inline constexpr Nanos kOutOfTouchLimit = 1200 * kMillisecond;

// What one replica has heard from the nodes. It is not replicated: a new leader starts with little.
class Roster {
 public:
  // A follower that passes heartbeats on.
  struct Relay {
    Nanos heard_at = kLongAgo;
    Nanos resumed_at = kLongAgo;  // After its last break.
  };

  struct Entry {
    bool is_verifier = false;
    Nanos heard_at = kLongAgo;  // With its extra_hold(), so it may be yet to come.
    Nanos up_since = 0;
    uint64_t revision = 0;  // That its present process follows.
    uint64_t saved = 0;     // It would lack nothing up to this revision after a restart.
    uint32_t max_lag_ms = 0;
    bool disk_full = false;
    Nanos disk_full_at = kLongAgo;  // When it last said so.
    pb::DiskRoom room;
    std::string version;
    bool unwatched = false;
    std::string unheld;
    const Relay* relay = nullptr;  // Null if it was heard directly.
    std::vector<pb::ReplicaReport> replicas;
    std::map<ChainId, uint64_t> finished;  // With the ends of their lists.
    std::vector<ChainId> unreached;        // As in NodeReport, and sorted.
    std::vector<ChainId> gone_back;
    std::vector<ChainId> caught_up;
    std::set<ChainId> stranded;
    std::set<ChainId> unattached;
  };

  void hear(const ClusterState& state, const pb::SyncRequest& request, Nanos now);
  void hear(const ClusterState& state, const pb::Heartbeats& batch, Nanos now);

  // Drops the nodes that the cluster no longer has.
  void forget_all_but(const ClusterState& state);
  size_t size() const { return entries_.size(); }

  // Says that this replica was not listening until now: it has just become leader, or woken from a pause.
  void begin_listening(Nanos now) { counts_from_ = now + kGrace; }

  // The nodes whose last report has `unreached`, `gone_back` or `caught_up`. Few of a fleet's have.
  const std::set<std::string>& naming_chains() const { return naming_chains_; }

  // How many verifiers were first heard after that time, counting no further than kArrivalsKept.
  static constexpr size_t kArrivalsKept = 8;
  size_t arrivals_after(Nanos time) const;

  // Null if the node has not been heard from.
  const Entry* find(const std::string& node) const;

  // Whether the node has said that it would lack nothing up to this revision after a restart.
  bool has_saved(const std::string& node, uint64_t revision) const {
    const Entry* entry = find(node);
    return entry != nullptr && entry->saved >= revision;
  }

  // How long the node has been silent while it could have been heard.
  Nanos silence(const std::string& node, Nanos now) const;

  // Whether its latest heartbeat is not overdue, and it has had no break for `duration`.
  bool steady(const std::string& node, Nanos now, Nanos duration = 0) const;

  // Whether its disk has lately been full. One that a replica filled has room again once that is taken away.
  bool short_of_room(const std::string& node, Nanos now) const;

  // Smoothed over about two seconds, and carried over when the chain moves. Only the chain's own verifier
  // is believed.
  double pps(ChainId chain) const {
    const auto found = rates_.find(chain);
    return found == rates_.end() ? 0 : found->second.pps;
  }

  // A leader that is lost with a zone would leave the next no rates for that zone's chains, which it must
  // then share out. So followers hear of the few chains that carry most packets.
  void tell_rates(pb::Heartbeats& answer) const;
  void hear_rates(const pb::Heartbeats& answer);

 private:
  struct Rate {
    size_t reporter = 0;  // A hash of its name.
    uint64_t packets = 0;
    Nanos counted_at = 0;
    double pps = 0;
  };

  Entry& note(const ClusterState& state, const std::string& node, bool first, uint64_t revision,
              const pb::NodeReport& report, Nanos now);
  void count(const pb::NodeReport::ChainLoad& load, size_t reporter, Nanos now);

  std::unordered_map<std::string, Entry> entries_;
  std::unordered_map<std::string, Relay> relays_;
  boost::unordered_flat_map<ChainId, Rate> rates_;
  std::set<std::string> naming_chains_;
  std::deque<Nanos> arrivals_;
  Nanos counts_from_ = 0;
};

}  // namespace cw::control
