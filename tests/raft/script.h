#pragma once

#include <map>
#include <set>

#include "lab/sim/disk.h"
#include "raft/replica.h"

namespace cw::raft::test {

enum : uint8_t { kA, kB, kC, kD, kE };

// Bare replicas whose every message the test delivers, holds or loses. It fails the test if two of them ever
// commit different entries at one index. At first A leads and none is recovering.
class Script {
 public:
  struct Letter {
    int from;
    int to;
    pb::Message message;
  };
  using Letters = std::vector<Letter>;
  using Filter = std::function<bool(const Letter&)>;

  explicit Script(int size, Limits limits = {});

  Replica& operator[](int i) { return *replicas_[i]; }
  Core& core(int i) { return replicas_[i]->core(); }
  sim::Disk& disk(int i) { return *disks_[i]; }
  bool leads(int i) { return replicas_[i]->leader() != nullptr; }
  bool committed(const std::string& command) const;

  void restart(int i);
  void restart_from(int i, const sim::Disk::Image& image);
  Index propose(int i, std::string command);

  // Lets one replica work, and returns what it sends.
  Letters step(int i, bool sync = true);
  void deliver(Letter letter);
  void deliver_to(int to, const Letters& letters);

  // Sends a heartbeat and lets `side` talk until it is quiet. Returns the letters that were not delivered:
  // those to anyone else, and those that `pass` refuses.
  Letters talk(const std::set<int>& side, const Filter& pass = {});
  // The same, for long enough to hold several elections.
  void wait(const std::set<int>& side);
  // Lets time pass for one replica alone, until it asks the others whether they would elect it.
  void poll(int i);
  // Stands `candidate` for election among `side`, but lets no append through.
  void elect(int candidate, const std::set<int>& side);

 private:
  void apply(int i);

  Limits limits_;
  sim::Dice dice_{1};
  std::vector<std::unique_ptr<sim::Disk>> disks_;
  std::vector<std::unique_ptr<Replica>> replicas_;
  std::map<Index, pb::Entry> committed_;
};

}  // namespace cw::raft::test
