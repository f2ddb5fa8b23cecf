#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <string>

#include "base/fair_queue.h"
#include "base/runtime.h"

namespace cw::verify {

// Runs long jobs off the runtime's thread, so that heartbeats and other chains' verdicts never wait for them.
// Tenants get equal time. A job cannot be cut short, so no tenant has over half of the threads at once. It
// must last as long as its runtime.
class SideThreads {
 public:
  // As Runtime::offload(), but so many jobs run at once. By default it is that, with its one thread.
  struct Pool {
    size_t threads = 1;
    std::function<void(Runtime::Task work, Runtime::Task done)> run;
  };

  SideThreads(Runtime& runtime, Pool pool) : runtime_(runtime), pool_(std::move(pool)) {
    if (!pool_.run) pool_.run = std::bind_front(&Runtime::offload, &runtime);
  }

  void run(const std::string& tenant, Runtime::Task work, Runtime::Task done) {
    jobs_.push(tenant, {std::move(work), std::move(done)});
    start_jobs();
  }

  bool has_waiting() const { return !jobs_.empty(); }

  // Lets go of something there, since millions of records take long to free.
  void discard(std::shared_ptr<void> object) {
    runtime_.offload([object = std::move(object)]() mutable { object.reset(); }, [] {});
  }

 private:
  struct Job {
    Runtime::Task work;
    Runtime::Task done;
  };

  void start_jobs() {
    const auto has_room = [this](const std::string& tenant) {
      return running_.count(tenant) < std::max<size_t>(pool_.threads / 2, 1);
    };
    while (running_.size() < pool_.threads) {
      auto next = jobs_.pop_first(has_room);
      if (!next) return;
      auto& [tenant, job] = *next;
      pool_.run(std::move(job.work),
                [this, entry = running_.emplace(tenant, runtime_.now()), done = std::move(job.done)] {
                  jobs_.charge(entry->first, runtime_.now() - entry->second);
                  running_.erase(entry);
                  done();
                  start_jobs();
                });
    }
  }

  Runtime& runtime_;
  Pool pool_;
  FairQueue<std::string, Job> jobs_;
  std::multimap<std::string, Nanos> running_;  // Each job's tenant, and when it began.
};

}  // namespace cw::verify
