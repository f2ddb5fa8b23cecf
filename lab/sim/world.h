#pragma once

#include <map>
#include <memory>
#include <vector>

#include "lab/sim/network.h"
#include "lab/sim/process.h"

namespace cw::sim {

// Processes, a network and a clock in one thread. The same seed and the same calls give the same run.
//
//   World world(seed);
//   Process& server = world.add("server:1", [](Process& p) { return std::make_shared<Server>(p); });
//   world.add("client:1").call("server:1", kMethod, "hello", kSecond, on_reply);
//   world.run_for(kSecond);
//   server.restart();
class World {
 public:
  explicit World(uint64_t seed) : dice_(seed), network_(dice_.next()) {}
  ~World();
  World(const World&) = delete;
  World& operator=(const World&) = delete;

  // Adds a process and starts it.
  Process& add(const std::string& address, Process::Boot boot = {});
  // Adds one that is down, so that its disk can be prepared.
  Process& add_stopped(const std::string& address, Process::Boot boot);
  Process* find(const std::string& address);

  Network& network() { return network_; }
  Dice& dice() { return dice_; }

  // True time, from 0. No process can read it.
  Nanos now() const { return now_; }
  // Runs `task` outside every process: for workloads and faults.
  void after(Nanos delay, Runtime::Task task);

  void run_for(Nanos time);
  // Stops as soon as `done` holds, which is tested after every event. Returns false if `limit` passes first.
  bool run_until(const std::function<bool()>& done, Nanos limit);

  uint64_t events_run() const { return events_run_; }

 private:
  struct Event {
    Nanos time;
    uint64_t order;
    Runtime::Task task;

    bool operator>(const Event& other) const {
      return std::tie(time, order) > std::tie(other.time, other.order);
    }
  };

  Dice dice_;
  Network network_;
  Nanos now_ = 0;
  uint64_t events_made_ = 0;
  uint64_t events_run_ = 0;
  std::vector<Event> events_;  // A heap, earliest first.
  std::map<std::string, std::unique_ptr<Process>> processes_;
};

}  // namespace cw::sim
