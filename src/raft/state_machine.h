#pragma once

#include <functional>
#include <memory>

#include "raft/store.h"
#include "raft/types.h"

namespace cw::raft {

// What a group replicates. Its whole state lies in a key space of its own in the Store, so that a snapshot
// is a copy of those keys. Whatever it holds in memory is a cache of them, or is not replicated.
//
// The Host destroys a machine when its replica leaves the group or the disk fails, so a timer or a pending
// call must find it again through Host::machine. The hooks may call Host::propose, read and status.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Applies one committed command, and must do the same on every replica: no clock, no randomness. The
  // changes are saved together with the command's index, even when the result is an error, and are visible
  // in the state after the call. The result goes to the proposer.
  //
  // Clients retry, so a command may be committed twice. If a read of the state fails, return anything: the
  // store refuses the changes and the replica stops.
  virtual Result<std::string> apply(std::string_view command, Batch& changes) = 0;

  // Set once it has met a command or a state that its program cannot follow. Nothing of that command is
  // saved, and the host stops.
  virtual Status failure() const { return {}; }

  // The log holds all that is needed to apply a command again. So a machine may have its changes kept in
  // memory for some seconds, and saved together, which writes a row once however often it has changed. Such a
  // machine erases no range. It may also leave rows that it does not read out of `changes`, until it is asked
  // for them.
  virtual bool defers_writes() const { return false; }
  virtual size_t rows_left_out() const { return 0; }
  virtual void add_rows_left_out(Batch& /*changes*/) {}

  // Whether anyone reads it on followers. If not, they hear of a commit only with the next entry or
  // heartbeat.
  virtual bool read_on_followers() const { return true; }

  // One or more commands have been applied, and their changes are visible.
  virtual void applied() {}

  // A snapshot has replaced the state. Rebuild every cache.
  virtual void reload() = 0;

  // True once this replica leads and has applied all that earlier leaders committed; false when it learns
  // that it no longer leads. A paused leader learns late, so only Host::read shows that state is current.
  virtual void set_leading(bool /*leading*/) {}
};

// `state` outlives the machine, and already holds whatever was applied before a restart.
using MachineFactory = std::function<std::unique_ptr<StateMachine>(GroupId group, const View& state)>;

}  // namespace cw::raft
