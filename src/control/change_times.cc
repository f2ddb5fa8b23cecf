#include "control/change_times.h"

#include "raft/beat.h"

namespace cw::control {
namespace {

// After a pause or a start, a replica takes up to this long to learn that it is behind.
constexpr Nanos kSettling = raft::kSilenceTicks * raft::kTick;

void for_each_settings(pb::SyncUpdate& update, const auto& visit) {
  for (pb::ChainRecord& record : *update.mutable_chains()) {
    for (pb::Chain& earlier : *record.mutable_earlier()) visit(earlier);
    visit(*record.mutable_chain());
  }
}

}  // namespace

void ChangeTimes::on_beat(const std::optional<raft::ReplicaStatus>& status, Nanos now) {
  const bool was_awake = std::exchange(last_beat_, now) + kSettling > now;
  const bool is_in_step = was_awake && status && !status->leader.empty() && !status->recovering;
  in_step_since_ = is_in_step ? std::min(in_step_since_, now) : kForever;
  if (is_in_step && in_step_since_ <= now - kSettling && status->applied == status->committed)
    current_at_ = now;
}

void ChangeTimes::on_applied(const ClusterState& state, Nanos now) {
  const uint64_t before = std::exchange(revision_, state.revision());
  if (current_at_ == kLongAgo) return;
  const auto& chains = state.chains_by_revision();
  for (auto next = chains.upper_bound(before); next != chains.end(); ++next) {
    const pb::ChainRecord& record = *state.chain(next->second);
    std::map<Nanos, Made>& times = made_[next->second];
    for (const pb::SettingsChange& change : record.history()) {
      if (change.revision() > before) times.try_emplace(change.time(), Made{current_at_, now});
    }
    std::erase_if(times, [&](const auto& each) {
      return each.first != record.chain().changed_at() && each.first != record.chain().removed_at() &&
             std::ranges::count(record.earlier(), each.first, &pb::Chain::changed_at) == 0;
    });
    if (record.earlier().empty() && !state.closing().contains(next->second)) made_.erase(next->second);
  }
}

void ChangeTimes::tell(pb::SyncUpdate& update, Nanos now) const {
  for_each_settings(update, [&](pb::Chain& chain) {
    const auto times = made_.find(chain.id());
    if (times == made_.end()) return;
    const auto fill = [&](Nanos date, pb::Chain::Made& made) {
      made.set_after(times->second.at(date).after - now);
      made.set_by(times->second.at(date).by - now);
    };
    if (times->second.contains(chain.changed_at())) fill(chain.changed_at(), *chain.mutable_made());
    if (chain.removed_at() != 0 && times->second.contains(chain.removed_at()))
      fill(chain.removed_at(), *chain.mutable_removal_made());
  });
}

void place_change_times(pb::SyncUpdate& update, Nanos asked_at, Nanos now) {
  const auto place = [&](pb::Chain::Made& made) {
    made.set_after(asked_at + made.after());
    made.set_by(now + made.by());
  };
  for_each_settings(update, [&](pb::Chain& chain) {
    if (chain.has_made()) place(*chain.mutable_made());
    if (chain.has_removal_made()) place(*chain.mutable_removal_made());
  });
}

}  // namespace cw::control
