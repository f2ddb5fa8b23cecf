#pragma once

#include <map>
#include <string>
#include <utility>

#include "base/result.h"
#include "base/time.h"
#include "control.pb.h"

namespace cw::control {

// A node that has had no word of expulsions for this long, or none since it started, deals with no other
// server but to get that word. So an expulsion holds everywhere after this time, whatever is cut off.
inline constexpr Nanos kTrustLease = 120 * kSecond;

// Which of the authority's certificates still count. Group 0 decides it, and every node keeps a copy.
//
// Certificates age on a clock of their own, which group 0's leader moves (CertificateClock). No node judges
// one by its wall clock, so a step of that clock refuses nobody, and nothing expires while the cluster is
// down.
class Trust {
 public:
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
  Result<pb::Identity> standing(pb::Identity holder, Nanos wall = kLongAgo) const;

  // Whether the node may run with a certificate of that enrolment; by default, with any.
  bool admits(const pb::NodeSpec& node, uint64_t enrolment = UINT64_MAX) const;

  // Whether it or its server was expelled, and has not been admitted.
  bool is_out(const pb::NodeSpec& node) const;

  const std::map<Key, pb::Expulsion>& expulsions() const { return expulsions_; }
  uint64_t expulsions_revision() const { return revision_; }
  Nanos time() const { return time_; }  // 0 if unknown, and then nothing has expired.

  void put(const pb::Expulsion& expulsion);
  void set_time(Nanos time) { time_ = time; }

  // Adds what has changed after revision `since`, and the time.
  void tell(uint64_t since, pb::SyncUpdate& update) const;
  // Returns whether any of it was news.
  bool learn(const pb::SyncUpdate& update);

 private:
  bool has_expired(const pb::Identity& holder, Nanos wall) const;
  bool refuses(const Key& key, uint64_t enrolment, pb::NodeSpec::Role role) const;

  std::map<Key, pb::Expulsion> expulsions_;
  uint64_t revision_ = 0;  // Of the latest.
  Nanos time_ = 0;
};

}  // namespace cw::control
