#pragma once

#include <functional>
#include <optional>

#include "raft.pb.h"
#include "raft/types.h"

namespace cw::raft {

// What one member has confirmed: a vote (1 or 0), a log index, or a round.
struct Claim {
  uint64_t value = 0;
  bool recovering = true;
  bool blank = false;
  // The boot that answered was running at the roll call: one moment, the same for all claims of a decision,
  // after which it answered.
  bool on_roll = false;
};

// The highest value that a quorum has reached. Every decision of a group goes through here.
//
// A quorum is a majority of the voters that are not recovering, or else all the voters, with every recovering
// one on the roll. Either way it holds a majority of answers from undamaged disks: only a minority was
// damaged at the roll call, and a disk is damaged only between boots. Without a roll, each answer could come
// from a disk that was damaged in its turn. During a change of members, both lists must have a quorum.
uint64_t quorum_value(const pb::Members& members, const std::function<Claim(const Address&)>& claim_of);

bool is_voter(const pb::Members& members, const Address& address);

// Both are sorted. The first has the voters of both lists, and the second has the learners too.
Addresses all_voters(const pb::Members& members);
Addresses all_members(const pb::Members& members);

// Sorts a list of voters, or says what is wrong with it.
Result<Addresses> checked_voters(Addresses voters);

// The next step from `current` toward the sorted `target`, or nothing if there is none to take yet. Newcomers
// are first learners; once `ready` says they have caught up, both lists vote, and then the new one alone.
// With no target it only finishes a change that has reached both lists.
std::optional<pb::Members> next_members(const pb::Members& current, const Addresses& target,
                                        const std::function<bool(const Address&)>& ready);

}  // namespace cw::raft
