#pragma once

#include <deque>
#include <map>
#include <memory>

#include "base/gate.h"
#include "lab/sim/disk.h"

namespace cw::sim {

class World;

// One simulated process, with its own clocks and disk. It is the Runtime of the program that it runs. Its
// timers, calls and handlers die with each kill, and its disk lives on.
class Process final : public GatedRuntime {
 public:
  // Makes the program, at every start. What it returns is destroyed at the next kill.
  using Boot = std::function<std::shared_ptr<void>(Process&)>;

  Process(World& world, std::string address, Boot boot);

  Nanos now() const override;
  Nanos wall() const override { return steady_wall() + wall_steps_; }
  uint64_t machine() const override { return machine_; }
  uint64_t random() override { return dice_.next(); }
  void after(Nanos delay, Task task) override;
  void call(const std::string& address, Method method, std::string request, Nanos timeout,
            Reply reply) override;
  void hang_up(const std::string& address) override;
  void serve(Method method, Handler handler) override { handlers_[method] = std::move(handler); }
  // The work takes about as long as set_disk_time says, and takes effect at some moment in between.
  void offload(Task work, Task done) override;

  // There are no connections here, so the gate judges each message as it arrives.
  const pb::Identity& identity() const override { return identity_; }
  void set_gate(Gate& gate) override { gate_ = &gate; }
  void review_peers() override {}
  void certify(pb::Identity identity) { identity_ = std::move(identity); }

  // It runs from the next start, or at once in a process that the test itself plays.
  void install(Editions program) {
    installed_ = program;
    if (!boot_) editions_ = program;
  }

  Nanos steady_wall() const { return now() + wall_offset_; }  // As if it had never stepped.
  const std::string& address() const { return address_; }
  Disk& disk() { return disk_; }
  bool up() const { return up_; }
  bool paused() const { return paused_; }
  Nanos paused_for() const { return paused_ ? now() - paused_at_ : 0; }

  // What `boot` returned, or null while the process is down.
  template <typename Program>
  Program* program() const {
    return static_cast<Program*>(program_.get());
  }

  // Faults. Call these from the test or from World::after, never from the process's own callbacks.
  void start();      // Does nothing if it is up.
  void kill();       // New calls to it are refused at once. Unsynced writes may be lost.
  void power_off();  // The same, but calls to it get no answer.
  void restart();
  void pause();  // Its clocks run on, and its events wait.
  void resume();
  void set_drift(double parts_per_million);
  void step_wall(Nanos step) { wall_steps_ += step; }
  void lose_time(Nanos time) {  // At the end of a pause: its monotonic clock stood still for so long.
    clock_base_ -= time;
    wall_offset_ += time;
  }
  void set_machine(uint64_t name) { machine_ = name; }  // Each begins with one of its own.
  void set_disk_time(Nanos time) { disk_time_ = time; }

  // For the program itself: kills the process once the current callback has returned.
  void exit();

 private:
  // Runs `task` unless the process has died since `life`, or holds it while the process is paused.
  void run(uint64_t life, Task task);
  void schedule(Nanos world_delay, Task task);
  Status check_callee(const Process& callee, Method method) const;
  void receive(const Process& caller, Method method, std::string request, const Reply& reply);

  World& world_;
  std::string address_;
  uint64_t machine_ = std::hash<std::string>()(address_);
  Boot boot_;
  Dice dice_;
  Disk disk_;

  bool up_ = false;
  bool powered_ = true;
  bool paused_ = false;
  Nanos paused_at_ = 0;
  uint64_t life_ = 0;  // Counts deaths.
  std::deque<Task> held_;
  std::map<Method, Handler> handlers_;
  pb::Identity identity_;
  Gate* gate_ = nullptr;
  Editions installed_;

  // The monotonic clock read `clock_base_` at the world's time `world_base_`.
  Nanos clock_base_;
  Nanos world_base_;
  double drift_ = 0;
  Nanos wall_offset_;
  Nanos wall_steps_ = 0;

  Nanos disk_time_ = kMillisecond;
  Nanos worker_free_at_ = 0;

  std::shared_ptr<void> program_;  // Last, so that it is destroyed while the rest is whole.
};

}  // namespace cw::sim
