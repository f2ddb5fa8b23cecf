#pragma once

#include <set>

#include "lab/cluster_sim/cluster.h"
#include "lab/cluster_sim/report.h"

namespace cw::cluster_sim {

// Draws faults and an operator's changes from the world's dice. Each seed leaves out some kinds altogether,
// so that the others meet more often. It must last as long as the world runs.
class Nemesis {
 public:
  Nemesis(Cluster& cluster, Report& report);

  // Strikes for this long, and then ends every fault that is still in force.
  void rage(Nanos time);

  // Kills every ledger node, and starts them all again.
  void cut_ledgers_power();

  bool may_open_gaps() const { return may_open_gaps_; }

 private:
  using Node = Cluster::Node;
  using Fault = void (Nemesis::*)();

  void change_weather();
  void partition();
  void isolate();
  void kill();
  void kill_leader();
  void pause();
  void upset_clock();
  void upset_disk();
  void damage_disk();
  void damage_cache();
  void cut_power();
  void drain();
  void move_chain();
  void change_settings();
  void change_in_a_burst();
  void jam();

  Node& victim();
  Nanos duration();
  void note(const char* fault, const std::string& detail);
  // Runs `undo` after `time`, or when the faults end if that is sooner.
  void later(Nanos time, std::function<void()> undo);
  void stop_for(Node& node, Nanos time);
  void take_backups();
  bool has_recovered(const Node& ledger);

  Cluster& cluster_;
  Report& report_;
  sim::World& world_;
  sim::Dice& dice_;
  std::vector<Fault> faults_;
  std::vector<pb::NodeSpec::Role> roles_;  // Of the victims.
  Nanos end_ = 0;

  std::set<std::string> damaged_;
  std::map<std::string, std::vector<sim::Disk::Image>> backups_;
  std::map<std::string, std::string> first_caches_;
  bool may_open_gaps_ = true;
  int changes_ = 0;  // In bursts.
};

}  // namespace cw::cluster_sim
