#pragma once

#include <set>

#include "tests/raft/cluster.h"

namespace cw::raft::test {

// A fault outside what the product allows for, to show that the checks notice what follows from it.
enum class Planted : uint8_t { kNothing, kLyingDisks };

struct StormReport {
  std::vector<std::string> violations;
  uint64_t events = 0;
  int faults = 0;
  int acknowledged = 0;
  int reads = 0;
  int snapshots = 0;
  int moves = 0;
};

// One seeded run: clients write and read while faults strike, members change and leaders hand over. Then the
// faults end, and every group must become healthy with all that was acknowledged on every replica.
class Storm {
 public:
  explicit Storm(uint64_t seed, Planted planted = Planted::kNothing);

  StormReport run();

 private:
  // What a controller would hold for a group.
  struct Placement {
    std::vector<int> target;
    std::set<int> joined;
    int version = 0;
  };

  struct Stop {
    int node = 0;
    sim::Disk::Image disk;
  };

  static Shape draw_shape(uint64_t seed);
  void repeat(Nanos mean_gap, const std::function<void()>& step);
  void use();
  void strike();
  void disturb_network();
  void disturb_process(int node);
  void disturb_disk(int node);
  void damage_disk(int node);
  bool roll_back(int node, const sim::Disk::Image& image);
  void ambush(int leader);
  void begin_tour(int sleeper);
  void continue_tour(int sleeper, std::vector<Stop> stops);
  void set_apart(const std::vector<int>& nodes);
  void cut_power();
  void move_group();
  void control(GroupId group);
  void finish_move(GroupId group);
  void note_recoveries();
  void calm();
  void check_saved(GroupId group, std::string_view command);
  void check_end();

  int any_node() { return static_cast<int>(dice_.below(cluster_.size())); }
  GroupId any_group() { return dice_.below(shape_.groups); }
  Nanos outage() { return dice_.between(0, dice_.chance(0.5) ? 100 * kMillisecond : 1500 * kMillisecond); }
  bool running(int node) { return cluster_.node(node).up() && !cluster_.node(node).paused(); }

  sim::Dice dice_;
  bool with_tours_;  // For one seed in four, since other faults are rare during a tour.
  bool touring_ = false;
  Shape shape_;
  Cluster cluster_;
  StormReport report_;
  bool stormy_ = true;
  int commands_ = 0;
  std::map<int, int> commands_at_damage_;  // By node: how many had been sent when its disk last lost some.
  std::vector<Placement> placements_;
  std::vector<std::vector<sim::Disk::Image>> backups_;
  std::map<int, std::set<GroupId>> damaged_;  // By node: the groups that have yet to recover there.
};

}  // namespace cw::raft::test
