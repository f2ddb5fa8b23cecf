#include "raft/replica.h"

namespace cw::raft {

Replica::Replica(Store& store, GroupId group, Address self, uint64_t random, const Limits& limits)
    : core_(store, group, std::move(self), random | 1, limits), dice_(random >> 1) {
  wait_ticks(kRetryTicks);
}

Status Replica::load() {
  if (Status loaded = core_.log.load(); !loaded) return loaded;
  if (Status loaded = core_.state.load(); !loaded) return loaded;
  core_.commit = core_.state.applied();
  if (core_.commit < core_.log.base() || core_.commit > core_.log.last()) {
    return core_.state.view().condemn(fmt::format("the state of group {} does not fit its log", core_.group));
  }
  core_.commit = std::max(core_.commit, core_.log.committed_at_load());
  return {};
}

void Replica::tick(bool heartbeat) {
  core_.log.tick();
  if (leader_) return leader_->tick(heartbeat);
  if (heartbeat) look_for_written_off();
  // An election waits for the disk, so a slow one must not start the next election.
  if (!core_.log.term_is_durable()) return;
  if (loyal_ticks_ > 0) --loyal_ticks_;
  if (--ticks_to_poll_ <= 0) poll();
}

// A member that is back speaks only to its leader, and the others would go on counting it as an empty disk.
// A poll for term 0 changes nothing, and every replica answers it.
void Replica::look_for_written_off() {
  if (core_.written_off.empty()) return;
  for (const Address& member : all_members(core_.log.members())) {
    if (!core_.written_off.contains(member)) continue;
    pb::Message& message = core_.send(member);
    message.set_term(0);
    message.mutable_vote_request()->set_poll(true);
  }
}

void Replica::receive(const Address& from, pb::Message& message) {
  core_.written_off.erase(from);
  if (message.term() < core_.log.term()) {
    if (message.has_append() || message.has_vote_request()) core_.send(from);
    return;
  }
  if (message.term() > core_.log.term() && !message.vote_request().poll()) enter_term(message.term());

  switch (message.body_case()) {
    case pb::Message::kVoteRequest:
      return on_vote_request(from, message);
    case pb::Message::kVote:
      return on_vote(from, message);
    case pb::Message::kAppend:
      if (Follower* follower = follow(from)) follower->on_append(*message.mutable_append());
      return;
    case pb::Message::kChunk:
      if (Follower* follower = follow(from)) follower->on_chunk(message.chunk());
      return;
    case pb::Message::kAck:
    case pb::Message::kChunkAck:
      if (leader_) leader_->receive(from, message);
      return;
    case pb::Message::kTakeOver:
      if (!leader_ && may_stand()) campaign();
      return;
    case pb::Message::kBusyTicks:
      if (follow(from) != nullptr) {
        const int busy = static_cast<int>(std::min<uint32_t>(message.busy_ticks(), kSilenceTicks));
        loyal_ticks_ += busy;
        ticks_to_poll_ += busy;
      }
      return;
    case pb::Message::BODY_NOT_SET:
      return;
  }
}

void Replica::flush() {
  if (has_quorum(poll_)) campaign();
  if (core_.log.term_is_durable() && has_quorum(votes_)) {
    leader_.emplace(core_);
    poll_.reset();
    votes_.reset();
  }
  if (follower_) follower_->flush();
  if (leader_) leader_->flush();
  core_.log.write_out();
  if (leader_ && leader_->must_resign()) {
    successor_ = leader_->successor();
    leader_.reset();
    loyal_ticks_ = successor_.empty() ? 0 : kLoyaltyTicks;
    wait_ticks(kElectionTicks);
  }
}

void Replica::sync_started() {
  core_.log.sync_started();
  leaving_with_sync_ = std::exchange(core_.awaiting_sync, {});
}

void Replica::sync_finished() {
  core_.log.sync_finished();
  std::ranges::move(leaving_with_sync_, std::back_inserter(core_.outbox));
  leaving_with_sync_.clear();
}

void Replica::campaign() {
  enter_term(core_.log.term() + 1);
  may_vote_ = false;
  loyal_ticks_ = kLoyaltyTicks;
  wait_ticks(kElectionTicks);
  roll_ = std::exchange(polled_, {});
  votes_ = ask_for_votes(false);
}

Address Replica::leader_address() const {
  if (leader_) return core_.self;
  if (loyal_ticks_ == 0) return {};
  return follower_ ? follower_->leader() : successor_;
}

ReplicaStatus Replica::status() const {
  const Log& log = core_.log;
  const pb::Members& members = log.members();
  const bool changing = !members.outgoing().empty() || !members.learners().empty() ||
                        log.members_index() > core_.commit || (leader_ && leader_->changing_members());
  std::vector<MemberStatus> peers = leader_ ? leader_->member_status() : std::vector<MemberStatus>();
  const auto knows = [&](const MemberStatus& peer) { return core_.commit - peer.lag >= log.members_index(); };
  return {.group = core_.group,
          .term = log.term(),
          .leader = leader_address(),
          .leading = leader_ && leader_->established(),
          .recovering = core_.recovering,
          .stalled = log.stalled(),
          .committed = core_.commit,
          .applied = core_.state.applied(),
          .log_bytes = log.bytes_between(log.base(), log.last()),
          .voters = all_voters(members),
          .settled = !changing && !members.voters().empty(),
          .known_to_all = leader_ && !changing && std::ranges::all_of(peers, knows),
          .members = std::move(peers)};
}

void Replica::enter_term(Term term) {
  if (leader_) wait_ticks(kElectionTicks);
  core_.log.set_term(term);
  may_vote_ = true;
  loyal_ticks_ = 0;
  successor_.clear();
  follower_.reset();
  leader_.reset();
  poll_.reset();
  votes_.reset();
}

Follower* Replica::follow(const Address& leader) {
  if (!leader_ && !follower_) follower_.emplace(core_, leader);
  // A term has two leaders only if more disks were damaged than the rule allows for.
  if (leader_ || follower_->leader() != leader) return nullptr;
  may_vote_ = false;
  poll_.reset();
  votes_.reset();
  loyal_ticks_ = kLoyaltyTicks;
  wait_ticks(kElectionTicks);
  return &*follower_;
}

void Replica::wait_ticks(int least) {
  ticks_to_poll_ = least + static_cast<int>(dice_() % (kSpreadTicks + 1));
}

// A voter that its own log removes must still stand until that is committed, since it may have the best log.
bool Replica::may_stand() const {
  const Log& log = core_.log;
  if (log.end() < log.furthest_end()) return false;
  if (is_voter(log.members(), core_.self)) return true;
  return log.members_index() > core_.commit && is_voter(log.members_at(log.members_index() - 1), core_.self);
}

void Replica::poll() {
  wait_ticks(kRetryTicks);
  if (may_stand()) poll_ = ask_for_votes(true);
}

Replica::Tally Replica::ask_for_votes(bool poll) {
  for (const Address& voter : all_voters(core_.log.members())) {
    if (voter == core_.self) continue;
    pb::VoteRequest& request = *core_.send(voter).mutable_vote_request();
    request.set_poll(poll);
    request.set_last_index(core_.log.last());
    request.set_last_term(core_.log.term_at(core_.log.last()));
    request.set_founded(core_.state.applied() > kSeeded.index);
  }
  return {{core_.self, Claim{.value = 1, .recovering = core_.recovering, .on_roll = true}}};
}

void Replica::on_vote_request(const Address& from, const pb::Message& message) {
  const pb::VoteRequest& request = message.vote_request();
  const Log& log = core_.log;
  const bool willing = request.poll() ? !leader_ && loyal_ticks_ == 0 : may_vote_;
  const bool up_to_date = Log::End(request.last_term(), request.last_index()) >= log.furthest_end();
  if (!willing || !up_to_date) return;

  pb::Message& answer = request.poll() ? core_.send(from) : core_.send_after_sync(from);
  answer.set_term(message.term());
  answer.mutable_vote()->set_poll(request.poll());
  answer.mutable_vote()->set_candidate_boot(message.boot());
  // A founder that was seeded again has lost its disk, just as an empty one has.
  answer.mutable_vote()->set_blank(log.last() == 0 || (request.founded() && log.end().first <= kSeeded.term));
  if (request.poll()) {
    // Stand aside for a moment, so that two polls do not both succeed and split the vote.
    if (from < core_.self) poll_.reset();
    if (ticks_to_poll_ < kRetryTicks) ticks_to_poll_ = kRetryTicks;
    return;
  }
  may_vote_ = false;
  loyal_ticks_ = kLoyaltyTicks;
  wait_ticks(kElectionTicks);
}

void Replica::on_vote(const Address& from, const pb::Message& message) {
  const bool poll = message.vote().poll();
  std::optional<Tally>& tally = poll ? poll_ : votes_;
  if (!tally || message.vote().candidate_boot() != core_.boot) return;
  if (poll) polled_[from] = message.boot();
  const auto called = roll_.find(from);
  (*tally)[from] = Claim{.value = 1,
                         .recovering = message.recovering(),
                         .blank = message.vote().blank(),
                         .on_roll = poll || (called != roll_.end() && called->second == message.boot())};
}

bool Replica::has_quorum(const std::optional<Tally>& tally) const {
  return tally && core_.quorum([&](const Address& voter) {
    const auto vote = tally->find(voter);
    return vote == tally->end() ? Claim{} : vote->second;
  }) > 0;
}

}  // namespace cw::raft
