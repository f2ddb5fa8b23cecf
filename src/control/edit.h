#pragma once

#include "control/cluster_state.h"

// The commands of group 0, by subject. Each either fails and changes nothing, or takes full effect.
namespace cw::control {

// One command at work.
struct Edit {
  ClusterState& state;
  const pb::ControlCommand& command;
  pb::ControlResult& result;
};

// apply_specs.cc
Status apply_specs(Edit edit, const pb::ApplySpecs& specs);

// chain_edits.cc
// Saves `chain` as a new chain, or as the next version of `old` unless nothing differs.
void save_chain(Edit edit, const pb::ChainRecord* old, pb::Chain chain);
Status remove_chain(Edit edit, const pb::ChainName& name);
Status rotate_key(Edit edit, const pb::ChainName& name);
Status insert_function(Edit edit, const pb::ControlCommand::InsertFunction& insertion);
Status remove_function(Edit edit, const pb::ControlCommand::RemoveFunction& removal);

}  // namespace cw::control
