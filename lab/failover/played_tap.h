#pragma once

#include <atomic>
#include <thread>

#include "lab/failover/tape.h"
#include "net/net_runtime.h"
#include "tap/pull_service.h"

namespace cw::lab {

// Stands in for a tap, on a thread of its own. It writes a tape's runs into real logs as their time comes,
// and a real pull service answers from those, so releases and the memory budget work as they do in a tap.
class PlayedTap {
 public:
  struct Options {
    io::NetRuntime::Options network;
    Nanos zero = 0;  // When the tape's clock reads 0, by io::monotonic_now().
    size_t log_bytes = tap::kDefaultLogBytes;
  };

  // `tape` must outlive it.
  static Result<std::unique_ptr<PlayedTap>> open(const Tape& tape, const Options& options);
  ~PlayedTap() { loop_.stop(); }

  // The longest that a frame has had to wait for this thread.
  Nanos lateness() const { return lateness_; }

 private:
  PlayedTap(const Tape& tape, const Options& options);

  Nanos now() const;
  void play_due();
  void play(const Tape::Frame& frame);
  Result<std::string> answer(const std::string& request);

  const Tape& tape_;
  Nanos zero_;
  tap::Logs logs_;
  tap::PullService pulls_;
  size_t next_frame_ = 0;
  Nanos through_ = kTrafficStart - kMillisecond;
  std::atomic<Nanos> lateness_ = 0;

  io::EventLoop loop_;
  std::unique_ptr<io::NetRuntime> runtime_;
  std::jthread thread_;
};

}  // namespace cw::lab
