#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/verdict.h"
#include "control/path.h"
#include "control/places.h"
#include "control/trust.h"
#include "control/watch_index.h"
#include "raft/store.h"

namespace cw::control {

// Group 0's records and the indexes over them. It checks no rule: commands.h does. Each put gives its record
// the next revision, and is remembered until flush().
class ClusterState {
 public:
  // Equal for equal host names, within one state.
  using HostId = uint32_t;
  using PairId = uint64_t;  // The same for chains with the same tagger and exit.

  // What a tap or a verifier has to do.
  struct Work {
    std::set<ChainId> chains;
    uint64_t revision = 0;  // No later change concerns the node.
    HostId host = 0;        // These two repeat its spec, for speed.
    uint32_t capacity_pps = 0;
    std::set<ChainId> left;        // As in former_taps().
    std::set<ChainId> with_ports;  // Those of a tap's chains that have any, on whichever server.
  };

  // What placement needs of a chain. It looks over every chain often, and records are slow to walk.
  struct Placing {
    HostId host = 0;  // Its exit's.
    HostId tagger_host = 0;
    uint32_t group = 0;
    bool removed = false;
    PairId pair = 0;
  };

  // An index points to the records, so it cannot be copied.
  ClusterState() = default;
  ClusterState(ClusterState&&) = default;
  ClusterState& operator=(ClusterState&&) = default;

  // Reads what flush() wrote. The state must be new.
  Status load(const raft::View& saved);
  void flush(raft::Batch& changes);

  uint64_t revision() const { return revision_; }
  bool seeded() const { return settings_.replicas() != 0; }
  const pb::ClusterSettings& settings() const { return settings_; }
  const Trust& trust() const { return trust_; }
  const std::map<std::string, pb::NodeRecord>& nodes() const { return nodes_; }
  const std::set<std::string>& verifiers() const { return verifiers_; }
  uint64_t nodes_revision() const { return nodes_revision_; }  // None has come or gone since.
  const std::set<std::string>& ledgers() const { return ledgers_; }
  const std::set<std::string>& draining() const { return draining_; }
  const std::map<std::string, pb::TenantRecord>& tenants() const { return tenants_; }
  const std::map<uint64_t, const pb::TenantRecord*>& tenants_by_revision() const {
    return tenants_by_revision_;
  }
  const std::map<uint32_t, pb::Group>& groups() const { return groups_; }
  const std::map<std::string, pb::Invitation>& invitations() const { return invitations_; }  // By server.

  // The stamp of the last restore, or 0: incarnation.h.
  uint64_t incarnation() const {
    return settings_.restores().empty() ? 0 : settings_.restores().rbegin()->stamp();
  }

  // Both are in the order of the ids, which count from 1 and leap at each restore.
  const std::deque<pb::ChainRecord>& chains() const { return chains_; }
  const std::vector<Placing>& placings() const { return placings_; }
  const Placing& placing(ChainId id) const { return placings_[index_of(id).value()]; }
  ChainId next_chain_id() const;
  const std::map<uint64_t, ChainId>& chains_by_revision() const { return by_revision_; }

  // Chains that are not retired, by tenant and name.
  const std::map<std::pair<std::string, std::string>, ChainId>& chains_by_name() const { return by_name_; }
  const std::set<ChainId>& unplaced() const { return unplaced_; }
  const std::set<ChainId>& closing() const { return closing_; }  // Removed, and not yet retired.
  // By VNI, the chains that a restore of release 0.4.0 has lost, and that taps still forward.
  const std::map<uint32_t, ChainId>& orphans() const { return orphans_; }
  // Each VNI that a tap had before a restore, with that tenant, that tap and the seal that it shows.
  using FormerVni = std::tuple<uint32_t, std::string, std::string, uint64_t>;
  const std::set<FormerVni>& former_vnis() const { return former_vnis_; }
  const std::set<ChainId>& releasing() const { return releasing_; }  // Those that hold what they gave up.
  size_t chain_count(const std::string& tenant) const;
  // Whether a chain has had that name, or one might have that is freed or that a restore has lost.
  bool may_have_had_chain(const std::string& tenant, const std::string& name) const;

  // Each gives null if there is none. By name and by VNI, retired chains are not found.
  const pb::NodeRecord* node(const std::string& name) const;
  const pb::TenantRecord* tenant(const std::string& name) const;
  const pb::ChainRecord* chain(ChainId id) const;
  const pb::ChainRecord* chain(const std::string& tenant, const std::string& name) const;
  const pb::ChainRecord* chain_with_vni(uint32_t vni) const;
  const pb::ControlResult* answer_to(uint64_t command) const;
  const std::string* owner_of_vni(uint32_t vni) const;   // The tenant that has it, or ever had it.
  const std::string* course_of_vni(uint32_t vni) const;  // That of the last inline chain which had it.
  // Whether an earlier release gave it to an inline chain of another tenant than its owner.
  bool has_changed_hands(uint32_t vni) const;

  // How many answers it has ever remembered, and how many of the first it has forgotten.
  uint64_t answers() const { return answered_.empty() ? 0 : answered_.rbegin()->first + 1; }
  uint64_t answers_forgotten() const { return answers() - answered_.size(); }

  std::vector<const pb::ChainRecord*> chains_releasing(uint32_t vni) const;

  // The chains of other tenants whose former places have some of its frames, on any tap of the server.
  using Rivals = std::vector<std::pair<const pb::ChainRecord*, Place>>;
  Rivals rivals_for(const std::string& server, Place place, const std::string& tenant) const;

  const WatchIndex& watchers() const { return watchers_; }  // Of the chains that are not retired.

  // Whether every later revision is a change of ports, which only taps and gateways act on.
  bool has_only_ports_since(uint64_t revision) const {
    return ports_through_ == revision_ && revision >= ports_since_;
  }

  const Work& work(const std::string& node) const;
  bool is_edge(HostId host) const;  // It has taps, or a verifier that has outlasted them.
  std::vector<const std::string*> verifiers_on(HostId host) const;
  std::vector<const pb::NodeSpec*> taps_and_verifiers_of(const std::string& server) const;
  const std::set<HostId>& hosts_off_the_edge() const { return hosts_off_the_edge_; }
  std::set<HostId> ledger_hosts() const;  // Of the ledger nodes that it admits.
  // Whether a verifier there may be given any chain: its server is no edge, or has every key anyway.
  bool is_spare(HostId host, const std::set<HostId>& ledger_hosts) const {
    return !is_edge(host) || ledger_hosts.contains(host);
  }
  size_t servers() const { return host_ids_.size(); }  // Some may since have lost all their nodes.

  void put(pb::ClusterSettings settings);
  void put(pb::NodeRecord node);
  void put(pb::TenantRecord tenant);
  void put(pb::Group group);
  void put(pb::Expulsion expulsion);
  void put(pb::Invitation invitation);
  void put(pb::ChainRecord record);        // A new chain must have the next id.
  void put_ports(pb::ChainRecord record);  // Nothing else of it may differ. No node is woken.
  void erase_node(const std::string& name);
  void remember_answer(uint64_t command, const pb::ControlResult& result);

  // These take no revision, since no node hears of them.
  void note_start(const std::string& tap, uint64_t life);
  void give_vni(uint32_t vni, const std::string& tenant);
  void give_vni(const pb::Chain& chain);
  void note_changed_hands(uint32_t vni);
  void add_to_trail(const std::string& tenant, pb::AuditEntry entry);    // audit.h
  void archive_change(ChainId chain, const pb::SettingsChange& change);  // change_archive.h
  void erase_changes(ChainId chain, uint64_t through);

  // Takes no revision, since no node needs to hear of it.
  void set_pulse(uint64_t pulse);
  // The next revision follows this one, and every node is sent its work again.
  void leap_to(uint64_t revision);

  // Has the node told at once of a record that was just put, though its settings are as before.
  void wake(const std::string& node) { touched_.insert(node); }

  // The nodes whose Work has changed since the last call.
  std::set<std::string> take_touched() { return std::exchange(touched_, {}); }

 private:
  bool load_record(std::string_view key, const std::string& value);
  pb::ChainRecord& append_chain(ChainId id);
  std::optional<size_t> index_of(ChainId id) const;
  void index(const pb::NodeRecord& record);
  void unindex(const pb::NodeRecord& record);
  void note_departure(const pb::NodeSpec& node);
  // A chain's record changes far more often than its settings, which take longer to index.
  void index(const pb::ChainRecord& record);
  void unindex(const pb::ChainRecord& record);
  void index_settings(const pb::ChainRecord& record);
  void unindex_settings(const pb::ChainRecord& record);
  void note_former_holders(const pb::ChainRecord& old, pb::ChainRecord& record) const;
  void touch_all();
  void touch(const pb::ChainRecord& record, bool taps_too);

  uint64_t revision_ = 0;
  uint64_t nodes_revision_ = 0;
  uint64_t ports_since_ = 0;  // The latest run of revisions that changed only ports.
  uint64_t ports_through_ = 0;
  pb::ClusterSettings settings_;
  Trust trust_;
  std::map<std::string, pb::NodeRecord> nodes_;
  std::map<std::string, pb::TenantRecord> tenants_;
  std::map<uint32_t, pb::Group> groups_;
  std::map<std::string, pb::Invitation> invitations_;
  std::deque<pb::ChainRecord> chains_;
  std::map<ChainId, size_t> runs_;  // Where each run of consecutive ids begins in `chains_`.
  std::unordered_map<uint32_t, std::string> vni_owners_;
  std::unordered_map<uint32_t, std::string> vni_courses_;
  std::unordered_map<std::string, uint64_t> trail_ends_;
  std::map<uint64_t, pb::AnsweredCommand> answered_;  // In the order of the log.

  std::unordered_map<uint64_t, const pb::ControlResult*> answers_by_command_;
  WatchIndex watchers_;
  std::map<uint64_t, ChainId> by_revision_;
  std::map<uint64_t, const pb::TenantRecord*> tenants_by_revision_;
  std::map<std::pair<std::string, std::string>, ChainId> by_name_;
  std::set<std::tuple<std::string, std::string, ChainId>> names_used_;  // Also by retired chains.
  std::map<uint32_t, ChainId> by_vni_;
  std::set<std::pair<uint32_t, ChainId>> by_former_vni_;
  std::set<std::pair<Place, ChainId>> by_place_;
  std::map<uint32_t, ChainId> orphans_;
  std::set<FormerVni> former_vnis_;
  std::map<std::string, size_t> chain_counts_;
  boost::unordered_flat_map<std::string, const pb::NodeRecord*>
      nodes_by_name_;  // Each sync looks several times.
  std::unordered_map<std::string, Work> work_;
  std::unordered_map<std::string, HostId> host_ids_;
  std::set<std::pair<HostId, std::string>> taps_by_host_;
  std::set<std::pair<HostId, std::string>> verifiers_by_host_;
  std::set<HostId> hosts_off_the_edge_;
  std::vector<Placing> placings_;
  std::set<std::string> verifiers_;
  std::set<std::string> ledgers_;
  std::set<std::string> draining_;
  std::set<ChainId> unplaced_;
  std::set<ChainId> closing_;
  std::set<ChainId> releasing_;

  std::set<std::string> touched_;
  raft::Batch unsaved_;
};

// Where an entry of an audit trail is saved.
std::string trail_key(const std::string& tenant, uint64_t number);

// Where an archived change of settings is saved.
std::string archive_key(ChainId chain, uint64_t revision);

// Takes out of a saved row the secrets that sign users in and sign webhooks. A restore has no use for them.
void leave_out_of_backup(std::string_view key, std::string& value);

// Once its group has nothing left of it. `record` may be null.
inline bool can_be_freed(const pb::ChainRecord* record) {
  return record != nullptr && record->retired() && !record->freed() && !record->lost() &&
         record->given_up().empty();
}

// Keys from this one on are no part of the state: upgrade.h gathers rows there.
inline constexpr const char* kRestatedKeys = "~";

}  // namespace cw::control
