#pragma once

#include "control/edit.h"
#include "raft/host.h"

// A chain's record holds its latest changes of settings, and older ones lie in group 0's store, so that its
// memory and its syncs stay bounded. They expire by age, as incidents do, and never by their number.
namespace cw::control {

// Adds the change to the record, which is yet to be put, and to its tenant's trail if it alters a permission.
void note_change(Edit edit, pb::ChainRecord& record, std::string what);

// What the chain's functions and links may do, such as "firewall: may_drop, nat". That includes the selectors
// by which packets may pass a function or the whole chain unchecked. Those with no permission are left out.
pb::Permitted permitted_by(const pb::Chain& chain);

// It reads a bounded number of rows for each chain.
Result<pb::ChangeList> read_changes(const raft::View& saved, const pb::ChangeQuery& query);

void serve_changes(raft::Host& host);

}  // namespace cw::control
