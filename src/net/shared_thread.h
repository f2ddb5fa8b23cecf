#pragma once

#include <atomic>
#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/io_context.hpp>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/time.h"
#include "os/udp.h"

namespace cw::io {

// One thread that waits for the sockets and timers of several event loops, and runs their tasks itself for as
// long as those are short. So calls that reach several loops together cost one wake-up. See
// journal/one-wake-up-a-sweep.md.
//
// A task may still take any time, or block. After kLongTask a stand-in does the waiting, and that loop's
// tasks go to its own thread until they have been short for kAloneFor.
class SharedThread {
 public:
  static constexpr Nanos kLongTask = 5 * kMillisecond;
  static constexpr Nanos kAloneFor = 2 * kSecond;

  // One loop's tasks. They run one at a time and in order, and only during run().
  class Strand : public std::enable_shared_from_this<Strand> {
   public:
    explicit Strand(SharedThread& shared) : shared_(shared) {}

    boost::asio::any_io_executor executor();

    void run();    // On the loop's own thread, until stop(). No task is running when it returns.
    void stop();   // From any thread.
    void close();  // Drops the tasks that wait, and all that come later.

   private:
    struct Executor;

    struct Task {
      virtual ~Task() = default;
      virtual void run() = 0;
    };

    enum class State : uint8_t { kNew, kRunning, kStopped, kClosed };

    void submit(std::unique_ptr<Task> task);
    void work(std::unique_lock<std::mutex>& lock, bool is_guest);

    SharedThread& shared_;
    std::mutex mutex_;
    std::condition_variable changed_;
    std::deque<std::unique_ptr<Task>> tasks_;
    State state_ = State::kNew;
    bool is_working_ = false;
    Nanos alone_until_ = kLongAgo;
  };

  // It must outlive its strands' loops.
  SharedThread();
  ~SharedThread();

  boost::asio::io_context& context() { return context_; }

 private:
  void set_watchdog(Nanos delay) const;  // 0 clears it.
  void stand_in();

  boost::asio::io_context context_;
  Descriptor watchdog_;
  std::atomic<bool> is_in_task_ = false;
  std::jthread thread_;
  std::jthread stand_in_;
};

}  // namespace cw::io
