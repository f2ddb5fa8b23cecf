#pragma once

#include <memory>
#include <string>

#include "base/fair_queue.h"
#include "base/runtime.h"

namespace cw::verify {

// Runs long jobs off the runtime's thread, so that heartbeats and other chains' verdicts never wait for them.
// Tenants get equal time. It must last as long as its runtime.
class SideThread {
 public:
  explicit SideThread(Runtime& runtime) : runtime_(runtime) {}

  // As Runtime::offload().
  void run(const std::string& tenant, Runtime::Task work, Runtime::Task done) {
    jobs_.push(tenant, {std::move(work), std::move(done)});
    if (!std::exchange(busy_, true)) run_next();
  }

  // Lets go of something there, since millions of records take long to free.
  void discard(std::shared_ptr<void> object) {
    runtime_.offload([object = std::move(object)]() mutable { object.reset(); }, [] {});
  }

 private:
  struct Job {
    Runtime::Task work;
    Runtime::Task done;
  };

  void run_next() {
    auto [tenant, job] = jobs_.pop();
    runtime_.offload(std::move(job.work), [this, tenant, done = std::move(job.done), began = runtime_.now()] {
      jobs_.charge(tenant, runtime_.now() - began);
      done();
      busy_ = !jobs_.empty();
      if (busy_) run_next();
    });
  }

  Runtime& runtime_;
  FairQueue<std::string, Job> jobs_;
  bool busy_ = false;
};

}  // namespace cw::verify
