#pragma once

#include "lab/faults/cluster.h"
#include "lab/faults/second_readers.h"
#include "lab/faults/timeline.h"

namespace cw::lab {

// The means with which one fault is staged, and the notes of what it did. A fault is a function of a scene.
// It blocks while it lasts, and leaves every node running and connected.
class Scene {
 public:
  using Nodes = FaultCluster::Nodes;

  // The longest that the cluster may take over anything. It is far past every target, so that a loaded
  // machine does not reach it.
  static constexpr Nanos kPatience = 30 * kSecond;

  Scene(FaultCluster& cluster, SecondReaders& readers, const Timeline& timeline, uint64_t seed)
      : cluster(cluster), readers(readers), timeline(timeline), random(seed) {}

  std::string any(const Nodes& nodes);
  Nodes some(Nodes nodes, size_t count);
  std::string leader(uint32_t group);  // Any ledger node if none leads.
  std::string data_leader() { return leader(1 + random.below(cluster.settings().groups)); }
  std::string busy_verifier();

  void kill(const Nodes& nodes);
  void restart(const Nodes& nodes);
  void pause(const Nodes& nodes);
  void resume(const Nodes& nodes);
  void cut(const Nodes& from, const Nodes& to);  // One way.
  void cut_at_random(const Nodes& one_side, const Nodes& other_side);
  void heal();
  void operate(std::string_view method, const std::string& path,
               const google::protobuf::Message* body = nullptr, Nanos withheld = 0);

  void wait(double least_seconds, double most_seconds);

  // If it does not come true in time, that is a violation.
  void wait_until(const std::string& what, const std::function<Status()>& done, Nanos patience = kPatience);

  // Recovery counts from now, if the cluster must ride the fault out. Else it counts from the fault's end.
  void mark();

  // These say which chains may be late: those that use one of the nodes, or all.
  void touch(const Nodes& nodes);
  void touch_all() { touch(cluster.all()); }

  void note(const std::string& what);

  FaultCluster& cluster;
  SecondReaders& readers;
  const Timeline& timeline;
  Random random;

  std::optional<Nanos> marked;
  std::set<std::string> touched;
  std::vector<std::string> notes;
  std::vector<std::string> stuck;  // What never came true.

 private:
  void signal(const Nodes& nodes, int number);

  std::vector<std::shared_ptr<void>> cuts_;
};

// The nodes of `all` that are not in `some`.
Scene::Nodes without(Scene::Nodes all, const Scene::Nodes& some);

}  // namespace cw::lab
