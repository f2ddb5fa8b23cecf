#pragma once

#include <memory>

#include "packet/sighting.h"
#include "permit/change.h"
#include "permit/recent_table.h"

namespace cw::packet {

// Packets inside a function that may be taken for each other as they leave, since they differ only in what it
// may change. A verifier counts them as copies of one packet, so it does not matter which is taken.
struct Family {
  uint64_t key = 0;
  uint64_t number = 0;  // Counts the families from 1.
  Digest name = 0;      // The caller's name for the first of them.
  Header first;
  uint32_t inside = 0;

  // In what some differ from the first. That cannot be learned from any of them.
  bool mixed_ends = false;
  bool mixed_seq = false;
  bool mixed_ack = false;
  bool mixed_id = false;

  // For the caller.
  bool first_reopened = false;
  uint64_t connections = 0;  // A bit for each member's, by its hash.
  uint64_t repeated = 0;     // Those that several members have.

  // So many that were taken to leave may still be inside, since another member left instead.
  uint32_t guesses = 0;

  // And so many, since a packet left instead that was not seen to enter. Each exit may pass that on to the
  // next member, so it ends only with a silence.
  uint32_t displaced = 0;
  Nanos used = kLongAgo;
};

// The families of one function, by a key for all that is known of how their members will leave.
class Families {
 public:
  explicit Families(Nanos longest_stay) : longest_stay_(longest_stay), table_(longest_stay) {}

  // Null if none of that key has a member that may be inside.
  std::shared_ptr<Family> find(uint64_t key, Nanos time) const;

  // Adds a member to `family`, or founds one with `key` if that is null.
  std::shared_ptr<Family> join(std::shared_ptr<Family> family, uint64_t key, const Header& member,
                               Digest name, Nanos time);
  // One that this key's family has displaced may be taken for `packet`, if that has the same numbers.
  void prolong(uint64_t key, const Header& packet, Nanos time);
  void release(Family& family);  // A member is no longer inside.

  void keep(auto& snapshot) { snapshot(founded_, table_); }

 private:
  Nanos longest_stay_;
  uint64_t founded_ = 0;
  RecentTable<std::shared_ptr<Family>> table_;
};

}  // namespace cw::packet
