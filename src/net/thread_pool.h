#pragma once

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <thread>
#include <vector>

#include "net/event_loop.h"
#include "os/udp.h"

namespace cw::io {

// Threads that work for a loop.
class ThreadPool {
 public:
  // Their nice value is so much more than the caller's.
  ThreadPool(EventLoop& loop, size_t threads, int niceness = 0) : loop_(loop) {
    while (threads_.size() < threads) {
      threads_.emplace_back([this, niceness] {
        raise_priority(-niceness);
        jobs_.run();
      });
    }
  }

  ~ThreadPool() { finish(); }

  // Runs `work` on one of them, then `done` on the loop's. Any thread may call it.
  void run(EventLoop::Task work, EventLoop::Task done) {
    if (is_finishing_) return;
    boost::asio::post(jobs_, [this, work = std::move(work), done = std::move(done)]() mutable {
      work();
      // Both go back, so that what they captured is released on the loop's thread.
      loop_.post([work = std::move(work), done = std::move(done)] { done(); });
    });
  }

  // Waits for all that it has been given. It then runs no more.
  void finish() {
    is_finishing_ = true;
    keep_running_.reset();
    threads_.clear();
  }

 private:
  EventLoop& loop_;
  boost::asio::io_context jobs_;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> keep_running_{
      jobs_.get_executor()};
  std::atomic<bool> is_finishing_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace cw::io
