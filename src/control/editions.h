#pragma once

#include <google/protobuf/message.h>

#include "base/edition.h"
#include "control/edit.h"

// How group 0 keeps the cluster's edition (base/edition.h), and raises it.
//
// A node's record says whether its program speaks a later edition, and it gets no news until that is true. So
// the log orders each roll-back and each `finish_upgrade`, and whichever comes second is refused.
namespace cw::control {

inline Edition edition_of(const ClusterState& state) { return state.settings().edition(); }

// The latest that the node's program spoke when it last synced.
Edition edition_of(const ClusterState& state, const pb::NodeRecord& node);

// The edition that the chain's taps go by. It follows the cluster's.
inline Edition edition_of(const pb::Chain& chain) { return stated_edition(chain.edition()); }

void note_edition(ClusterState& state, const std::string& node, Edition edition);

// Raises the edition to the one that all nodes speak. It changes nothing if none is ahead.
Status finish_upgrade(Edit edit);

// A chain takes the cluster's edition together with a new key. Its taps then name each packet both ways for a
// while, so none passes unchecked.
size_t count_outdated(const ClusterState& state);
void plan_outdated(const ClusterState& state, Nanos wall, pb::ControlCommand::Decisions& decisions);
void bring_up_to_date(Edit edit, ChainId id);

// Whether that field or enum's value is part of the edition.
bool is_in_edition(std::string_view full_name, Edition edition);

// Protobuf skips what it does not know. This fails if the message has any field that is not of the edition.
Status check_fields(const google::protobuf::Message& message, Edition edition);

// Whether a node of these editions can act on all that the update says.
Status check_update(const pb::SyncUpdate& update, const Editions& editions, pb::NodeSpec::Role role);

}  // namespace cw::control
