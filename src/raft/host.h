#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/runtime.h"
#include "raft.pb.h"
#include "raft/seed.h"
#include "raft/state_machine.h"
#include "raft/status.h"
#include "raft/tuning.h"

namespace cw::raft {

class Driver;
class Group;

struct HostOptions {
  Address address;  // This process, exactly as the groups' member lists spell it.
  MachineFactory make_machine;
  // The store has failed and the host has stopped for good; the process should exit. A full disk does not
  // come here: the host waits for room, and then recovers as from a restart.
  std::function<void(const Error&)> stopped;
  Limits limits;
};

// Every replica of one process. They share one sync of the store, and one message to each other process.
// Use it on the runtime's thread only. It must last until the runtime has stopped.
class Host {
 public:
  using Handler = std::function<void(GroupId group, std::string request, Runtime::Reply reply)>;

  // Starts a replica of every group in the store, so it calls `make_machine` before it returns.
  Host(Runtime& runtime, Store& store, HostOptions options);
  ~Host();

  // Starts a replica unless there is one; call it as often as you like. Without `founders` it is blank, and
  // waits for the group's leader. With them it is seeded as in seed.h: pass them only until the group has had
  // its first leader, and never change the members before that. A process takes no part in a group that it
  // has not joined, so one that lost its disk must join again.
  Status join(GroupId group, const Addresses& founders = {});

  // Joins as a blank replica that helps no leader or candidate from before `passed`. Give it the term and
  // commit index of a leader that was settled after the group's last change of members. Otherwise members
  // that missed or forgot the change could, with this one, elect a leader by the old list.
  Status join_after(GroupId group, Milestone passed);

  // Stops the replica and erases its data. Only for a replica that a settled leader does not list.
  Status leave(GroupId group);

  // Takes the operator's word that a member's disk is lost. Until it is heard from, or this process ends, a
  // quorum of all the voters needs only the others. It counts as one of the damaged minority meanwhile.
  void write_off(const Address& member);

  // Gives the machine's result once a majority has the command on disk and this replica has applied it.
  // With kUnavailable (not the leader, deposed, or too much waiting) it may still take effect.
  void propose(GroupId group, std::string command, Runtime::Reply done);

  // Succeeds once the machine has applied all that was acknowledged anywhere before this call. Leader only.
  // Reads that arrive together share one round of messages, and nothing is written.
  void read(GroupId group, std::function<void(Status)> done);

  // Whether it leads, and a quorum has answered in the last few heartbeats. That costs no message and proves
  // nothing, but a leader that is cut off soon knows it.
  bool seems_to_lead(GroupId group) const;

  // Moves the group toward these voters while it serves: newcomers, which must have joined, catch up and
  // then all change at once. Leader only, and a new leader forgets it, so repeat it until the status is
  // settled on `voters`. A leader that is left out hands over by itself.
  Status change_members(GroupId group, const Addresses& voters);

  // Asks a healthy voter to take over. It takes a few milliseconds if it works; look at the status.
  Status transfer_leadership(GroupId group, const Address& successor);

  // Logs an empty entry if this replica leads. An idle group syncs nothing, and so cannot tell that a disk
  // hangs.
  void exercise_disks(GroupId group);

  // Runs a task that will keep the thread for up to `length`, once this host's followers have been asked to
  // be that much more patient.
  void run_long(Nanos length, Runtime::Task task);

  // Serves the calls that GroupClient makes. `handler` runs only where leads(group); elsewhere the client is
  // pointed to the leader. If it answers kUnavailable, the client tries again.
  void serve(Method method, Handler handler);

  // Null without a replica. Do not keep it past the current callback.
  StateMachine* machine(GroupId group) const;
  bool leads(GroupId group) const;
  std::optional<ReplicaStatus> status(GroupId group) const;
  std::vector<GroupId> groups() const;
  // Why no replica is running, while the disk is full or after the store has failed.
  Status health() const;

 private:
  Result<Group*> led_group(GroupId group) const;
  void copy(GroupId group, const pb::ChunkRequest& request,
            const std::function<void(Result<pb::Chunk>)>& answer);
  std::string hint(GroupId group) const;

  std::unique_ptr<Driver> driver_;
};

// Host::serve for protobuf messages.
template <typename Request, typename Answer>
void serve(Host& host, Method method,
           std::function<void(GroupId, Request, std::function<void(Result<Answer>)>)> handler) {
  host.serve(method,
             [handler = std::move(handler)](GroupId group, const std::string& bytes, Runtime::Reply reply) {
               auto request = parse_message<Request>(bytes);
               if (!request) return reply(request.error());
               handler(group, std::move(*request), [reply = std::move(reply)](Result<Answer> answer) {
                 reply(answer ? Result<std::string>(answer->SerializeAsString()) : answer.error());
               });
             });
}

}  // namespace cw::raft
