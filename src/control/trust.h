#pragma once

#include <map>
#include <string>
#include <utility>

#include "base/result.h"
#include "base/time.h"
#include "control.pb.h"

namespace cw::control {

// Which of the authority's certificates still count. Group 0 decides it, and every node keeps a copy.
//
// Certificates age on a clock of their own, which group 0's leader moves (CertificateClock). No node judges
// one by its wall clock, so a step of that clock refuses nobody, and nothing expires while the cluster is
// down.
//
// A restore takes that clock back, and the nodes that remember it may come at any time. So a renewal does not
// wipe out an expiry that they have yet to tell of: the new certificate says when the old one ended.
class Trust {
 public:
  using RestoreTimes = google::protobuf::RepeatedPtrField<pb::RestoreTime>;

  struct Key {
    bool whole_server = false;
    std::string name;
    bool moved = false;  // A node's moves are kept apart, so that none can undo its removal.

    static Key of(const pb::Expulsion& expulsion) {
      return {expulsion.whole_server(), expulsion.name(), expulsion.moved()};
    }
    auto operator<=>(const Key&) const = default;
  };

  // The holder without its expelled nodes, and those that have moved. Fails with kDenied if none is left, or
  // the certificate has expired. It has not if it is within its life by `wall`, as a new one is after the
  // clocks were set back.
  //
  // A ledger node whose certificate was made after its expulsion is left in, since a restored group may need
  // its vote before anyone can be told so. It does not join the cluster for that: see admits().
  // After confirm() it is left in only if a restored group does list it.
  Result<pb::Identity> standing(pb::Identity holder, Nanos wall = kLongAgo) const;

  // Whether the node may run with a certificate of that enrolment; by default, with any.
  bool admits(const pb::NodeSpec& node, uint64_t enrolment = UINT64_MAX) const;

  const std::map<Key, pb::Expulsion>& expulsions() const { return expulsions_; }
  uint64_t expulsions_revision() const { return revision_; }
  Nanos time() const { return time_; }  // 0 if unknown, and then nothing has expired.

  // How far the clock got in each history that a later restore has ended. A history is named by the restore
  // that began it, or 0. Only the latest few are kept.
  const RestoreTimes& lost_clocks() const { return lost_clocks_; }
  bool learn(const RestoreTimes& lost_clocks);  // Returns whether any was news.

  void put(const pb::Expulsion& expulsion);
  // A ledger node has heard from group 0 since it started, so no restore is waiting for a vote. Returns
  // whether that is news.
  bool confirm() { return !std::exchange(confirmed_, true); }
  void set_time(Nanos time) { time_ = time; }

  // Adds what has changed after revision `since`, and the time.
  void tell(uint64_t since, pb::SyncUpdate& update) const;
  // Returns whether any of it was news.
  bool learn(const pb::SyncUpdate& update);

 private:
  enum class Rebuilt : uint8_t { kRefused, kIfListed, kAllowed };  // A ledger node with a later certificate.

  bool has_expired(const pb::Identity& holder, Nanos wall) const;
  bool refuses(const Key& key, uint64_t enrolment, Rebuilt rebuilt) const;

  std::map<Key, pb::Expulsion> expulsions_;
  uint64_t revision_ = 0;  // Of the latest.
  Nanos time_ = 0;
  RestoreTimes lost_clocks_;  // By `restored_at`.
  bool confirmed_ = false;
};

// Call it before `holder` is renewed. `restored_at` is the cluster's.
void note_lapse(pb::Identity& holder, Nanos restored_at, Nanos wall);

}  // namespace cw::control
