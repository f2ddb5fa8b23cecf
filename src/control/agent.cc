#include "control/agent.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/protocol.h"

namespace cw::control {
namespace {

constexpr Nanos kAnswerMargin = 600 * kMillisecond;  // Beyond the hold, before a replica is given up.
constexpr Nanos kAskAgainPause = 100 * kMillisecond;
constexpr Nanos kLingering = 10 * kSecond;
constexpr Nanos kRetryStep = 20 * kMillisecond;
constexpr Nanos kRetryAfterRefusal = kSecond;
constexpr int kFailuresBeforeAnyLedger = 8;

}  // namespace

Agent::Agent(Runtime& runtime, pb::NodeSpec self, std::vector<std::string> ledgers, AgentHooks hooks)
    : runtime_(runtime), self_(std::move(self)), ledgers_(std::move(ledgers)), hooks_(std::move(hooks)) {}

void Agent::start(const std::string& cache) {
  if (!cache.empty()) {
    const auto saved = parse_message<pb::SyncUpdate>(cache);
    if (saved && saved->format() == kFormat) {
      learn(*saved);
    } else {
      spdlog::warn("{}: the saved settings are unreadable, so they must come from the cluster", self_.name());
    }
  }
  try_elsewhere("");
}

void Agent::sync() {
  pb::SyncRequest request;
  request.set_format(kFormat);
  *request.mutable_node() = self_;
  request.set_revision(directory_.revision());
  request.set_at_once(failures_ > 0);
  request.set_first(synced_at_ == kLongAgo);
  if (hooks_.report) hooks_.report(*request.mutable_report());
  const Nanos timeout = (request.at_once() ? 0 : sync_hold(self_.role())) + kAnswerMargin;
  call<pb::SyncUpdate>(runtime_, replica_, kSync, request, timeout,
                       [this](const Result<pb::SyncUpdate>& update) { on_answer(update); });
}

void Agent::on_answer(const Result<pb::SyncUpdate>& update) {
  if (!update && update.error().code != Code::kUnavailable && update.error().code != Code::kIo) {
    if (std::exchange(refusal_, update.error().message) != update.error().message) {
      spdlog::error("{}: the cluster refuses this node: {}", self_.name(), refusal_);
    }
    return runtime_.after(kRetryAfterRefusal, [this] { try_elsewhere(""); });
  }
  if (!update) return try_elsewhere("");
  if (update->ask_again()) {
    failures_ = 1;
    return runtime_.after(kAskAgainPause, [this] { sync(); });
  }
  if (update->redirected()) return try_elsewhere(update->leader());
  if (update->revision() < directory_.revision()) return try_elsewhere("");

  failures_ = 0;
  refusal_.clear();
  untried_.clear();
  synced_at_ = runtime_.now();
  learn(*update);
  // Only a tap's cache holds chains, so only their news is worth a write.
  const bool chains_changed = is_tap(self_.role()) && update->has_keep();
  if (hooks_.save && (chains_changed || !update->groups().empty())) hooks_.save(cache());
  sync();
}

// Choosing at random spreads the nodes over the replicas. None is tried twice before all have been.
std::string Agent::next_replica() {
  if (untried_.empty()) {
    untried_ = directory_.group_addresses(kControlGroup);
    if (untried_.empty() || failures_ >= kFailuresBeforeAnyLedger) {
      untried_.insert(untried_.end(), ledgers_.begin(), ledgers_.end());
    }
    std::erase(untried_, replica_);
    if (untried_.empty()) return replica_;
  }
  std::string next = untried_[runtime_.random() % untried_.size()];
  std::erase(untried_, next);
  return next;
}

void Agent::try_elsewhere(const std::string& leader) {
  replica_ = leader.empty() ? next_replica() : leader;
  const Nanos pause = std::min(failures_ * kRetryStep, sync_hold(self_.role()) / 2);
  ++failures_;
  runtime_.after(leader.empty() ? pause : kMillisecond, [this] { sync(); });
}

void Agent::learn(const pb::SyncUpdate& update) {
  std::vector<const pb::ChainRecord*> news;
  for (const pb::ChainRecord& record : update.chains()) {
    if (is_news(record)) news.push_back(&record);
  }
  const std::vector<pb::Chain> gone = directory_.apply(update);

  if (hooks_.on_group) std::ranges::for_each(update.groups(), hooks_.on_group);
  for (const pb::Chain& chain : gone) let_go(chain);
  for (const pb::ChainRecord* record : news) {
    std::erase_if(lingering_, [&](const auto& entry) { return entry.second.id() == record->chain().id(); });
    end_lingering(record->chain().vni());
    if (hooks_.on_chain) hooks_.on_chain(*record);
  }
  const bool changed = !news.empty() || !gone.empty() || !update.groups().empty() ||
                       !update.tenants().empty() || update.has_settings();
  if (changed && hooks_.on_update) hooks_.on_update();
}

void Agent::let_go(const pb::Chain& chain) {
  if (!hooks_.on_chain_gone) return;
  if (self_.role() != pb::NodeSpec::WITNESS || chain.removed()) return hooks_.on_chain_gone(chain.id());
  end_lingering(chain.vni());
  lingering_[chain.vni()] = chain;
  runtime_.after(kLingering, [this, vni = chain.vni(), id = chain.id(), version = chain.version()] {
    const auto found = lingering_.find(vni);
    if (found != lingering_.end() && found->second.id() == id && found->second.version() == version)
      end_lingering(vni);
  });
}

void Agent::end_lingering(uint32_t vni) {
  if (const auto held = lingering_.extract(vni)) hooks_.on_chain_gone(held.mapped().id());
}

bool Agent::is_news(const pb::ChainRecord& record) const {
  const pb::ChainRecord* held = directory_.find_chain(record.chain().id());
  if (held == nullptr) return true;
  return held->chain().version() != record.chain().version() ||
         held->chain().removed() != record.chain().removed() ||
         (!is_tap(self_.role()) && held->assignment() != record.assignment());
}

// Only a tap may act on old settings. The other roles save just where to find group 0.
std::string Agent::cache() const {
  pb::SyncUpdate saved;
  saved.set_format(kFormat);
  const auto control = directory_.groups().find(kControlGroup);
  if (control != directory_.groups().end()) *saved.add_groups() = control->second;
  saved.set_more(!is_tap(self_.role()));
  if (is_tap(self_.role())) {
    saved.set_revision(directory_.revision());
    for (const auto& [id, record] : directory_.chains()) *saved.add_chains() = record;
  }
  return saved.SerializeAsString();
}

}  // namespace cw::control
