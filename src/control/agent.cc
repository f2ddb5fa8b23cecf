#include "control/agent.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/version.h"
#include "control/change_times.h"
#include "control/editions.h"
#include "control/heartbeat_relay.h"
#include "control/kept_bindings.h"
#include "control/news.h"
#include "control/path.h"
#include "control/ports.h"
#include "control/protocol.h"

namespace cw::control {

Agent::Agent(Runtime& runtime, pb::NodeSpec self, Ways ways, AgentHooks hooks)
    : runtime_(runtime),
      self_(std::move(self)),
      hooks_(std::move(hooks)),
      life_(is_tap(self_.role()) ? runtime.random() | 1 : 0),
      uplink_(runtime, self_, std::move(ways), directory_,
              {std::bind_front(&Agent::request, this), std::bind_front(&Agent::on_update, this),
               [this] { return saved_ && disk_; }}) {
  if (self_.role() != pb::NodeSpec::VERIFIER) return;
  runtime_.serve(kProbe, [](const std::string&, const Runtime::Reply& reply) { reply(std::string()); });
}

void Agent::start(const std::string& cache, uint64_t incarnation) {
  load(cache, incarnation);
  begin_syncing();
}

void Agent::load(const std::string& cache, uint64_t incarnation) {
  changeover_ = {self_.name(), incarnation};
  if (!cache.empty()) {
    auto saved = parse_message<pb::SyncUpdate>(cache);
    if (saved && saved->format() == kFormat &&
        (saved->edition() == 0 || check_update(*saved, runtime_.editions(), self_.role()))) {
      for (pb::ChainRecord& record : *saved->mutable_chains()) {
        record.mutable_chain()->set_remembered(true);
        record.mutable_chain()->set_ports_unconfirmed(has_sets(record.chain()));
      }
      // An earlier release's cache has no mark, and its records may lack fields, so they are all fetched
      // again.
      if (!saved->has_mark()) saved->clear_revision();
      changeover_.load(*saved);
      learn_edition(*saved);
      mark_ = saved->mark();
      cluster_ = saved->cluster();
      learn_trust(*saved);
      learn(*saved);
    } else {
      spdlog::warn("{}: the saved settings are unreadable, so they must come from the cluster", self_.name());
    }
  }
}

pb::SyncRequest Agent::request() {
  pb::SyncRequest request;
  request.set_format(kFormat);
  *request.mutable_node() = self_;
  request.set_revision(directory_.revision());
  request.set_first(!answered_);
  request.set_edition(edition_to_state(runtime_.editions().own));
  if (synced_at_ == kLongAgo) {
    request.set_life(life_);
    request.set_at_once(is_tap(self_.role()) && !directory_.chains().empty());
  }
  request.mutable_report()->set_version(std::string(version()));
  *request.mutable_mark() = mark_;
  changeover_.add_to(request);
  // Between pages it may lack a change from before its revision, if that record has been changed again.
  if (const uint64_t saved = saved_.value_or(directory_.whole_revision()); saved != directory_.revision())
    request.mutable_report()->set_saved(saved);
  request.mutable_report()->set_disk_full(!disk_);
  if (hooks_.report) hooks_.report(*request.mutable_report());
  add_bindings(request);
  return request;
}

// It repeats what it has told until it gets an update, so that a guest which keeps changing cannot cut it
// off.
void Agent::add_bindings(pb::SyncRequest& request) {
  if (!hooks_.bindings || !bindings_sum_) return;
  if (!told_bindings_) {
    pb::SavedBindings own = with_sum(hooks_.bindings());
    if (own.sum() == *bindings_sum_) return;
    told_bindings_ = std::move(own);
  }
  *request.mutable_bindings() = *told_bindings_;
}

void Agent::on_update(pb::SyncUpdate update, Nanos asked_at) {
  const bool edition_changed = learn_edition(update);
  unpack_assignments(update);
  place_change_times(update, asked_at, runtime_.now());
  if (is_tap(self_.role())) changeover_.sift(update, directory_);
  if (update.mark().revision() > mark_.revision()) mark_ = update.mark();
  answered_ = true;
  if (!bindings_sum_ && hooks_.on_bindings) hooks_.on_bindings(update.bindings());
  bindings_sum_ = update.bindings_sum();
  told_bindings_.reset();
  const bool is_named = cluster_.empty() && !update.cluster().empty();
  if (is_named) cluster_ = update.cluster();
  if (!update.more() && synced_at_ == kLongAgo) confirm_ports(update);
  if (!update.more()) synced_at_ = asked_at;
  const bool trust_changed = learn_trust(update);
  if (!update.more_expulsions())
    directory_.renew_trust(syncs_with_leader(self_.role()) ? asked_at : asked_at - kLongestLag - 2 * kSecond);
  const uint64_t before = directory_.whole_revision();
  learn(update);
  // Only a tap's cache holds chains, so only their news is worth a write.
  const bool chains_changed = is_tap(self_.role()) && update.has_keep();
  if (hooks_.save &&
      (is_named || edition_changed || chains_changed || trust_changed || !update.groups().empty()))
    save(before);
}

// No version shows a verifier that a tap with an old disk lacks some ports, so the tap must say so itself.
// What the cluster's first whole answer leaves out is current.
void Agent::confirm_ports(pb::SyncUpdate& update) const {
  std::set<ChainId> told;
  for (const pb::ChainRecord& record : update.chains()) told.insert(record.chain().id());
  for (const auto& [id, record] : directory_.chains()) {
    const bool stays = !update.has_keep() || std::ranges::count(update.keep().ids(), id) > 0;
    if (!record.chain().ports_unconfirmed() || told.contains(id) || !stays ||
        changeover_.may_lack_ports(record))
      continue;
    (*update.add_chains() = record).mutable_chain()->clear_ports_unconfirmed();
  }
}

void Agent::hear_of_trust(const pb::SyncUpdate& update, Nanos as_of) {
  if (learn_trust(update) && hooks_.save) save(directory_.whole_revision());
  directory_.renew_trust(as_of);
}

// A node starts again from its cache, so it has not confirmed a change until that is saved.
void Agent::save(uint64_t revision_before) {
  if (!saved_) saved_ = revision_before;
  hooks_.save(cache(),
              [this, number = ++saves_, revision = directory_.whole_revision()](const Status& outcome) {
                disk_ = outcome;
                if (!saved_) return;
                if (outcome) saved_ = number == saves_ ? std::nullopt : std::optional(revision);
                uplink_.report_now();
              });
}

void Agent::learn(const pb::SyncUpdate& update) {
  std::vector<const pb::ChainRecord*> news;
  for (const pb::ChainRecord& record : update.chains()) {
    if (is_news(record)) news.push_back(&record);
  }
  const std::vector<pb::Chain> gone = directory_.apply(update);

  if (hooks_.on_group) std::ranges::for_each(update.groups(), hooks_.on_group);
  for (const pb::Chain& chain : gone) {
    if (hooks_.on_chain_gone) hooks_.on_chain_gone(chain.id());
  }
  for (const pb::ChainRecord* record : news) {
    if (hooks_.on_chain) hooks_.on_chain(*record);
  }
  const bool changed = !news.empty() || !gone.empty() || !update.groups().empty() ||
                       !update.tenants().empty() || update.has_settings();
  if (changed && hooks_.on_update) hooks_.on_update();
}

// A replica that lags may still name the edition before.
bool Agent::learn_edition(const pb::SyncUpdate& update) {
  if (stated_edition(update.edition()) <= runtime_.editions().cluster) return false;
  spdlog::info("{} writes edition {}", self_.name(), update.edition());
  runtime_.enter_own_edition();
  return true;
}

bool Agent::learn_trust(const pb::SyncUpdate& update) {
  const bool changed = directory_.trust().learn(update);
  if (changed && hooks_.on_trust) hooks_.on_trust();
  return changed;
}

bool Agent::is_news(const pb::ChainRecord& record) const {
  const pb::ChainRecord* held = directory_.find_chain(record.chain().id());
  if (held == nullptr || held->inherited()) return true;
  return held->chain().version() != record.chain().version() ||
         held->chain().instances_version() != record.chain().instances_version() ||
         held->chain().ports_unconfirmed() != record.chain().ports_unconfirmed() ||
         !have_same_ports(held->chain(), record.chain()) ||
         held->chain().removed() != record.chain().removed() ||
         held->chain().shut() != record.chain().shut() ||
         held->chain().evicted() != record.chain().evicted() ||
         (!is_tap(self_.role()) &&
          (held->assignment() != record.assignment() || has_stopped(*held) != has_stopped(record) ||
           held->tap_lost() != record.tap_lost()));
}

// Only a tap may act on old settings. The other roles save just where to find group 0.
std::string Agent::cache() const {
  pb::SyncUpdate saved;
  saved.set_format(kFormat);
  const auto control = directory_.groups().find(kControlGroup);
  if (control != directory_.groups().end()) *saved.add_groups() = control->second;
  saved.set_cluster(cluster_);
  saved.set_edition(runtime_.editions().cluster);
  saved.set_servers(directory_.servers());
  directory_.trust().tell(0, saved);
  *saved.mutable_mark() = mark_;
  changeover_.save(saved);
  saved.set_more(!is_tap(self_.role()) || directory_.whole_revision() != directory_.revision());
  if (is_tap(self_.role())) {
    saved.set_revision(directory_.revision());
    for (const auto& [id, record] : directory_.chains()) *saved.add_chains() = record;
    saved.mutable_left()->insert(directory_.left().begin(), directory_.left().end());
  }
  return saved.SerializeAsString();
}

}  // namespace cw::control
