#include "control/roster.h"

#include <algorithm>

#include "control/protocol.h"

namespace cw::control {
namespace {

constexpr Nanos kOverdue = 750 * kMillisecond;
constexpr Nanos kRelayBreak = 250 * kMillisecond;
constexpr Nanos kLeastSample = 200 * kMillisecond;
constexpr Nanos kFullDiskShunned = 60 * kSecond;
constexpr Nanos kSmoothing = 2 * kSecond;
constexpr double kBusyPps = 500;

bool names_chains(const Roster::Entry& entry) {
  return !entry.unreached.empty() || !entry.gone_back.empty() || !entry.caught_up.empty();
}

}  // namespace

void Roster::hear(const ClusterState& state, const pb::SyncRequest& request, Nanos now) {
  note(state, request.node().name(), request.first(), request.revision(), request.report(), now).relay =
      nullptr;
}

void Roster::hear(const ClusterState& state, const pb::Heartbeats& batch, Nanos now) {
  Relay& relay = relays_[batch.relay()];
  if (std::exchange(relay.heard_at, now) < now - kRelayBreak) relay.resumed_at = now;
  for (const pb::Heartbeats::Beat& beat : batch.beats()) {
    note(state, beat.node(), beat.first(), beat.revision(), beat.report(), now).relay = &relay;
  }
}

Roster::Entry& Roster::note(const ClusterState& state, const std::string& node, bool first, uint64_t revision,
                            const pb::NodeReport& report, Nanos now) {
  Entry& entry = entries_[node];
  if (first || entry.heard_at < now - kSilenceLimit) entry.up_since = now;
  const Nanos extra = extra_hold(pb::NodeSpec::VERIFIER, state.servers());
  if (entry.heard_at == kLongAgo || first) entry.is_verifier = state.verifiers().contains(node);
  if (entry.heard_at == kLongAgo && entry.is_verifier) arrivals_.push_back(now);
  if (arrivals_.size() > kArrivalsKept) arrivals_.pop_front();
  const bool named_chains = names_chains(entry);
  entry.heard_at = now + (entry.is_verifier ? extra : 0);
  entry.saved = report.has_saved() ? std::min(revision, report.saved()) : revision;
  entry.revision = revision;
  entry.max_lag_ms = report.max_lag_ms();
  entry.version = report.version();
  entry.unwatched = report.unwatched();
  entry.unheld = report.unheld();
  entry.disk_full = report.disk_full();
  entry.room = report.room();
  if (entry.disk_full || entry.room.is_short()) entry.disk_full_at = now;
  entry.replicas.assign(report.replicas().begin(), report.replicas().end());
  entry.finished.clear();
  for (int i = 0; i < report.finished_size(); ++i)
    entry.finished[report.finished(i)] = i < report.list_ends_size() ? report.list_ends(i) : 0;
  entry.unreached.assign(report.unreached().begin(), report.unreached().end());
  entry.gone_back.assign(report.gone_back().begin(), report.gone_back().end());
  entry.caught_up.assign(report.caught_up().begin(), report.caught_up().end());
  if (named_chains && !names_chains(entry)) naming_chains_.erase(node);
  if (!named_chains && names_chains(entry)) naming_chains_.insert(node);
  entry.stranded = {report.stranded().begin(), report.stranded().end()};
  entry.unattached = {report.unattached().begin(), report.unattached().end()};
  const size_t reporter = std::hash<std::string>()(node);
  for (const auto& load : report.loads()) {
    const pb::ChainRecord* chain = state.chain(load.chain());
    if (chain != nullptr && chain->verifier() == node) count(load, reporter, now);
  }
  return entry;
}

void Roster::count(const pb::NodeReport::ChainLoad& load, size_t reporter, Nanos now) {
  Rate& rate = rates_[load.chain()];
  if (rate.reporter == reporter && load.packets() >= rate.packets) {
    const Nanos elapsed = now - rate.counted_at;
    if (elapsed < kLeastSample) return;
    const double sample = static_cast<double>(load.packets() - rate.packets) * kSecond / elapsed;
    rate.pps += (sample - rate.pps) * std::min(1.0, static_cast<double>(elapsed) / kSmoothing);
  }
  rate.reporter = reporter;
  rate.packets = load.packets();
  rate.counted_at = now;
}

void Roster::tell_rates(pb::Heartbeats& answer) const {
  answer.set_tells_rates(true);
  for (const auto& [chain, rate] : rates_) {
    if (rate.pps > kBusyPps)
      (*answer.mutable_busy_chains())[chain] = static_cast<uint32_t>(std::min<double>(rate.pps, UINT32_MAX));
  }
}

void Roster::hear_rates(const pb::Heartbeats& answer) {
  if (!answer.tells_rates()) return;
  for (auto& [chain, rate] : rates_) rate.pps = std::min(rate.pps, kBusyPps);
  for (const auto& [chain, pps] : answer.busy_chains()) rates_[chain].pps = pps;
}

void Roster::forget_all_but(const ClusterState& state) {
  std::erase_if(entries_, [&](const auto& entry) { return state.node(entry.first) == nullptr; });
  std::erase_if(naming_chains_, [&](const std::string& name) { return !entries_.contains(name); });
}

size_t Roster::arrivals_after(Nanos time) const {
  return std::ranges::count_if(arrivals_, [&](Nanos arrival) { return arrival > time; });
}

const Roster::Entry* Roster::find(const std::string& node) const {
  const auto found = entries_.find(node);
  return found == entries_.end() ? nullptr : &found->second;
}

// A break in a node's relay excuses it, but only so far, so that a faltering relay cannot hide a death.
Nanos Roster::silence(const std::string& node, Nanos now) const {
  const Entry* entry = find(node);
  Nanos from = entry == nullptr ? kLongAgo : entry->heard_at;
  if (entry != nullptr && entry->relay != nullptr) {
    const Nanos excused_until = entry->relay->heard_at < now - kRelayBreak ? now : entry->relay->resumed_at;
    from = std::clamp(excused_until, from, from + kGrace);
  }
  return std::max<Nanos>(0, now - std::max(counts_from_, from));
}

bool Roster::short_of_room(const std::string& node, Nanos now) const {
  const Entry* entry = find(node);
  return entry != nullptr && entry->disk_full_at > now - kFullDiskShunned;
}

bool Roster::steady(const std::string& node, Nanos now, Nanos duration) const {
  const Entry* entry = find(node);
  return entry != nullptr && now - entry->heard_at <= kOverdue && now - entry->up_since >= duration;
}

}  // namespace cw::control
