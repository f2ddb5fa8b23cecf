#include "control/complaints.h"

#include <algorithm>

#include "control/protocol.h"
#include "control/replica_plan.h"

namespace cw::control {
namespace {

// A verifier complains only after 2 s of silence, so a heartbeat this recent was sent during it.
constexpr Nanos kRecent = kSecond;

// A verifier that has backed off from a tap which returns needs this long to reach it, and to say so.
constexpr Nanos kTimeToReconnect = 3 * kSecond;

constexpr size_t kEnoughVerifiers = 3;  // To agree that a tap is at fault.

Nanos least_lately_heard(const pb::Chain& chain, const Roster& roster) {
  Nanos heard_at = kForever;
  for (const pb::Tap* tap : taps_of(chain)) {
    const Roster::Entry* entry = roster.find(tap->node());
    heard_at = std::min(heard_at, entry == nullptr ? kLongAgo : entry->heard_at);
  }
  return heard_at;
}

}  // namespace

std::map<std::string, std::vector<ChainId>> Complaints::review(const ClusterState& state,
                                                               const Roster& roster, Nanos now) {
  const Nanos absent_before = now - sync_hold(pb::NodeSpec::WITNESS) - kSecond;
  std::unordered_map<ChainId, Complaint> standing;
  std::vector<const pb::ChainRecord*> proven;
  for (const std::string& verifier : roster.naming_chains()) {
    if (!roster.steady(verifier, now)) continue;
    for (const ChainId id : roster.find(verifier)->unreached) {
      if (!state.work(verifier).chains.contains(id)) continue;
      const pb::ChainRecord& record = *state.chain(id);
      const auto known = standing_.find(id);
      const bool is_new = known == standing_.end() || known->second.assignment != record.assignment();
      Complaint& complaint = standing[id] =
          is_new ? Complaint{record.assignment(), now - kRecent} : known->second;
      const Nanos heard_at = least_lately_heard(record.chain(), roster);
      // No verifier can save verdicts in a group that has no leader.
      const bool led = leader_of(state.groups().at(record.group()), roster, now).report != nullptr;
      if (heard_at < absent_before || !led) complaint.proof_from = now + kTimeToReconnect;
      if (heard_at >= complaint.proof_from) proven.push_back(&record);
    }
  }
  standing_ = std::move(standing);

  std::map<std::string, bool> at_fault;  // By tap.
  const auto is_at_fault = [&](const pb::Tap* tap) {
    const auto [entry, is_new] = at_fault.try_emplace(tap->node());
    if (is_new) entry->second = fails_everyone(state, tap->node());
    return entry->second;
  };
  std::map<std::string, std::vector<ChainId>> upheld;
  for (const pb::ChainRecord* record : proven) {
    if (std::ranges::none_of(taps_of(record->chain()), is_at_fault))
      upheld[record->verifier()].push_back(record->chain().id());
  }
  return upheld;
}

bool Complaints::fails_everyone(const ClusterState& state, const std::string& tap) const {
  std::set<std::string_view> complaining;
  std::set<std::string_view> all;
  for (const ChainId id : state.work(tap).chains) {
    const std::string& verifier = state.chain(id)->verifier();
    all.insert(verifier);
    if (standing_.contains(id)) complaining.insert(verifier);
  }
  return complaining.size() >= kEnoughVerifiers && 2 * complaining.size() > all.size();
}

}  // namespace cw::control
