#include "control/cluster_state.h"

#include <cassert>

#include "control/earlier.h"
#include "control/protocol.h"

namespace cw::control {
namespace {

// A key is one of these letters, then the record's name or its number, high byte first. A value is the
// record's protobuf message, or for the header the format and the revision.
constexpr char kHeader = '#';
constexpr char kTrailEnd = '=';
constexpr char kTrail = '}';  // The last, so that load() need not read it.
constexpr char kAnswered = 'a';
constexpr char kChain = 'c';
constexpr char kGroup = 'g';
constexpr char kInvitation = 'i';
constexpr char kNode = 'n';
constexpr char kSettings = 's';
constexpr char kTenant = 't';
constexpr char kVni = 'v';     // Its value is a tenant's name.
constexpr char kCourse = 'w';  // Of a VNI. Its value is from course_of(), or empty if it has changed hands.
constexpr char kExpulsion =
    'x';  // Then 's' for a server, 'n' for a node or 'm' for its moves, before the name.

constexpr uint32_t kStoredFormat = 2;  // Earlier releases wrote 1, and refuse this.
// While so many chains wait to be placed, the taps of a new one are woken only once it is. Each would
// otherwise fetch and save it twice.
constexpr size_t kManyUnplaced = 32;

constexpr size_t kAnswersKept = 4096;
constexpr uint32_t kTrailEntriesKept = 100'000;

std::string key_of(char kind, const std::string& name = {}) { return kind + name; }

std::string key_of(char kind, uint64_t number) {
  std::string key(1, kind);
  raft::append_ordered(key, number);
  return key;
}

template <typename Map>
const typename Map::mapped_type* find_in(const Map& map, const typename Map::key_type& key) {
  const auto found = map.find(key);
  return found == map.end() ? nullptr : &found->second;
}

}  // namespace

Status ClusterState::load(const raft::View& saved) {
  const auto header = saved.get(key_of(kHeader));
  if (!header) return header.error();
  if (*header && Reader(**header).varint() > kStoredFormat)
    return fail(Code::kIo, "the cluster's saved state is of a later version");
  bool readable = true;
  Status scanned = saved.scan("", key_of(kTrail), [&](std::string_view key, std::string_view value) {
    readable = load_record(key, std::string(value));
    return readable;
  });
  if (!scanned) return scanned;
  if (!readable) return saved.condemn("the cluster's saved state is damaged");
  trust_.set_time(settings_.certificate_time());
  for (const auto& [name, tenant] : tenants_) tenants_by_revision_[tenant.revision()] = &tenant;
  for (const auto& [name, node] : nodes_) index(node);
  for (const pb::ChainRecord& record : chains_) {
    index(record);
    index_settings(record);
  }
  for (const auto& [place, answered] : answered_)
    answers_by_command_.emplace(answered.id(), &answered.result());
  return {};
}

bool ClusterState::load_record(std::string_view key, const std::string& value) {
  const std::string name(key.substr(1));
  switch (key.front()) {
    case kHeader: {
      Reader header(value);
      const bool known = header.varint() != 0;
      revision_ = header.varint();
      return known && header.ok();
    }
    case kTrailEnd:
      trail_ends_[name] = raft::read_ordered(value);
      return true;
    case kAnswered:
      return answered_[raft::read_ordered(name)].ParseFromString(value);
    case kChain: {
      const uint64_t id = raft::read_ordered(name);
      return append_chain(id).ParseFromString(value) && chains_.back().chain().id() == id;
    }
    case kGroup:
      return groups_[raft::read_ordered(name)].ParseFromString(value);
    case kInvitation:
      return invitations_[name].ParseFromString(value);
    case kNode:
      return nodes_[name].ParseFromString(value);
    case kSettings:
      return settings_.ParseFromString(value);
    case kTenant:
      return tenants_[name].ParseFromString(value);
    case kCourse:
      vni_courses_[raft::read_ordered(name)] = value;
      return true;
    case kVni:
      vni_owners_[raft::read_ordered(name)] = value;
      return true;
    case kExpulsion: {
      pb::Expulsion expulsion;
      if (!expulsion.ParseFromString(value)) return false;
      trust_.put(expulsion);
      return true;
    }
    default:
      return false;
  }
}

void ClusterState::flush(raft::Batch& changes) {
  std::string header;
  Writer(header).varint(kStoredFormat);
  Writer(header).varint(revision_);
  changes.put(key_of(kHeader), std::move(header));
  for (const raft::Batch::Change& change : unsaved_.changes()) {
    if (change.kind == raft::Batch::Kind::kPut) {
      changes.put(change.key, change.value);
    } else if (change.kind == raft::Batch::Kind::kEraseRange) {
      changes.erase_range(change.key, change.value);
    } else {
      changes.erase(change.key);
    }
  }
  unsaved_ = raft::Batch();
}

size_t ClusterState::chain_count(const std::string& tenant) const {
  const size_t* count = find_in(chain_counts_, tenant);
  return count == nullptr ? 0 : *count;
}

const pb::NodeRecord* ClusterState::node(const std::string& name) const {
  const auto found = nodes_by_name_.find(name);
  return found == nodes_by_name_.end() ? nullptr : found->second;
}

const pb::TenantRecord* ClusterState::tenant(const std::string& name) const {
  return find_in(tenants_, name);
}

ChainId ClusterState::next_chain_id() const {
  const ChainId first = settings_.restores().empty() ? 1 : settings_.restores().rbegin()->first_chain();
  return chains_.empty() ? first : std::max(first, chains_.back().chain().id() + 1);
}

pb::ChainRecord& ClusterState::append_chain(ChainId id) {
  if (chains_.empty() || chains_.back().chain().id() + 1 != id) runs_[id] = chains_.size();
  return chains_.emplace_back();
}

std::optional<size_t> ClusterState::index_of(ChainId id) const {
  const auto next = runs_.upper_bound(id);
  if (next == runs_.begin()) return std::nullopt;
  const size_t index = std::prev(next)->second + (id - std::prev(next)->first);
  return index < (next == runs_.end() ? chains_.size() : next->second) ? std::optional(index) : std::nullopt;
}

const pb::ChainRecord* ClusterState::chain(ChainId id) const {
  const std::optional<size_t> index = index_of(id);
  return index ? &chains_[*index] : nullptr;
}

const pb::ChainRecord* ClusterState::chain(const std::string& tenant, const std::string& name) const {
  const ChainId* id = find_in(by_name_, {tenant, name});
  return id == nullptr ? nullptr : chain(*id);
}

const pb::ChainRecord* ClusterState::chain_with_vni(uint32_t vni) const {
  const ChainId* id = find_in(by_vni_, vni);
  return id == nullptr ? nullptr : chain(*id);
}

const std::string* ClusterState::owner_of_vni(uint32_t vni) const { return find_in(vni_owners_, vni); }

const std::string* ClusterState::course_of_vni(uint32_t vni) const { return find_in(vni_courses_, vni); }

bool ClusterState::has_changed_hands(uint32_t vni) const {
  const std::string* course = course_of_vni(vni);
  return course != nullptr && course->empty();
}

std::vector<const pb::ChainRecord*> ClusterState::chains_releasing(uint32_t vni) const {
  std::vector<const pb::ChainRecord*> records;
  for (auto at = by_former_vni_.lower_bound({vni, 0}); at != by_former_vni_.end() && at->first == vni; ++at)
    records.push_back(chain(at->second));
  return records;
}

ClusterState::Rivals ClusterState::rivals_for(const std::string& server, Place place,
                                              const std::string& tenant) const {
  Rivals rivals;
  const HostId* host = find_in(host_ids_, server);
  if (host == nullptr || by_place_.empty()) return rivals;
  for (auto tap = taps_by_host_.lower_bound({*host, ""}); tap != taps_by_host_.end() && tap->first == *host;
       ++tap) {
    place.tap = tap->second;
    for (const auto& [held, id] :
         clashing(by_place_.lower_bound({place.whole(), 0}), by_place_.end(), place)) {
      if (chain(id)->chain().tenant() != tenant) rivals.emplace_back(chain(id), held);
    }
  }
  return rivals;
}

bool ClusterState::may_have_had_chain(const std::string& tenant, const std::string& name) const {
  const pb::TenantRecord* owner = this->tenant(tenant);
  if (incarnation() != 0 || (owner != nullptr && (owner->has_last_freed() || owner->freed_a_trial())))
    return true;
  return names_used_.lower_bound({tenant, name, 0}) != names_used_.upper_bound({tenant, name, UINT32_MAX});
}

const pb::ControlResult* ClusterState::answer_to(uint64_t command) const {
  const auto* found = find_in(answers_by_command_, command);
  return found == nullptr ? nullptr : *found;
}

const ClusterState::Work& ClusterState::work(const std::string& node) const {
  static const Work none;
  const Work* found = find_in(work_, node);
  return found == nullptr ? none : *found;
}

bool ClusterState::is_edge(HostId host) const {
  const auto first = taps_by_host_.lower_bound({host, ""});
  return (first != taps_by_host_.end() && first->first == host) ||
         std::ranges::any_of(verifiers_on(host),
                             [&](const std::string* name) { return node(*name)->had_taps_beside(); });
}

std::vector<const std::string*> ClusterState::verifiers_on(HostId host) const {
  std::vector<const std::string*> names;
  for (auto at = verifiers_by_host_.lower_bound({host, ""});
       at != verifiers_by_host_.end() && at->first == host; ++at)
    names.push_back(&at->second);
  return names;
}

std::vector<const pb::NodeSpec*> ClusterState::taps_and_verifiers_of(const std::string& server) const {
  std::vector<const pb::NodeSpec*> specs;
  const HostId* host = find_in(host_ids_, server);
  if (host == nullptr) return specs;
  for (const auto* index : {&taps_by_host_, &verifiers_by_host_}) {
    for (auto at = index->lower_bound({*host, ""}); at != index->end() && at->first == *host; ++at)
      specs.push_back(&node(at->second)->spec());
  }
  return specs;
}

std::set<ClusterState::HostId> ClusterState::ledger_hosts() const {
  std::set<HostId> hosts;
  for (const std::string& name : ledgers_) {
    if (trust_.admits(node(name)->spec())) hosts.insert(work(name).host);
  }
  return hosts;
}

void ClusterState::put(pb::ClusterSettings settings) {
  trust_.set_time(settings.certificate_time());
  settings.set_revision(++revision_);
  unsaved_.put(key_of(kSettings), settings.SerializeAsString());
  settings_ = std::move(settings);
}

void ClusterState::put(pb::NodeRecord node) {
  const std::string name = node.spec().name();
  ++revision_;
  const pb::NodeRecord* old = this->node(name);
  if (old != nullptr && old->spec().host() != node.spec().host()) {
    note_departure(old->spec());
    node.clear_had_taps_beside();
  }
  if (old != nullptr) unindex(*old);
  unsaved_.put(key_of(kNode, name), node.SerializeAsString());
  index(nodes_[name] = std::move(node));
}

void ClusterState::put(pb::TenantRecord tenant) {
  const std::string name = tenant.name();
  tenant.set_revision(++revision_);
  unsaved_.put(key_of(kTenant, name), tenant.SerializeAsString());
  pb::TenantRecord& held = tenants_[name];
  tenants_by_revision_.erase(held.revision());
  tenants_by_revision_[revision_] = &(held = std::move(tenant));
}

void ClusterState::put(pb::Group group) {
  const uint32_t id = group.id();
  group.set_revision(++revision_);
  unsaved_.put(key_of(kGroup, id), group.SerializeAsString());
  groups_[id] = std::move(group);
}

void ClusterState::put(pb::Expulsion expulsion) {
  expulsion.set_revision(++revision_);
  const char kind = expulsion.whole_server() ? 's' : expulsion.moved() ? 'm' : 'n';
  unsaved_.put(key_of(kExpulsion, kind + expulsion.name()), expulsion.SerializeAsString());
  trust_.put(expulsion);
}

void ClusterState::put(pb::Invitation invitation) {
  const std::string server = invitation.holder().server();
  ++revision_;
  unsaved_.put(key_of(kInvitation, server), invitation.SerializeAsString());
  invitations_[server] = std::move(invitation);
}

void ClusterState::put(pb::ChainRecord record) {
  const ChainId id = record.chain().id();
  assert(chain(id) != nullptr || id == next_chain_id());
  record.set_revision(++revision_);

  bool concerns_taps = true;
  bool has_new_settings = true;
  if (chain(id) == nullptr) {
    append_chain(id);
    concerns_taps = unplaced_.size() < kManyUnplaced;
  } else {
    const pb::ChainRecord& old = *chain(id);
    concerns_taps = old.changed_at() != record.changed_at() || record.retired() ||
                    old.verifier() != record.verifier() ||
                    old.chain().former_key() != record.chain().former_key();
    if (old.lost() && old.chain().vni() != 0) touch_all();
    if (concerns_taps) note_former_holders(old, record);
    concerns_taps |= old.group() != record.group();
    touch(old, concerns_taps);
    unindex(old);
    has_new_settings = old.retired() != record.retired() ||
                       old.chain().SerializeAsString() != record.chain().SerializeAsString();
    if (has_new_settings) unindex_settings(old);
  }
  unsaved_.put(key_of(kChain, id), record.SerializeAsString());
  touch(record, concerns_taps);
  index(record);
  if (has_new_settings) index_settings(record);
  chains_[index_of(id).value()] = std::move(record);
}

void ClusterState::put_ports(pb::ChainRecord record) {
  if (ports_through_ != revision_) ports_since_ = revision_;
  std::set<std::string> touched = take_touched();
  put(std::move(record));
  touched_ = std::move(touched);
  ports_through_ = revision_;
}

void ClusterState::note_former_holders(const pb::ChainRecord& old, pb::ChainRecord& record) const {
  if (old.chain().key() != record.chain().key() || record.freed()) return record.clear_former_holders();
  NodeNames former = tap_names(old.chain());
  former.insert(old.former_holders().begin(), old.former_holders().end());
  former.insert(old.verifier());
  for (const std::string& tap : tap_names(record.chain())) former.erase(tap);
  former.erase(record.verifier());
  former.erase("");
  record.mutable_former_holders()->Assign(former.begin(), former.end());
}

void ClusterState::note_departure(const pb::NodeSpec& node) {
  if (!is_tap(node.role())) return;
  for (const std::string* name : verifiers_on(work(node.name()).host)) {
    pb::NodeRecord& verifier = nodes_.at(*name);
    verifier.set_had_taps_beside(true);
    unsaved_.put(key_of(kNode, *name), verifier.SerializeAsString());
  }
}

void ClusterState::erase_node(const std::string& name) {
  note_departure(nodes_.at(name).spec());
  unindex(nodes_.at(name));
  nodes_revision_ = ++revision_;
  unsaved_.erase(key_of(kNode, name));
  work_.erase(name);
  verifiers_.erase(name);
  ledgers_.erase(name);
  draining_.erase(name);
  nodes_.erase(name);
}

void ClusterState::remember_answer(uint64_t command, const pb::ControlResult& result) {
  const uint64_t place = answers();
  pb::AnsweredCommand& answered = answered_[place];
  answered.set_id(command);
  *answered.mutable_result() = result;
  unsaved_.put(key_of(kAnswered, place), answered.SerializeAsString());
  answers_by_command_.emplace(command, &answered.result());
  if (answered_.size() <= kAnswersKept) return;
  answers_by_command_.erase(answered_.begin()->second.id());
  unsaved_.erase(key_of(kAnswered, answered_.begin()->first));
  answered_.erase(answered_.begin());
}

void ClusterState::note_start(const std::string& tap, uint64_t life) {
  const auto found = nodes_.find(tap);
  if (found == nodes_.end() || found->second.life() == life) return;
  pb::NodeRecord& node = found->second;
  if (node.life() != 0 && is_end_of_chain(node.spec().role()))
    node.set_chains_at_restart(next_chain_id() - 1);
  node.set_life(life);
  unsaved_.put(key_of(kNode, tap), node.SerializeAsString());
}

void ClusterState::give_vni(uint32_t vni, const std::string& tenant) {
  if (std::exchange(vni_owners_[vni], tenant) != tenant) unsaved_.put(key_of(kVni, vni), tenant);
}

void ClusterState::give_vni(const pb::Chain& chain) {
  give_vni(chain.vni(), chain.tenant());
  if (has_inline_tap(chain) && !has_changed_hands(chain.vni()))
    unsaved_.put(key_of(kCourse, chain.vni()), vni_courses_[chain.vni()] = course_of(chain));
}

void ClusterState::note_changed_hands(uint32_t vni) {
  unsaved_.put(key_of(kCourse, vni), vni_courses_[vni] = "");
}

std::string trail_key(const std::string& tenant, uint64_t number) {
  std::string key = key_of(kTrail, tenant) + '\0';
  raft::append_ordered(key, number);
  return key;
}

// Beside the trails, so that load() need not read it. No tenant's name begins so.
std::string archive_key(ChainId chain, uint64_t revision) {
  std::string key = key_of(kTrail, "\1");
  raft::append_ordered(key, chain);
  raft::append_ordered(key, revision);
  return key;
}

void ClusterState::archive_change(ChainId chain, const pb::SettingsChange& change) {
  unsaved_.put(archive_key(chain, change.revision()), change.SerializeAsString());
}

void ClusterState::erase_changes(ChainId chain, uint64_t through) {
  unsaved_.erase_range(archive_key(chain, 0), archive_key(chain, through + 1));
}

void leave_out_of_backup(std::string_view key, std::string& value) {
  if (pb::ClusterSettings settings; key == key_of(kSettings) && settings.ParseFromString(value)) {
    settings.clear_push();
    value = settings.SerializeAsString();
  }
  pb::TenantRecord tenant;
  if (!key.starts_with(kTenant) || !tenant.ParseFromString(value)) return;
  tenant.clear_sign_in();
  tenant.clear_push();
  value = tenant.SerializeAsString();
}

void ClusterState::add_to_trail(const std::string& tenant, pb::AuditEntry entry) {
  entry.set_number(std::max(trail_ends_[tenant], incarnation()) + 1);
  trail_ends_[tenant] = entry.number();
  std::string end;
  raft::append_ordered(end, entry.number());
  unsaved_.put(key_of(kTrailEnd, tenant), std::move(end));
  unsaved_.put(trail_key(tenant, entry.number()), entry.SerializeAsString());
  if (entry.number() > kTrailEntriesKept)
    unsaved_.erase(trail_key(tenant, entry.number() - kTrailEntriesKept));
}

void ClusterState::set_pulse(uint64_t pulse) {
  settings_.set_pulse(pulse);
  unsaved_.put(key_of(kSettings), settings_.SerializeAsString());
}

void ClusterState::leap_to(uint64_t revision) {
  assert(revision > revision_);
  revision_ = revision;
  touch_all();
}

void ClusterState::touch_all() {
  for (const auto& [name, node] : nodes_) {
    work_[name].revision = revision_;
    touched_.insert(name);
  }
}

void ClusterState::index(const pb::NodeRecord& record) {
  const pb::NodeSpec& node = record.spec();
  // What the node last heard is unknown after a load, or when it was removed and returns with an old cache.
  Work& work = work_[node.name()];
  work.revision = revision_;
  nodes_revision_ = revision_;
  work.capacity_pps = node.capacity_pps();
  nodes_by_name_[node.name()] = &record;
  work.host = host_ids_.emplace(node.host(), host_ids_.size()).first->second;
  if (is_tap(node.role())) taps_by_host_.emplace(work.host, node.name());
  if (node.role() == pb::NodeSpec::VERIFIER) verifiers_by_host_.emplace(work.host, node.name());
  hosts_off_the_edge_.erase(work.host);
  if (!is_edge(work.host)) hosts_off_the_edge_.insert(work.host);
  for (const ChainId id : work.chains) {
    Placing& placing = placings_[index_of(id).value()];
    if (chain(id)->chain().exit().node() == node.name()) placing.host = work.host;
    if (chain(id)->chain().tagger().node() == node.name()) placing.tagger_host = work.host;
  }
  if (node.role() == pb::NodeSpec::VERIFIER) verifiers_.insert(node.name());
  if (node.role() == pb::NodeSpec::LEDGER) ledgers_.insert(node.name());
  draining_.erase(node.name());
  if (record.draining()) draining_.insert(node.name());
  for (const pb::Leftover& leftover : record.leftovers().list()) {
    if (leftover.state() != pb::Leftover::DECLINED)
      former_vnis_.emplace(leftover.vni(), leftover.tenant(), node.name(), leftover.seal());
  }
}

void ClusterState::unindex(const pb::NodeRecord& record) {
  const std::string& name = record.spec().name();
  const HostId host = work(name).host;
  nodes_by_name_.erase(name);
  taps_by_host_.erase({host, name});
  verifiers_by_host_.erase({host, name});
  if (!is_edge(host)) hosts_off_the_edge_.insert(host);
  for (const pb::Leftover& leftover : record.leftovers().list())
    former_vnis_.erase({leftover.vni(), leftover.tenant(), name, leftover.seal()});
}

void ClusterState::index(const pb::ChainRecord& record) {
  const pb::Chain& chain = record.chain();
  by_revision_[record.revision()] = chain.id();
  placings_.resize(chains_.size());
  placings_[index_of(chain.id()).value()] = {
      work(chain.exit().node()).host, work(chain.tagger().node()).host, record.group(), chain.removed(),
      std::hash<std::string>()(chain.tagger().node() + '\n' + chain.exit().node())};
  if (record.lost() && chain.vni() != 0) orphans_[chain.vni()] = chain.id();
  for (const auto& former : record.given_up()) by_former_vni_.emplace(former.vni(), chain.id());
  for (const Place& place : former_places(record)) by_place_.emplace(place, chain.id());
  if (!record.given_up().empty()) releasing_.insert(chain.id());
  if (record.retired()) return;
  for (const std::string& tap : former_taps(record)) work_[tap].left.insert(chain.id());
  for (const std::string& tap : record.ports().empty() ? NodeNames() : tap_names(chain))
    work_[tap].with_ports.insert(chain.id());
  (record.verifier().empty() ? unplaced_ : work_[record.verifier()].chains).insert(chain.id());
}

void ClusterState::index_settings(const pb::ChainRecord& record) {
  const pb::Chain& chain = record.chain();
  if (!record.freed()) names_used_.emplace(chain.tenant(), chain.name(), chain.id());
  if (record.retired()) return;
  if (!chain.evicted()) {
    by_name_[{chain.tenant(), chain.name()}] = chain.id();
    by_vni_[chain.vni()] = chain.id();
    ++chain_counts_[chain.tenant()];
  }
  if (chain.removed()) closing_.insert(chain.id());
  for (const std::string& tap : tap_names(record.chain())) work_[tap].chains.insert(chain.id());
  watchers_.add(chain);
}

void ClusterState::unindex(const pb::ChainRecord& record) {
  const pb::Chain& chain = record.chain();
  by_revision_.erase(record.revision());
  if (record.lost()) orphans_.erase(chain.vni());
  for (const auto& former : record.given_up()) by_former_vni_.erase({former.vni(), chain.id()});
  for (const Place& place : former_places(record)) by_place_.erase({place, chain.id()});
  releasing_.erase(chain.id());
  if (record.retired()) return;
  for (const std::string& tap : former_taps(record)) work_[tap].left.erase(chain.id());
  for (const std::string& tap : record.ports().empty() ? NodeNames() : tap_names(chain))
    work_[tap].with_ports.erase(chain.id());
  (record.verifier().empty() ? unplaced_ : work_[record.verifier()].chains).erase(chain.id());
}

void ClusterState::unindex_settings(const pb::ChainRecord& record) {
  const pb::Chain& chain = record.chain();
  names_used_.erase({chain.tenant(), chain.name(), chain.id()});
  if (record.retired()) return;
  if (!chain.evicted()) {
    by_name_.erase({chain.tenant(), chain.name()});
    by_vni_.erase(chain.vni());
    --chain_counts_[chain.tenant()];
  }
  closing_.erase(chain.id());
  for (const std::string& tap : tap_names(record.chain())) work_[tap].chains.erase(chain.id());
  watchers_.remove(chain);
}

// Taps are not woken for what does not concern them. Their pages go by the records' revisions all the same.
void ClusterState::touch(const pb::ChainRecord& record, bool taps_too) {
  const auto touch_node = [this](const std::string& name, bool wake) {
    work_[name].revision = revision_;
    if (wake) touched_.insert(name);
  };
  if (!record.verifier().empty()) touch_node(record.verifier(), true);
  if (record.retired()) return;
  for (const std::string& tap : tap_names(record.chain())) touch_node(tap, taps_too);
  for (const std::string& tap : former_taps(record)) touch_node(tap, taps_too);
}

}  // namespace cw::control
