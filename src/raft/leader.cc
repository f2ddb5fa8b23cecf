#include "raft/leader.h"

#include <algorithm>

namespace cw::raft {

Leader::Leader(Core& core) : core_(core) {
  match_peers_to_members();
  first_index_ = append({});
}

void Leader::tick(bool heartbeat) {
  for (auto& [address, peer] : peers_) peer.tick(heartbeat);
  if (!must_resign_ && !quorum_in_reach()) give_way();
  if (hand_over_ticks_ == 0) return;
  if (--hand_over_ticks_ == 0) {
    successor_.clear();
    must_resign_ |= !is_voter(core_.log.members_at(core_.commit), core_.self);
  }
}

// The majority may still hear this leader, and would then wait a whole election timeout more.
void Leader::give_way() {
  must_resign_ = true;
  const std::pair<const Address, Peer>* best = nullptr;
  for (const auto& entry : peers_) {
    const auto& [address, peer] = entry;
    if (!peer.silent() || peer.recovering() || !is_voter(core_.log.members(), address)) continue;
    if (best == nullptr || peer.durable() > best->second.durable()) best = &entry;
  }
  if (best != nullptr) core_.send(best->first).mutable_take_over();
}

void Leader::receive(const Address& from, const pb::Message& message) {
  const auto found = peers_.find(from);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  peer.heard(message);
  if (message.has_ack()) peer.on_ack(message.ack());
  if (message.has_chunk_ack()) peer.on_chunk_ack(message.chunk_ack());
}

void Leader::flush() {
  advance_commit();
  admit();
  advance_members();
  advance_round();
  core_.trim = core_.commit;
  for (auto& [address, peer] : peers_) core_.trim = std::min(core_.trim, peer.trim_limit());
  for (auto& [address, peer] : peers_) peer.flush(round_);
  advance_hand_over();
}

void Leader::warn_busy(int ticks) {
  for (const auto& [address, peer] : peers_) core_.send(address).set_busy_ticks(ticks);
}

Result<Index> Leader::propose(std::string command) {
  if (hand_over_ticks_ > 0) return fail(Code::kUnavailable, "group {} is changing its leader", core_.group);
  if (core_.log.bytes_between(core_.state.applied(), core_.log.last()) > core_.limits.backlog_bytes) {
    return fail(Code::kUnavailable, "group {} has too many writes waiting for its disks", core_.group);
  }
  pb::Entry entry;
  entry.set_command(std::move(command));
  return append(std::move(entry));
}

uint64_t Leader::request_round() {
  round_wanted_ = true;
  return round_ + 1;
}

Status Leader::hand_over(const Address& successor) {
  if (successor == core_.self) return {};
  const auto peer = peers_.find(successor);
  if (peer == peers_.end() || !is_voter(core_.log.members(), successor)) {
    return fail(Code::kInvalid, "{} is not a voter of group {}", successor, core_.group);
  }
  if (!peer->second.caught_up()) {
    return fail(Code::kUnavailable, "{} has not caught up with group {}", successor, core_.group);
  }
  if (hand_over_ticks_ == 0) {
    successor_ = successor;
    hand_over_ticks_ = kLoyaltyTicks;
  }
  return {};
}

std::vector<MemberStatus> Leader::member_status() const {
  const MemberStatus own{.address = core_.self,
                         .reachable = true,
                         .recovering = core_.recovering,
                         .stalled = core_.log.stalled(),
                         .lag = core_.commit - std::min(core_.commit, core_.log.durable())};
  std::vector<MemberStatus> members;
  for (const Address& address : all_members(core_.log.members())) {
    members.push_back(address == core_.self ? own : peers_.at(address).status());
    members.back().voter = is_voter(core_.log.members(), address);
  }
  return members;
}

Index Leader::append(pb::Entry entry) {
  const bool changes_members = entry.has_members();
  entry.set_term(core_.log.term());
  entry.set_committed(core_.commit);
  core_.log.add(core_.log.last() + 1, std::move(entry));
  if (changes_members) match_peers_to_members();
  return core_.log.last();
}

void Leader::match_peers_to_members() {
  const Addresses members = all_members(core_.log.members());
  std::erase_if(peers_, [&](const auto& peer) { return !std::ranges::binary_search(members, peer.first); });
  for (const Address& address : members) {
    if (address != core_.self) peers_.try_emplace(address, core_, address, serial_);
  }
}

// The roll call is the making of the latest barrier: a boot that was heard before it, and holds it, was
// running then. Holding it also restates whatever that boot had answered earlier in this term.
uint64_t Leader::quorum(uint64_t own, const std::function<uint64_t(const Peer&)>& value_of) const {
  return core_.quorum([&](const Address& address) {
    if (address == core_.self) return Claim{.value = own, .recovering = core_.recovering, .on_roll = true};
    const Peer& peer = peers_.at(address);
    return Claim{.value = value_of(peer),
                 .recovering = peer.recovering(),
                 .on_roll = peer.has_barrier() && peer.durable() >= latest_barrier_};
  });
}

bool Leader::has_heard_quorum_lately() const { return quorum(1, &Peer::heard_lately) > 0; }

// This decides nothing, so it counts a member that is still copying the log.
bool Leader::quorum_in_reach() const {
  return core_.quorum([&](const Address& address) {
    const bool own = address == core_.self;
    return Claim{.value = own || !peers_.at(address).silent(),
                 .recovering = own ? core_.recovering : peers_.at(address).recovering(),
                 .on_roll = true};
  }) > 0;
}

void Leader::advance_commit() {
  const Index held = quorum(core_.log.durable(), &Peer::durable);
  // Copies of an earlier term's entry prove nothing: a rival with a later last term could still replace it.
  if (held >= first_index_) core_.commit = std::max(core_.commit, held);
}

// A recovering member may have forgotten votes and acknowledgements, some of them still on their way. Its
// barrier is an entry made after its boot was first heard from. Once a quorum holds that entry, every
// candidate that the member's earlier boots voted for has too old a log to win, and once the member holds it,
// it has all that they acknowledged. The leader's own barrier is the first entry of its term.
void Leader::admit() {
  if (std::min(core_.commit, core_.log.durable()) >= first_index_) core_.recovering = false;
  Index barrier = 0;
  for (auto& [address, peer] : peers_) {
    if (!peer.needs_barrier()) continue;
    if (barrier == 0) barrier = latest_barrier_ = append({});
    peer.set_barrier(barrier);
  }
}

void Leader::advance_members() {
  if (!established() || core_.log.members_index() > core_.commit || hand_over_ticks_ > 0) return;
  const pb::Members& members = core_.log.members();
  if (!is_voter(members, core_.self)) return leave_office();

  auto next = next_members(members, target_, [&](const Address& address) {
    return address == core_.self || peers_.at(address).caught_up();
  });
  if (next) {
    pb::Entry entry;
    *entry.mutable_members() = std::move(*next);
    append(std::move(entry));
  } else if (std::ranges::equal(target_, members.voters())) {
    target_.clear();
  }
}

void Leader::leave_office() {
  for (const Address& voter : core_.log.members().voters()) {
    if (hand_over(voter)) return;
  }
  must_resign_ = true;
}

void Leader::advance_hand_over() {
  const auto peer = peers_.find(successor_);
  if (peer == peers_.end() || peer->second.durable() < core_.log.last() || core_.commit < core_.log.last()) {
    return;
  }
  core_.send(successor_).mutable_take_over();
  must_resign_ = true;
}

// One round is open at a time, so that many reads cost few messages. Heartbeats repeat it.
void Leader::advance_round() {
  const auto confirm = [&] {
    if (confirmed_round_ < round_)
      confirmed_round_ = std::max(confirmed_round_, quorum(round_, &Peer::round));
  };
  confirm();
  if (confirmed_round_ < round_ || !std::exchange(round_wanted_, false)) return;
  ++round_;
  confirm();  // A group of one needs no answer.
}

}  // namespace cw::raft
