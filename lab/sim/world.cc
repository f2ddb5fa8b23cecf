#include "lab/sim/world.h"

#include <algorithm>
#include <cassert>

namespace cw::sim {

// Programs may still use the network and one another's processes while they are destroyed.
World::~World() {
  network_.filter = nullptr;
  network_.watchers.fill([](const std::string&, const std::string&) {});
  for (auto& [address, process] : processes_) process->kill();
  std::exchange(events_, {}).clear();
}

Process& World::add(const std::string& address, Process::Boot boot) {
  Process& process = add_stopped(address, std::move(boot));
  process.start();
  return process;
}

Process& World::add_stopped(const std::string& address, Process::Boot boot) {
  assert(!processes_.contains(address));
  return *(processes_[address] = std::make_unique<Process>(*this, address, std::move(boot)));
}

Process* World::find(const std::string& address) {
  const auto found = processes_.find(address);
  return found == processes_.end() ? nullptr : found->second.get();
}

void World::after(Nanos delay, Runtime::Task task) {
  events_.push_back({now_ + std::max<Nanos>(delay, 0), events_made_++, std::move(task)});
  std::push_heap(events_.begin(), events_.end(), std::greater<>());
}

void World::run_for(Nanos time) {
  run_until([] { return false; }, time);
}

bool World::run_until(const std::function<bool()>& done, Nanos limit) {
  const Nanos end = now_ + limit;
  while (!done()) {
    if (events_.empty() || events_.front().time > end) {
      now_ = end;
      return false;
    }
    std::pop_heap(events_.begin(), events_.end(), std::greater<>());
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.time;
    ++events_run_;
    event.task();
  }
  return true;
}

}  // namespace cw::sim
