#include "net/shared_thread.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>

#include "net/event_loop.h"

namespace cw::io {
namespace {

using namespace std::chrono_literals;

struct SharingLoop : EventLoop {
  explicit SharingLoop(SharedThread& shared) : EventLoop(&shared) {}
  ~SharingLoop() { stop(); }

  // A timer's task starts from the shared thread.
  std::thread::id thread_of_a_timer() {
    std::promise<std::thread::id> id;
    after(kMillisecond, [&] { id.set_value(std::this_thread::get_id()); });
    return id.get_future().get();
  }

  std::jthread own{[this] { run(); }};
};

// On a busy machine any task may seem long, and its loop is then alone for a while.
std::thread::id await_shared_thread(SharingLoop& loop) {
  for (;;) {
    if (const std::thread::id id = loop.thread_of_a_timer(); id != loop.own.get_id()) return id;
  }
}

TEST(SharedThread, RunsTheShortTasksOfAllItsLoops) {
  SharedThread shared;
  SharingLoop first(shared);
  SharingLoop second(shared);
  EXPECT_EQ(await_shared_thread(first), await_shared_thread(second));
}

TEST(SharedThread, ATaskThatBlocksHoldsUpNoOtherLoop) {
  SharedThread shared;
  std::latch began(1);
  std::promise<void> other_ran;
  std::promise<std::future_status> outcome;
  SharingLoop blocked(shared);
  SharingLoop other(shared);
  await_shared_thread(blocked);
  blocked.after(kMillisecond, [&] {
    began.count_down();
    outcome.set_value(other_ran.get_future().wait_for(30s));
  });
  began.wait();
  other.after(kMillisecond, [&] { other_ran.set_value(); });
  EXPECT_EQ(outcome.get_future().get(), std::future_status::ready);
}

TEST(SharedThread, ALoopWithALongTaskGoesToItsOwnThread) {
  SharedThread shared;
  std::promise<std::thread::id> next;
  SharingLoop loop(shared);
  await_shared_thread(loop);
  loop.after(kMillisecond, [&] {
    std::this_thread::sleep_for(std::chrono::nanoseconds(SharedThread::kLongTask));
    loop.post([&] { next.set_value(std::this_thread::get_id()); });
  });
  EXPECT_EQ(next.get_future().get(), loop.own.get_id());
}

TEST(SharedThread, ALoopsTasksRunOneAtATimeAndInOrder) {
  constexpr int kTasks = 3000;
  SharedThread shared;
  std::latch done(2 * kTasks);
  std::atomic<int> running = 0;
  int next = 0;
  SharingLoop loop(shared);
  const auto check_alone = [&] {
    EXPECT_EQ(++running, 1);
    std::this_thread::yield();
    --running;
    done.count_down();
  };
  for (int task = 0; task < kTasks; ++task) {
    loop.after(task * kMicrosecond + 1, check_alone);
    loop.post([&, task] {
      EXPECT_EQ(next++, task);
      check_alone();
    });
  }
  done.wait();
}

// A node that fails to start leaves such tasks.
TEST(SharedThread, RunsNothingOfALoopThatNeverRan) {
  SharedThread shared;
  SharingLoop other(shared);
  const auto ran = std::make_shared<std::atomic<bool>>();
  {
    EventLoop loop(&shared);
    loop.post([ran] { *ran = true; });
    loop.after(1, [ran] { *ran = true; });
    other.thread_of_a_timer();
    loop.after(kMillisecond, [ran] { *ran = true; });
  }
  while (ran.use_count() > 1) other.thread_of_a_timer();
  EXPECT_FALSE(*ran);
}

TEST(SharedThread, RunReturnsOnlyOnceTheTaskInHandHasEnded) {
  SharedThread shared;
  std::atomic<bool> has_ended = false;
  SharingLoop loop(shared);
  await_shared_thread(loop);
  loop.after(kMillisecond, [&] {
    loop.stop();
    loop.post([] { ADD_FAILURE() << "a stopped loop ran a task"; });
    std::this_thread::sleep_for(20ms);
    has_ended = true;
  });
  loop.own.join();
  EXPECT_TRUE(has_ended);
}

}  // namespace
}  // namespace cw::io
