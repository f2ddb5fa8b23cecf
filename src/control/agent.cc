#include "control/agent.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/version.h"
#include "control/protocol.h"
#include "control/rollout.h"

namespace cw::control {
namespace {

constexpr Nanos kAnswerMargin = 600 * kMillisecond;  // Beyond the hold, before a replica is given up.
constexpr Nanos kAskAgainPause = 100 * kMillisecond;
constexpr Nanos kLeastPause = 40 * kMillisecond;
constexpr Nanos kRetryAfterRefusal = kSecond;
constexpr Nanos kSearchBeforeAnyLedger = 2 * kSecond;  // Longer than an election, since those may be gone.
constexpr int kFailuresBeforeStaying = 3;              // A majority of five.
constexpr Nanos kLongestStay = 10 * kSecond;

// A verifier stays with a slow replica for up to this much longer, so as not to leave for a short stall.
constexpr Nanos kVerifiersLoyalty = 500 * kMillisecond;
constexpr Nanos kCrowdTimeForEachNode = 250 * kMicrosecond;  // A handshake's cost, shared by the replicas.

}  // namespace

Agent::Agent(Runtime& runtime, pb::NodeSpec self, std::vector<std::string> ledgers, AgentHooks hooks)
    : runtime_(runtime),
      self_(std::move(self)),
      ledgers_(std::move(ledgers)),
      hooks_(std::move(hooks)),
      life_(is_end_of_chain(self_.role()) ? runtime.random() | 1 : 0),
      search_(runtime, {.patience = kAnswerMargin,
                        .least_pause = kLeastPause,
                        .longest_pause = sync_hold(self_.role()) / 2}) {
  if (self_.role() != pb::NodeSpec::VERIFIER) return;
  runtime_.serve(kProbe, [](const std::string&, const Runtime::Reply& reply) { reply(std::string()); });
}

void Agent::start(const std::string& cache) {
  if (!cache.empty()) {
    auto saved = parse_message<pb::SyncUpdate>(cache);
    if (saved && saved->format() == kFormat) {
      for (pb::ChainRecord& record : *saved->mutable_chains()) record.mutable_chain()->set_remembered(true);
      // Until caches held this, taps were not told when a chain changed verifiers.
      if (!saved->has_certificate_time()) saved->clear_revision();
      learn_trust(*saved);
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
  request.set_first(!answered_);
  if (synced_at_ == kLongAgo) request.set_life(life_);
  request.mutable_report()->set_version(std::string(version()));
  if (hooks_.report) hooks_.report(*request.mutable_report());
  call<pb::SyncUpdate>(runtime_, replica_, kSync, request, timeout(),
                       [this, asked_at = runtime_.now()](const Result<pb::SyncUpdate>& update) {
                         on_answer(update, asked_at);
                       });
}

void Agent::on_answer(const Result<pb::SyncUpdate>& update, Nanos asked_at) {
  if (!update && update.error().code != Code::kUnavailable && update.error().code != Code::kIo) {
    if (std::exchange(refusal_, update.error().message) != update.error().message) {
      spdlog::error("{}: the cluster refuses this node: {}", self_.name(), refusal_);
    }
    return runtime_.after(kRetryAfterRefusal, [this] { try_elsewhere(""); });
  }
  if (!update) {
    const Nanos waited = runtime_.now() - asked_at;
    if (failures_ > 0 && waited >= kAnswerMargin) search_.timed_out();
    return try_elsewhere("", failures_ == 0 && waited >= sync_hold(self_.role()) + kAnswerMargin);
  }
  search_.answered();
  if (update->ask_again()) {
    failures_ = 1;
    return runtime_.after(kAskAgainPause, [this] { sync(); });
  }
  if (update->redirected() && !update->no_replica() && should_stay()) {
    return runtime_.after(sync_hold(self_.role()) / 2, [this] { sync(); });
  }
  if (update->redirected()) return try_elsewhere(update->leader());
  if (update->revision() < directory_.revision()) return try_elsewhere("");

  failures_ = 0;
  refusal_.clear();
  search_.found();
  answered_ = true;
  if (!update->more()) synced_at_ = asked_at;
  const bool trust_changed = learn_trust(*update);
  learn(*update);
  // Only a tap's cache holds chains, so only their news is worth a write.
  const bool chains_changed = is_tap(self_.role()) && update->has_keep();
  if (hooks_.save && (chains_changed || trust_changed || !update->groups().empty())) hooks_.save(cache());
  sync();
}

// After a few replicas in a row have no leader, the whole group most likely has none. Each move then costs a
// handshake, and those of a fleet would keep the replicas from their election.
bool Agent::should_stay() const {
  if (syncs_with_leader(self_.role()) || failures_ + 1 < kFailuresBeforeStaying) return false;
  const Nanos stay = std::clamp(arrived_at_ - search_.began_at(), 2 * sync_hold(self_.role()), kLongestStay);
  return runtime_.now() - arrived_at_ < stay;
}

// How long the replicas would take to greet every node. Taps spread their moves over this time, so that
// verifiers, whose silence would cost them their chains, do not queue behind them.
Nanos Agent::crowd_time() const { return cluster_nodes_ * kCrowdTimeForEachNode; }

// A node whose replica is slow waits for its turn to move with its call still open, and stays if the answer
// comes. The controller waits for a crowd of silent verifiers about as long as the whole crowd time.
Nanos Agent::timeout() {
  const bool tap = is_tap(self_.role());
  if (failures_ > 0) return search_.patience() + (tap ? crowd_time() : 0);
  const Nanos due = sync_hold(self_.role()) + kAnswerMargin;
  if (syncs_with_leader(self_.role())) return due;
  const Nanos loyalty = tap ? crowd_time() : kVerifiersLoyalty + crowd_time() / 3;
  return due + loyalty - spread_over(runtime_, loyalty / 2);
}

std::string Agent::next_replica() {
  raft::Addresses members = directory_.group_addresses(kControlGroup);
  if (members.empty() || search_.began_at() < runtime_.now() - kSearchBeforeAnyLedger) {
    members.insert(members.end(), ledgers_.begin(), ledgers_.end());
  }
  return search_.next(members, replica_);
}

void Agent::try_elsewhere(const std::string& leader, bool had_its_turn) {
  const std::string former = std::exchange(replica_, leader.empty() ? next_replica() : leader);
  if (former != replica_ && !syncs_with_leader(self_.role())) runtime_.hang_up(former);
  arrived_at_ = runtime_.now();
  Nanos pause = search_.pause();
  if (is_tap(self_.role()) && !had_its_turn) pause += spread_over(runtime_, crowd_time());
  ++failures_;
  runtime_.after(leader.empty() ? pause : kMillisecond, [this] { sync(); });
}

void Agent::learn(const pb::SyncUpdate& update) {
  cluster_nodes_ = update.nodes();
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

bool Agent::learn_trust(const pb::SyncUpdate& update) {
  const bool changed = directory_.trust().learn(update);
  if (changed && hooks_.on_trust) hooks_.on_trust();
  return changed;
}

void Agent::let_go(const pb::Chain& chain) {
  if (!hooks_.on_chain_gone) return;
  const bool receives = self_.role() == pb::NodeSpec::WITNESS || self_.role() == pb::NodeSpec::EXIT;
  if (!receives || chain.removed()) return hooks_.on_chain_gone(chain.id());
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
         (!is_tap(self_.role()) &&
          (held->assignment() != record.assignment() || held->tagger_stopped() != record.tagger_stopped() ||
           old_path_open(*held) != old_path_open(record)));
}

// Only a tap may act on old settings. The other roles save just where to find group 0.
std::string Agent::cache() const {
  pb::SyncUpdate saved;
  saved.set_format(kFormat);
  const auto control = directory_.groups().find(kControlGroup);
  if (control != directory_.groups().end()) *saved.add_groups() = control->second;
  saved.set_nodes(cluster_nodes_);
  directory_.trust().tell(0, saved);
  saved.set_more(!is_tap(self_.role()));
  if (is_tap(self_.role())) {
    saved.set_revision(directory_.revision());
    for (const auto& [id, record] : directory_.chains()) *saved.add_chains() = record;
  }
  return saved.SerializeAsString();
}

}  // namespace cw::control
