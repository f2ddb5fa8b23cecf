#pragma once

#include <map>
#include <optional>
#include <random>

#include "raft/follower.h"
#include "raft/leader.h"

namespace cw::raft {

// One member of one group: terms and elections, with a Follower or a Leader for the current term.
//
// It has no clock, thread or socket. Its owner gives it ticks and messages, calls flush, sends what is in the
// core's outbox, syncs the store when asked, and applies the entries up to the core's commit.
class Replica {
 public:
  // `random` must differ at every start, since the boot id comes from it.
  Replica(Store& store, GroupId group, Address self, uint64_t random, const Limits& limits);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  Status load();

  void tick(bool heartbeat);
  // Whether its owner may give it all the ticks up to the next heartbeat at once.
  bool calm() const { return leader_ || (follower_ && ticks_to_poll_ > 2 * kHeartbeatTicks); }
  // May take the entries out of `message`.
  void receive(const Address& from, pb::Message& message);
  void flush();

  bool needs_sync() const { return core_.log.needs_sync() || !core_.awaiting_sync.empty(); }
  void sync_started();
  void sync_finished();

  // Stands for election now, without a poll. It may then need a majority that is not recovering.
  void campaign();

  Core& core() { return core_; }
  const Core& core() const { return core_; }
  Leader* leader() { return leader_ ? &*leader_ : nullptr; }
  Address leader_address() const;
  ReplicaStatus status() const;

 private:
  using Tally = std::map<Address, Claim>;
  using Boots = std::map<Address, uint64_t>;

  void enter_term(Term term);
  Follower* follow(const Address& leader);
  void wait_ticks(int least);

  bool may_stand() const;
  void look_for_written_off();
  void poll();
  Tally ask_for_votes(bool poll);
  void on_vote_request(const Address& from, const pb::Message& message);
  void on_vote(const Address& from, const pb::Message& message);
  bool has_quorum(const std::optional<Tally>& tally) const;

  Core core_;
  std::minstd_rand dice_;
  std::optional<Follower> follower_;
  std::optional<Leader> leader_;
  Address successor_;  // To whom it has just handed over, for clients' hints.
  std::vector<Outgoing> leaving_with_sync_;

  // Whom it voted for is not saved. It never votes in the term that it started in, and never twice.
  bool may_vote_ = false;
  int ticks_to_poll_ = 0;
  int loyal_ticks_ = 0;  // While above 0 it backs no poll, since a leader is alive or about to be.
  // A candidate that polls again goes on counting its votes, which a slow disk can make very late.
  std::optional<Tally> poll_;
  std::optional<Tally> votes_;
  // A candidate's roll call is the moment when it stands: a boot that answered a poll before then, and votes,
  // was running then.
  Boots polled_;
  Boots roll_;
};

}  // namespace cw::raft
