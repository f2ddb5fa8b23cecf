#pragma once

#include "verify/side_threads.h"

namespace cw::verify {

// Takes short jobs off the runtime's thread while they would fill much of it: decoding pulls, the steps of
// light chains and of counts, and encoding pages. Handing a job over costs two wake-ups, so a calm verifier
// does them all itself. These threads never run a heavy chain's step, so the jobs wait for none. It must last
// as long as its runtime.
class SpillThreads {
 public:
  struct Options {
    SideThreads::Pool pool{.threads = 0};  // With no threads, nothing is ever spilled.

    // Jobs are spilled while a third of a core would be this far behind with them. One sweep of a busy server
    // is not enough.
    Nanos backlog = 250 * kMillisecond;
  };

  SpillThreads(Runtime& runtime, const Options& options)
      : runtime_(runtime), options_(options), steps_(runtime, options.pool) {}

  bool are_wanted() const { return options_.pool.threads > 0 && backlog() >= options_.backlog; }

  // Counts a job that has just ended, on whichever thread.
  void charge(Nanos took) {
    done_at_ = runtime_.now() + std::min(backlog() + kCoreShares * took, kLongestBacklog);
  }

  // Runs `work` and then `done`, at once unless the threads are wanted. It goes before all steps that wait.
  void run(Runtime::Task work, Runtime::Task done) {
    if (!are_wanted()) {
      charge(time(work));
      return done();
    }
    const auto took = std::make_shared<Nanos>();
    options_.pool.run([this, took, work = std::move(work)] { *took = time(work); },
                      [this, took, done = std::move(done)] {
                        charge(*took);
                        done();
                      });
  }

  SideThreads& for_steps() { return steps_; }  // The caller charges for those.

 private:
  static constexpr int kCoreShares = 3;
  static constexpr Nanos kLongestBacklog = 500 * kMillisecond;

  Nanos backlog() const { return std::max<Nanos>(done_at_ - runtime_.now(), 0); }

  Nanos time(const Runtime::Task& work) const {
    const Nanos began = runtime_.now();
    work();
    return runtime_.now() - began;
  }

  Runtime& runtime_;
  const Options options_;
  SideThreads steps_;
  Nanos done_at_ = kLongAgo;
};

}  // namespace cw::verify
