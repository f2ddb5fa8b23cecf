// How the checker holds one verdict's counts against the packets that may be in its block.
//
// Only the tagger knows which packets passed it unlogged, and its record gives just their time. So any packet
// of that time may be in no block, as far as each block's count leaves room for that.
#include <algorithm>

#include "base/text.h"
#include "lab/check/chain_checker.h"
#include "lab/check/findings.h"

namespace cw::lab {

// The connection of a packet that may have opened the block, and whose tag another has within it. Or 0.
uint64_t ChainChecker::find_mixed(const Verdict& verdict) {
  std::vector<Departure*> packets;
  departures_.find(verdict.first_time, verdict.last_time, packets);
  for (const Departure* first : packets) {
    if (first->owned || !first->may_be_in(verdict.first_time, verdict.first_time)) continue;
    const std::vector<uint64_t> kin = ids_.kin(first->connection);
    const auto shares_its_tag = [&](const Departure* other) {
      const uint64_t difference = other->connection ^ first->connection;
      return difference != 0 &&
             ((difference & ids_.flow_mask()) == 0 || std::ranges::binary_search(kin, other->connection));
    };
    if (std::ranges::any_of(packets, shares_its_tag)) return first->connection;
  }
  return 0;
}

void ChainChecker::gather(Block& block) {
  const auto& [verdict, read, connection, home, next_try] = block.reading;
  const bool pool = verdict.flow == kPoolFlow;
  const std::vector<uint64_t> kin = ids_.kin(connection);
  std::vector<Departure*>& members = block.members;
  members.clear();
  if (pool || !kin.empty()) {
    departures_.find(verdict.first_time, verdict.last_time, members);
  } else {
    departures_.find(connection, verdict.first_time, verdict.last_time, members);
  }
  block.only_own_is_sure = !kin.empty();
  std::erase_if(members, [&, own = connection](const Departure* packet) {
    return packet->owned || (block.only_own_is_sure && packet->connection != own &&
                             !std::ranges::binary_search(kin, packet->connection));
  });
  block.unseen = std::ranges::upper_bound(unseen_, verdict.last_time + kClockSlack) -
                 std::ranges::lower_bound(unseen_, verdict.first_time - kUnseenReach);

  // Other flows' blocks are never told after a tagger's restart, and may be still to come for a reader that
  // has been behind ever since.
  const bool still_behind =
      behind_since_ != kForever && last_current_ < verdict.last_time + kLongestBlock + kTimely;
  block.others_untold =
      pool && (still_behind || accounts_.written_off(verdict.first_time, verdict.last_time));
}

// Whether the packet is in this block if it is in any.
bool ChainChecker::is_sure(const Block& block, const Departure& packet) {
  const Verdict& verdict = block.reading.verdict;
  return packet.surely_in(verdict.first_time, verdict.last_time) &&
         !(verdict.flow == kPoolFlow && packet.maybe_owned) &&
         (!block.only_own_is_sure || packet.connection == block.reading.connection);
}

ChainChecker::Bounds ChainChecker::bounds_of(const Block& block) {
  Bounds bounds{.most_packets = block.members.size() + block.unseen, .most_blocked = block.unseen};
  uint64_t blocked = 0;
  for (const Departure* packet : block.members) {
    const bool inside = is_sure(block, *packet);
    const bool sure = inside && !packet->recorded;
    bounds.inside += inside;
    bounds.least_packets += sure;
    bounds.least_blocked += sure && packet->surely_blocked;
    blocked += packet->surely_blocked;
    bounds.most_blocked += packet->maybe_blocked;
    bounds.spoiled += packet->spoiled;
  }
  const uint64_t room =
      bounds.most_packets - std::min<uint64_t>(bounds.most_packets, block.reading.verdict.packets);
  bounds.least_blocked = std::max(bounds.least_blocked, blocked - std::min(blocked, room));
  return bounds;
}

// The name of the violation, or null.
const char* ChainChecker::objection(const Block& block, const Bounds& bounds) {
  const Verdict& verdict = block.reading.verdict;
  if (verdict.packets > bounds.most_packets ||
      (verdict.packets < bounds.least_packets && !block.others_untold))
    return "packet_count";
  if (verdict.policy_drops > bounds.most_blocked ||
      (verdict.policy_drops < bounds.least_blocked && vouches(verdict) && !block.others_untold))
    return "policy_count";
  return nullptr;
}

// Before any of their packets is retired.
void ChainChecker::settle_misfits(Nanos before) {
  for (; !misfits_.empty() && misfits_.begin()->first < before; misfits_.erase(misfits_.begin()))
    settle(misfits_.begin()->second);
}

void ChainChecker::settle(Block& block) {
  const Verdict& verdict = block.reading.verdict;
  if (verdict.flow == kPoolFlow)
    std::erase_if(block.members, [](const Departure* packet) { return packet->owned; });
  const Bounds bounds = bounds_of(block);
  if (const char* name = objection(block, bounds)) {
    violation(name, verdict,
              fmt::format("{} to {} packets fit, and {} to {} were blocked", bounds.least_packets,
                          bounds.most_packets, bounds.least_blocked, bounds.most_blocked));
  } else if (vouches(verdict) && verdict.packets + bounds.spoiled >
                                     block.members.size() + std::min(block.unseen, totals_.turned_up)) {
    for (Departure* packet : block.members) packet->needed |= packet->spoiled;
    if (bounds.spoiled == 0)
      violation("false_clean", verdict, "some of its packets never reached the first link");
  }
}

bool ChainChecker::is_timely(const Verdict& verdict, Nanos read) {
  return verdict.outcome != Outcome::kUnverifiable && read - verdict.last_time <= kTimely;
}

void ChainChecker::mark(const Block& block, bool right) {
  const auto& [verdict, read, connection, home, next_try] = block.reading;
  const bool untimely = !right || !is_timely(verdict, read);
  const bool holds_all = block.members.size() + block.unseen == verdict.packets;
  for (Departure* packet : block.members) {
    packet->maybe_owned |= verdict.flow != kPoolFlow;
    packet->owned = verdict.flow != kPoolFlow && (holds_all || is_sure(block, *packet));
    packet->counted = packet->owned && holds_all;
    if (packet->owned) packet->marks = {};
    tally_.shared_tags += packet->owned && packet->connection != connection;
    packet->marks.judged = true;
    packet->marks.untimely |= untimely;
    packet->marks.tampered |= verdict.outcome == Outcome::kTampered;
    if (!packet->has_deeds) continue;
    Homes& homes = harms_.at(packet).homes;
    if (packet->owned) homes.clear();
    if (home) homes.push_back(*home);
  }
}

// Returns false if the verdict should wait for other flows' blocks.
bool ChainChecker::judge(const Reading& reading, bool last_chance) {
  const Verdict& verdict = reading.verdict;
  if (verdict.flow == kStrayFlow) {
    block_.members.clear();
    departures_.find(verdict.first_time, verdict.last_time, block_.members);
    for (Departure* packet : block_.members) packet->recorded = true;
    return true;
  }
  block_.reading = reading;
  if (verdict.flow != kPoolFlow && reading.connection == 0) {
    block_.reading.connection = find_mixed(verdict);
    if (block_.reading.connection == 0)
      return violation("block_order", verdict, "its flow names no connection"), true;
  }
  gather(block_);
  const Bounds bounds = bounds_of(block_);
  if (!last_chance && (verdict.packets < bounds.least_packets || verdict.policy_drops < bounds.least_blocked))
    return false;
  const bool right = objection(block_, bounds) == nullptr;
  const bool is_whole = verdict.packets >= bounds.inside;
  mark(block_, right && is_whole);  // Which packets it lacks is not known, so it counts by its number.
  if (right && !is_whole && is_timely(verdict, reading.read) && measured_.has(verdict.last_time)) {
    totals_.timely += verdict.packets;
    tally_.add_timely(verdict.last_time - measured_.from, verdict.packets);
  }
  if (!right || (vouches(verdict) && (bounds.spoiled > 0 || verdict.packets > block_.members.size())))
    misfits_.emplace(block_.members.empty() ? kLongAgo : block_.members.front()->latest, block_);
  return true;
}

}  // namespace cw::lab
