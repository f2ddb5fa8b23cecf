#pragma once

#include <map>

#include "raft/members.h"
#include "raft/peer.h"

namespace cw::raft {

// Leads a group for one term.
class Leader {
 public:
  explicit Leader(Core& core);

  void tick(bool heartbeat);
  // Takes an Ack or a ChunkAck of this term.
  void receive(const Address& from, const pb::Message& message);
  // Commits what it can, takes the next step of any change, and sends what is due.
  void flush();
  void warn_busy(int ticks);

  // Whether an entry of this term is committed, and with it all that earlier leaders committed.
  bool established() const { return core_.commit >= first_index_; }
  // Whether it has lost its quorum, has handed over, or has left the group.
  bool must_resign() const { return must_resign_; }

  Result<Index> propose(std::string command);
  void exercise_disks() {
    if (hand_over_ticks_ == 0) append({});
  }

  // Returns a round that begins after this call. Once it is confirmed, no later leader had committed
  // anything at the time of the call.
  uint64_t request_round();
  bool has_heard_quorum_lately() const;
  uint64_t confirmed_round() const { return confirmed_round_; }

  void change_members(Addresses voters) { target_ = std::move(voters); }
  Status hand_over(const Address& successor);
  const Address& successor() const { return successor_; }
  bool changing_members() const { return !target_.empty(); }
  std::vector<MemberStatus> member_status() const;

 private:
  Index append(pb::Entry entry);
  void match_peers_to_members();
  uint64_t quorum(uint64_t own, const std::function<uint64_t(const Peer&)>& value_of) const;
  bool quorum_in_reach() const;
  void advance_commit();
  void admit();
  void advance_members();
  void advance_hand_over();
  void advance_round();
  void leave_office();
  void give_way();

  Core& core_;
  uint64_t serial_ = 0;
  std::map<Address, Peer> peers_;
  Index first_index_ = 0;
  Index latest_barrier_ = 0;
  bool must_resign_ = false;

  uint64_t round_ = 0;
  uint64_t confirmed_round_ = 0;
  bool round_wanted_ = false;

  Addresses target_;
  Address successor_;
  int hand_over_ticks_ = 0;  // While it is above 0, proposals are refused so that the successor can catch up.
};

}  // namespace cw::raft
