#pragma once

#include <map>
#include <set>

#include "raft/group.h"
#include "raft/host.h"
#include "raft/transport.h"

namespace cw::raft {

// Runs a Host's groups: their ticks, messages and syncs, and what follows a failure of the store.
class Driver {
 public:
  Driver(Runtime& runtime, Store& store, HostOptions options);

  void start();

  Status join(GroupId id, const Addresses& founders, Milestone passed);
  Status leave(GroupId id);
  void write_off(const Address& member);

  Group* find(GroupId id) const;
  std::vector<GroupId> ids() const;
  // The group has work to do. It is done after the current callback, together with all that came with it.
  void wake(GroupId id);

  // Tells the followers of every group that it leads to wait that much longer. Returns whether it has. The
  // messages leave only once the current callback has ended, so the long work must go in a later one.
  bool warn_busy(size_t ticks);

  Runtime& runtime() const { return runtime_; }
  const Address& address() const { return options_.address; }
  const Status& health() const { return health_; }

 private:
  Status open_all();
  Status open(GroupId id);
  void tick(int count);
  void flush();
  void sync();
  // Returns `status`, having stopped every replica if it is a failure.
  Status check(Status status);
  void retry_full_disk();

  Runtime& runtime_;
  Store& store_;
  HostOptions options_;
  Transport transport_;
  // Shared, since a group's callbacks may make it leave while it is running them.
  std::map<GroupId, std::shared_ptr<Group>> groups_;
  std::set<GroupId> awake_;
  std::set<Address> written_off_;  // For the replicas that are opened later, as after a full disk.
  uint64_t ticks_ = 0;
  bool syncing_ = false;
  bool has_warned_ = false;  // Of the commands that the next flush applies.
  Status health_;
};

}  // namespace cw::raft
