#pragma once

#include "control/cluster_state.h"

// A restore takes group 0 back in time, and must not give back a power or a chain's id. So every node
// remembers the expulsions and how far the cluster had got. Taps and gateways remember whose each VNI and
// interface is, taps their chains' paths, and gateways the tokens and the certificate clock. After a restore
// it tells the cluster all that before it takes any news.
//
// Taps and verifiers are not trusted. What they remember bears group 0's seal, so they can only repeat it.
namespace cw::control {

inline constexpr int kMemoryPage = 1000;  // Of each kind of record, in one request.

inline constexpr uint64_t kEndUnknown = UINT64_MAX;  // The `list_end` of a list that has lost its tail.

// Of two versions of a record, the one with the greater value is the later, across restores too.
template <typename Record>
uint64_t as_of(const Record& record) {
  return record.as_of() != 0 ? record.as_of() : record.revision();
}

inline uint64_t operator_token_as_of(const pb::ClusterSettings& settings) {
  return settings.operator_token_as_of() != 0 ? settings.operator_token_as_of() : settings.revision();
}

// Gives the update its mark and tenures, and seals what a node is to remember of it.
void seal_news(const ClusterState& state, const pb::NodeSpec& node, pb::SyncUpdate& update);

// Whether the mark was sealed with another key than these settings have.
bool is_of_another_cluster(const pb::ClusterSettings& settings, const pb::Mark& mark);

// Whether the mark proves that the state has gone back in time, or at least that this replica lags.
bool is_ahead(const ClusterState& state, const pb::Mark& mark);

// What a remembered tenure calls for.
enum class Due : uint8_t {
  kNothing,
  kEvict,     // An earlier chain of another tenant has it back, and would get this tenant's packets.
  kRenumber,  // Its chain has had this version, or a later one, since an earlier restore by a faster clock.
  kForward,   // The restore has lost its chain, whose taps are to carry on until the operator adds it again.
  kRollOut,   // Taps run a later path than a restored chain's: its own, or that of one which took over its
              // VNI.
  kCutShort,  // Its chain is retired here, but ran on in a history that the restore has lost.
  kHold,      // Its chain has another VNI now, and some of its taps may not hear so.
};
Due due_for(const ClusterState& state, const pb::Tenure& tenure);

// The chain that kEvict is for, or null.
const pb::ChainRecord* usurper_of(const ClusterState& state, const pb::Tenure& tenure);

// The chain that kRollOut is for, or null.
const pb::ChainRecord* behind(const ClusterState& state, const pb::Tenure& tenure);

// Whether it is the first to say whose a lost chain was. That is due whatever else is.
bool names_lost_chain(const ClusterState& state, const pb::Tenure& tenure);

// The part of a memory that may be believed from a node of that role.
pb::Memory believed(const ClusterState& state, pb::NodeSpec::Role role, pb::Memory memory);

// The part that is later than what the state has. Empty if there is none.
pb::Memory news_in(const ClusterState& state, const pb::Memory& memory);

}  // namespace cw::control
