#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

namespace cw::kernel {

// Linux has one lock, RTNL, for the interfaces of all its network namespaces, and its holders may keep it for
// seconds. Put one of these around each call that takes it.
class RtnlWait {
 public:
  RtnlWait();
  RtnlWait(const RtnlWait&) = delete;
  ~RtnlWait();

  // Every thread calls `observer` as it begins to wait, so a test can play a holder of the lock.
  static void observe(void (*observer)());

 private:
  class Keeper* keeper_;  // If this is its thread.
};

// A thread that does an owner's work on interfaces. The two take turns at the owner's state: the keeper has
// it except during an RtnlWait, and the owner during a Turn. So the owner never waits for RTNL, and sees the
// work half done only at such a call.
class Keeper {
 public:
  // Turns may be nested, and do nothing on the keeper's own thread.
  class Turn {
   public:
    explicit Turn(Keeper& keeper);
    Turn(const Turn&) = delete;
    ~Turn();

   private:
    Keeper* keeper_;
  };

  explicit Keeper(std::function<void()> work) : work_(std::move(work)) {}

  // Call these during a Turn.
  bool is_busy() const { return is_busy_; }
  void start();  // Unless it is busy.
  void await();  // Until it is not.

 private:
  friend RtnlWait;

  // A mutex that whoever has just let go cannot take again ahead of one who waits.
  struct FairMutex {
    void lock();
    void unlock() { state.unlock(); }

    std::mutex gate;
    std::mutex state;
  };

  void run(const std::stop_token& stop);

  std::function<void()> work_;
  FairMutex mutex_;
  std::condition_variable_any changed_;
  bool is_busy_ = false;
  int turns_ = 0;  // The owner's.
  std::jthread thread_;
};

}  // namespace cw::kernel
