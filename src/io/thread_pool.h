#pragma once

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "io/event_loop.h"

namespace cw::io {

// Threads that work for a loop. Destroying it waits for the work that has begun.
class ThreadPool {
 public:
  ThreadPool(EventLoop& loop, size_t threads) : loop_(loop), threads_(threads) {}

  // Runs `work` on one of them, then `done` on the loop's.
  void run(EventLoop::Task work, EventLoop::Task done) {
    boost::asio::post(threads_, [this, work = std::move(work), done = std::move(done)]() mutable {
      work();
      // Both go back, so that what they captured is released on the loop's thread.
      loop_.post([work = std::move(work), done = std::move(done)] { done(); });
    });
  }

  // Waits for all that it has been given.
  void finish() { threads_.join(); }

 private:
  EventLoop& loop_;
  boost::asio::thread_pool threads_;
};

}  // namespace cw::io
