#include "control/memory.h"

#include <sodium.h>

#include "base/key.h"
#include "control/chain_settings.h"
#include "control/protocol.h"

namespace cw::control {
namespace {

constexpr size_t kSealBytes = 16;

// Empty until the cluster has made its key, which every backup then holds.
template <typename Record>
std::string seal_of(const pb::ClusterSettings& settings, Record record) {
  const auto key = Key::from_bytes(settings.export_key());
  if (!key) return {};
  record.clear_seal();
  if constexpr (std::is_same_v<Record, pb::Tenure>) {
    record.clear_let_go();
    record.clear_displaced();
  }
  const std::string label = fmt::format("seal of {} {}", record.GetTypeName(), record.SerializeAsString());
  return key->derive(label).to_bytes().substr(0, kSealBytes);
}

template <typename Record>
bool is_sealed(const ClusterState& state, const Record& record) {
  const std::string seal = seal_of(state.settings(), record);
  return seal.size() == kSealBytes && record.seal().size() == kSealBytes &&
         sodium_memcmp(seal.data(), record.seal().data(), kSealBytes) == 0;
}

pb::Tenure tenure_of(const ClusterState& state, const pb::ChainRecord& record) {
  pb::Tenure tenure;
  tenure.set_tenant(record.chain().tenant());
  tenure.set_chain(record.chain().id());
  tenure.set_as_of(as_of(record));
  tenure.set_restored_at(state.settings().restored_at());
  return tenure;
}

// `record` is the node's view, which for a tap that joins has the settings that wait.
pb::Tenure vni_tenure(const ClusterState& state, const pb::NodeSpec& node, const pb::ChainRecord& record) {
  const pb::Chain& chain = record.chain();
  pb::Tenure tenure = tenure_of(state, record);
  tenure.set_vni(chain.vni());
  tenure.set_name(chain.name());
  tenure.set_version(std::max(record.last_version(), chain.version()));
  if (!is_tap(node.role())) {
    tenure.set_forwards(has_inline_tap(chain));
    return tenure;
  }
  if (!has_inline_tap(chain)) return tenure;
  tenure.set_forwards(!chain.removed() && std::ranges::any_of(taps_of(chain), [&](const pb::Tap* tap) {
    return tap->node() == node.name() && tap->points().empty();
  }));
  *tenure.mutable_path() = state.chain(chain.id())->chain();
  tenure.mutable_path()->clear_key();
  return tenure;
}

// A hook that another tenant holds too is in another network namespace, or at least says nothing of an heir.
void add_place_tenures(const ClusterState& state, const pb::NodeSpec& node, const pb::ChainRecord& record,
                       pb::SyncUpdate& update) {
  for (const Place& place : places_of(record.chain())) {
    const pb::NodeRecord* tap = state.node(place.tap);
    if (tap == nullptr || (is_tap(node.role()) && place.tap != node.name())) continue;
    if (!state.rivals_for(tap->spec().host(), place.hook, record.chain().tenant()).empty()) continue;
    pb::Tenure& tenure = *update.add_tenures() = tenure_of(state, record);
    tenure.set_server(tap->spec().host());
    tenure.set_hook(place.hook);
  }
}

// A path that is like the restored one counts too, and so does a removal, since they outdate the paths that
// other taps remember.
bool has_later_path(const pb::Tenure& tenure, const pb::ChainRecord& record) {
  const pb::Chain& path = tenure.path();
  const pb::ChainRecord::Ran& ran = record.ran();
  if (!tenure.has_path() || (tenure.let_go() && !path.removed())) return false;
  if (!record.has_ran() || record.chain().removed() || record.chain().tenant() != tenure.tenant())
    return false;
  if (tenure.chain() == ran.chain())
    return std::pair(path.version(), path.removed()) > std::pair(ran.version(), ran.removed());
  return path.vni() == record.chain().vni() &&
         std::pair(tenure.restored_at(), tenure.as_of()) > std::pair(ran.restored_at(), ran.as_of());
}

bool has_outlived(const pb::Tenure& tenure, const pb::ChainRecord& own) {
  return own.retired() && !own.lost() && own.list_end() != kEndUnknown &&
         tenure.version() > std::max(own.last_version(), own.chain().version());
}

bool must_hold(const ClusterState& state, const pb::ChainRecord& own, const pb::Tenure& tenure) {
  const bool is_held = state.chain_with_vni(tenure.vni()) != nullptr ||
                       std::ranges::count(own.given_up(), tenure.vni(), &pb::ChainRecord::GivenUp::vni) > 0;
  return tenure.forwards() && !tenure.let_go() && !is_held;
}

}  // namespace

void seal_news(const ClusterState& state, const pb::NodeSpec& node, pb::SyncUpdate& update) {
  for (const pb::ChainRecord& record : update.chains()) {
    if (record.retired() || (!is_tap(node.role()) && node.role() != pb::NodeSpec::GATEWAY)) continue;
    *update.add_tenures() = vni_tenure(state, node, record);
    add_place_tenures(state, node, record, update);
  }
  for (pb::Tenure& tenure : *update.mutable_tenures()) {
    if (is_tap(node.role())) tenure.set_seal(seal_of(state.settings(), tenure));
  }
  pb::Mark& mark = *update.mutable_mark();
  mark.set_revision(state.revision());
  mark.set_last_chain(state.chains().size());
  mark.set_seal(seal_of(state.settings(), mark));
  for (pb::Expulsion& expulsion : *update.mutable_expulsions())
    expulsion.set_seal(seal_of(state.settings(), expulsion));
}

bool is_of_another_cluster(const pb::ClusterSettings& settings, const pb::Mark& mark) {
  return !settings.export_key().empty() && !mark.seal().empty() && seal_of(settings, mark) != mark.seal();
}

bool is_ahead(const ClusterState& state, const pb::Mark& mark) {
  return mark.revision() > state.revision() && is_sealed(state, mark);
}

const pb::ChainRecord* usurper_of(const ClusterState& state, const pb::Tenure& tenure) {
  const auto is_stale = [&](const pb::ChainRecord* holder) {
    return holder != nullptr && !holder->chain().evicted() && holder->chain().tenant() != tenure.tenant() &&
           as_of(*holder) < tenure.as_of();
  };
  for (const auto& [rival, place] : state.rivals_for(tenure.server(), tenure.hook(), tenure.tenant())) {
    if (is_stale(rival) && plain_places_of(*rival).contains(place)) return rival;
  }
  const pb::ChainRecord* holder = state.chain_with_vni(tenure.vni());
  return is_stale(holder) ? holder : nullptr;
}

const pb::ChainRecord* behind(const ClusterState& state, const pb::Tenure& tenure) {
  for (const pb::ChainRecord* record : {state.chain(tenure.chain()), state.chain_with_vni(tenure.vni())}) {
    if (record != nullptr && has_later_path(tenure, *record)) return record;
  }
  return nullptr;
}

// What was given out since the last restore is no memory. A tap could repeat it for ever.
Due due_for(const ClusterState& state, const pb::Tenure& tenure) {
  if (tenure.restored_at() == state.settings().restored_at()) return Due::kNothing;
  if (!tenure.displaced() && usurper_of(state, tenure) != nullptr) return Due::kEvict;
  if (tenure.vni() == 0) return Due::kNothing;
  const pb::ChainRecord* own = state.chain(tenure.chain());
  const bool lives = own != nullptr && !own->chain().removed();
  if (lives && tenure.version() >= own->chain().version()) return Due::kRenumber;
  if (own != nullptr && has_outlived(tenure, *own)) return Due::kCutShort;
  if (tenure.displaced()) return Due::kNothing;  // It says nothing of who has the VNI.
  if (behind(state, tenure) != nullptr) return Due::kRollOut;
  if (lives) return must_hold(state, *own, tenure) ? Due::kHold : Due::kNothing;
  if (const pb::ChainRecord* holder = state.chain_with_vni(tenure.vni());
      holder != nullptr && !(holder->chain().removed() && holder->chain().tenant() == tenure.tenant() &&
                             as_of(*holder) < tenure.as_of()))
    return Due::kNothing;
  const bool unnoted = own == nullptr || (own->lost() && own->chain().tenant().empty());
  // A tap also remembers the VNIs that the lost chain had before its last.
  const bool outdated =
      own != nullptr && own->lost() && own->chain().vni() != 0 && own->chain().version() < tenure.version();
  const auto rival = state.orphans().find(tenure.vni());
  const bool latest =
      rival == state.orphans().end() ||
      (rival->second != tenure.chain() && state.chain(rival->second)->as_of() < tenure.as_of());
  return tenure.forwards() && !tenure.let_go() && (unnoted || outdated) && latest ? Due::kForward
                                                                                  : Due::kNothing;
}

bool names_lost_chain(const ClusterState& state, const pb::Tenure& tenure) {
  if (tenure.restored_at() == state.settings().restored_at() || tenure.vni() == 0) return false;
  const pb::ChainRecord* own = state.chain(tenure.chain());
  return own == nullptr || (own->lost() && !own->has_was());
}

pb::Memory believed(const ClusterState& state, pb::NodeSpec::Role role, pb::Memory memory) {
  if (syncs_with_leader(role)) return memory;
  pb::Memory sealed;
  if (is_sealed(state, memory.mark())) *sealed.mutable_mark() = memory.mark();
  for (int i = 0; i < std::min(memory.expulsions_size(), kMemoryPage); ++i) {
    if (is_sealed(state, memory.expulsions(i))) *sealed.add_expulsions() = memory.expulsions(i);
  }
  for (int i = 0; i < std::min(memory.tenures_size(), kMemoryPage); ++i) {
    if (is_sealed(state, memory.tenures(i))) *sealed.add_tenures() = memory.tenures(i);
  }
  return sealed;
}

pb::Memory news_in(const ClusterState& state, const pb::Memory& memory) {
  pb::Memory news;
  if (memory.mark().revision() > state.revision() || memory.mark().last_chain() > state.chains().size())
    *news.mutable_mark() = memory.mark();
  if (memory.certificate_time() > state.trust().time()) news.set_certificate_time(memory.certificate_time());
  Trust known;
  known.learn(state.trust().lost_clocks());
  if (known.learn(memory.lost_clocks())) *news.mutable_lost_clocks() = known.lost_clocks();
  const auto& expulsions = state.trust().expulsions();
  std::set<Trust::Key> taken;
  for (const pb::Expulsion& expulsion : memory.expulsions()) {
    const Trust::Key key = Trust::Key::of(expulsion);
    const auto held = expulsions.find(key);
    if ((held == expulsions.end() || as_of(held->second) < as_of(expulsion)) && taken.insert(key).second)
      *news.add_expulsions() = expulsion;
  }
  for (const pb::TenantRecord& tenant : memory.tenants()) {
    const pb::TenantRecord* held = state.tenant(tenant.name());
    if (held != nullptr && !held->removed() && held->token_hash() != tenant.token_hash() &&
        as_of(*held) < as_of(tenant))
      *news.add_tenants() = tenant;
  }
  for (const pb::Tenure& tenure : memory.tenures()) {
    if (due_for(state, tenure) != Due::kNothing || names_lost_chain(state, tenure))
      *news.add_tenures() = tenure;
  }
  if (memory.operator_token_hash() != state.settings().operator_token_hash() &&
      memory.operator_token_as_of() > operator_token_as_of(state.settings())) {
    news.set_operator_token_hash(memory.operator_token_hash());
    news.set_operator_token_as_of(memory.operator_token_as_of());
  }
  return news;
}

}  // namespace cw::control
