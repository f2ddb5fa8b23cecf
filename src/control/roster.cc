#include "control/roster.h"

#include <algorithm>

namespace cw::control {
namespace {

constexpr Nanos kOverdue = 750 * kMillisecond;
constexpr Nanos kLeastSample = 200 * kMillisecond;
constexpr Nanos kSmoothing = 2 * kSecond;

}  // namespace

void Roster::hear(const pb::SyncRequest& request, Nanos now) {
  Entry& entry = entries_[request.node().name()];
  if (request.first() || entry.heard_at < now - kSilenceLimit) entry.up_since = now;
  entry.heard_at = now;
  entry.revision = request.revision();
  entry.max_lag_ms = request.report().max_lag_ms();
  entry.replicas.assign(request.report().replicas().begin(), request.report().replicas().end());
  const size_t reporter = std::hash<std::string>()(request.node().name());
  for (const auto& load : request.report().loads()) count(load, reporter, now);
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

void Roster::forget_all_but(const ClusterState& state) {
  std::erase_if(entries_, [&](const auto& entry) { return state.node(entry.first) == nullptr; });
  std::erase_if(rates_, [&](const auto& rate) {
    return state.chain(rate.first) == nullptr || state.chain(rate.first)->retired();
  });
}

const Roster::Entry* Roster::find(const std::string& node) const {
  const auto found = entries_.find(node);
  return found == entries_.end() ? nullptr : &found->second;
}

Nanos Roster::silence(const std::string& node, Nanos now) const {
  const Entry* entry = find(node);
  return std::max<Nanos>(0, now - std::max(counts_from_, entry == nullptr ? kLongAgo : entry->heard_at));
}

bool Roster::steady(const std::string& node, Nanos now, Nanos duration) const {
  const Entry* entry = find(node);
  return entry != nullptr && now - entry->heard_at <= kOverdue && now - entry->up_since >= duration;
}

double Roster::pps(ChainId chain) const {
  const auto found = rates_.find(chain);
  return found == rates_.end() ? 0 : found->second.pps;
}

}  // namespace cw::control
