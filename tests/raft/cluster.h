#pragma once

#include "lab/sim/world.h"
#include "raft/group_client.h"
#include "raft/host.h"
#include "tests/raft/list_machine.h"

namespace cw::raft::test {

// Small enough that a few dozen commands fill windows, trim logs and need snapshots of many chunks.
inline constexpr Limits kTinyLimits{.message_bytes = 600,
                                    .window_bytes = 3000,
                                    .backlog_bytes = 30'000,
                                    .cache_bytes = 1000,
                                    .trim_bytes = 1500,
                                    .log_bytes = 8000,
                                    .turn_rows = 2};

struct Shape {
  int voters = 5;
  int spares = 0;  // Hosts that found nothing.
  int groups = 1;
  Limits limits;
};

// Real hosts and clients in a simulated world. It checks every answer that a client gets.
class Cluster {
 public:
  using Done = std::function<void(Result<size_t>)>;  // Takes the length of the list.

  explicit Cluster(Shape shape = {}, uint64_t seed = 1);

  sim::World& world() { return world_; }
  sim::Network& network() { return world_.network(); }
  Record& record() { return record_; }
  int size() const { return static_cast<int>(nodes_.size()); }
  sim::Process& node(int i) { return *nodes_[i]; }
  Host* host(int i) { return node(i).program<Host>(); }  // Null while it is down.
  ListMachine* machine(int i, GroupId group = 0);
  ReplicaStatus status(int i, GroupId group = 0);  // Empty without a replica.
  static Address address(int i) { return fmt::format("replica{}:1", i); }
  static Addresses addresses(const std::vector<int>& nodes);
  static Address client_address(int i) { return fmt::format("client{}:1", i); }

  // Through one of three GroupClients.
  void start_write(GroupId group, std::string command, Done done, int client = 0);
  void start_read(GroupId group, Done done, int client = 0);

  // These run the world until they have an answer, or for some seconds.
  Result<size_t> write(std::string command, GroupId group = 0);
  Result<size_t> read(GroupId group = 0);
  int await_leader(GroupId group = 0);  // -1 if there is none.
  // Waits for a settled leader whose members are all healthy and have applied everything, and returns it.
  int await_health(GroupId group = 0);

  int leader(GroupId group = 0);  // The running one of the highest term, or -1.
  bool healthy(GroupId group);

 private:
  std::shared_ptr<Host> boot_host(sim::Process& process, const Limits& limits);
  Result<size_t> await(const std::function<void(Done)>& start);

  Record record_;
  sim::World world_;
  std::vector<sim::Process*> nodes_;
  std::vector<GroupClient*> clients_;
};

}  // namespace cw::raft::test
