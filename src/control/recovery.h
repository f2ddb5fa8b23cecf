#pragma once

#include "control/edit.h"

namespace cw::control {

// Restores the cluster if the command says to, or if its sender has seen a later state than this one, which
// is so only when the ledgers were put back from copies of their files. A restore makes every counter leap
// (base/restore_stamp.h), and gives every chain a new key, version and assignment. The taps then begin new
// logs, and each chain's next claim records its lost span.
//
// In any case it raises the pulse, reserves the ids of chains that the sender knew, and makes the export key
// if there is none.
Status recover(Edit edit, const pb::ControlCommand::Recovery& seen);

}  // namespace cw::control
