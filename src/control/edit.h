#pragma once

#include <span>

#include "control/chain_settings.h"
#include "control/cluster_state.h"

// The commands of group 0, by subject. Each either fails and changes nothing, or takes full effect.
namespace cw::control {

inline constexpr uint32_t kEditionOfFixedPaths = 3;   // It brought chain_rules.cc.
inline constexpr uint32_t kEditionOfHeldTunnels = 4;  // It also refuses expelled and drained taps.
inline constexpr uint32_t kEditionOfSealedVnis = 4;
inline constexpr uint32_t kEditionOfArchivedChanges = 5;
inline constexpr uint32_t kEditionOfQualifiedIds = 5;    // A new chain notes its incarnation.
inline constexpr uint32_t kEditionOfExceptions = 5;      // A chain's "not" selectors may stand beside nat.
inline constexpr uint32_t kEditionOfUniqueVersions = 6;  // A chain notes whether its name has been used.
inline constexpr uint32_t kEditionOfCheckedInvitations = 6;
inline constexpr uint32_t kEditionOfSeamlessChanges =
    4;  // Taggers keep their numbers, and new names take a key.

// One command at work.
struct Edit {
  ClusterState& state;
  const pb::ControlCommand& command;
  pb::ControlResult& result;

  // Whether the refusals that came with that edition hold. A log that is replayed after an upgrade has
  // commands which an earlier release has answered already, and each must fare as it did then.
  bool is_under(uint32_t edition) const { return command.edition() >= edition; }
};

inline FindNode nodes_of(const ClusterState& state) {
  return [&state](const std::string& name) {
    const pb::NodeRecord* known = state.node(name);
    return known == nullptr ? nullptr : &known->spec();
  };
}

// commands.cc
Result<pb::TenantRecord> find_tenant(const ClusterState& state, const std::string& name);

// chain_rules.cc
// Whether the cluster can take these chains, new or changed, beside its others.
Status admit_chains(Edit edit, std::span<const pb::Chain> chains, const FindNode& find_node);
// Whether the node's chains let it have these addresses.
Status admit_addresses(const ClusterState& state, const pb::NodeSpec& node);

// apply_specs.cc
Status apply_specs(Edit edit, const pb::ApplySpecs& specs);

// chain_edits.cc
Result<const pb::ChainRecord*> find_live_chain(const ClusterState& state, const pb::ChainName& name);
// Whether its taps run just these settings. After a restore they may run later ones than the record has.
bool is_unchanged(const ClusterState& state, const pb::ChainRecord& old, const pb::Chain& chain);
// Saves `chain` as a new chain, or as the next version of `old` unless nothing differs.
void save_chain(Edit edit, const pb::ChainRecord* old, pb::Chain chain);
// Makes `chain` the next version, under the same id and key.
void change_chain(Edit edit, pb::ChainRecord record, pb::Chain chain);
// Gives the chain its taps' present addresses.
void readdress_chain(Edit edit, ChainId id, const FindNode& find_node);
// Takes a closing chain's next step, unless the chain has changed since.
void continue_closing(Edit edit, const pb::ControlCommand::Confirmed& confirmed);
void retire_chain(Edit edit, ChainId id);  // If it is closing.
// Removes it, and has its taps let go of its points and its VNI at once, for its successor. It closes as any
// other.
void end_trial(Edit edit, pb::ChainRecord staged);
Status remove_chain(Edit edit, const pb::ChainName& name);
Status rotate_key(Edit edit, const pb::ChainName& name);
void give_new_key(Edit edit, pb::ChainRecord record, std::string why = "key rotated");
// The same for a version that this very command has made, and so no node has seen.
void replace_new_key(Edit edit, pb::ChainRecord record);
Status insert_function(Edit edit, const pb::ControlCommand::InsertFunction& insertion);
Status remove_function(Edit edit, const pb::ControlCommand::RemoveFunction& removal);

// expulsion.cc
// Forgets a node that holds nothing.
Status remove_node(ClusterState& state, const std::string& name);
// These two refuse the certificates from now on, and replace every key that their holders may know.
Status expel_node(Edit edit, const std::string& name);
Status expel_server(Edit edit, const std::string& server);
Status admit(Edit edit, const pb::Admission& admission);
// A ledger node may know every key. One that is expelled has a replica to the last, and would see the new
// keys too, so they are made only once it is cut off.
void rotate_owed_keys(Edit edit, const std::string& server);
// For a ledger node that the cluster admits at an address that is written off: a new one, or one rebuilt.
void end_write_off(ClusterState& state, const std::string& name);
// `began` is the revision before this command, if it may have changed chains already.
void rotate_keys_known_to(Edit edit, const NodeNames& nodes, uint64_t began = UINT64_MAX);
// If `to` is on another machine than the record's spec, notes the one that it leaves, refuses the node's
// earlier enrolments, and returns true. That machine keeps the node's keys, so they must be rotated.
bool note_move(Edit edit, const pb::NodeSpec& to, pb::NodeRecord& record);
// A node belongs to the machine with the latest enrolment. Bundles of earlier releases have equal ones, and
// of those a machine that the node has left is refused.
Status check_not_left_behind(const ClusterState& state, const pb::NodeSpec& node, uint64_t enrolment);

}  // namespace cw::control
