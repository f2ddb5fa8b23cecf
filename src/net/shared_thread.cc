#include "net/shared_thread.h"

#include <sys/timerfd.h>

#include <boost/asio/executor_work_guard.hpp>
#include <cassert>
#include <system_error>

#include "os/clock.h"

namespace cw::io {
namespace {

// Set on the shared thread alone.
thread_local const SharedThread* running_for = nullptr;

}  // namespace

// A task is never run within another, so this does not block its caller.
struct SharedThread::Strand::Executor {
  template <typename Function>
  struct TaskOf final : Task {
    explicit TaskOf(Function function) : function(std::move(function)) {}
    void run() override { function(); }
    Function function;
  };

  boost::asio::io_context& query(boost::asio::execution::context_t /*property*/) const noexcept {
    return strand->shared_.context_;
  }
  static constexpr auto query(boost::asio::execution::blocking_t /*property*/) noexcept {
    return boost::asio::execution::blocking.never;
  }
  template <typename Function>
  void execute(Function function) const {
    strand->submit(std::make_unique<TaskOf<Function>>(std::move(function)));
  }
  bool operator==(const Executor&) const noexcept = default;

  std::shared_ptr<Strand> strand;
};

boost::asio::any_io_executor SharedThread::Strand::executor() { return Executor{shared_from_this()}; }

void SharedThread::Strand::submit(std::unique_ptr<Task> task) {
  std::unique_lock lock(mutex_);
  if (state_ == State::kClosed) return lock.unlock();  // To drop a task may submit another.
  tasks_.push_back(std::move(task));
  if (state_ != State::kRunning || is_working_) return;
  if (running_for != &shared_ || shared_.is_in_task_ || monotonic_now() < alone_until_)
    return changed_.notify_one();
  shared_.is_in_task_ = true;
  shared_.set_watchdog(kLongTask);
  work(lock, /*is_guest=*/true);
  shared_.set_watchdog(0);
  shared_.is_in_task_ = false;
  if (!tasks_.empty() || state_ != State::kRunning) changed_.notify_one();
}

// On the shared thread it stops as soon as it has taken long.
void SharedThread::Strand::work(std::unique_lock<std::mutex>& lock, bool is_guest) {
  is_working_ = true;
  const Nanos start = monotonic_now();
  while (!tasks_.empty() && state_ == State::kRunning) {
    std::unique_ptr<Task> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task->run();
    task.reset();
    const Nanos now = monotonic_now();
    lock.lock();
    if (now - start < kLongTask) continue;
    alone_until_ = now + kAloneFor;
    if (is_guest) break;
  }
  is_working_ = false;
}

void SharedThread::Strand::run() {
  std::unique_lock lock(mutex_);
  if (state_ == State::kNew) state_ = State::kRunning;
  for (;;) {
    changed_.wait(lock, [this] { return !is_working_ && (!tasks_.empty() || state_ != State::kRunning); });
    if (state_ != State::kRunning) return;
    work(lock, /*is_guest=*/false);
  }
}

void SharedThread::Strand::stop() {
  const std::lock_guard lock(mutex_);
  state_ = std::max(state_, State::kStopped);
  changed_.notify_one();
}

void SharedThread::Strand::close() {
  std::unique_lock lock(mutex_);
  assert(!is_working_);
  state_ = State::kClosed;
  const auto dropped = std::exchange(tasks_, {});
  lock.unlock();
}

SharedThread::SharedThread() : watchdog_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)) {
  if (watchdog_.get() < 0) throw std::system_error(errno, std::system_category(), "timerfd_create");
  thread_ = std::jthread([this, waits = boost::asio::make_work_guard(context_)] {
    pthread_setname_np(pthread_self(), "cw-loops");
    running_for = this;
    context_.run();
  });
  stand_in_ = std::jthread([this] { stand_in(); });
}

SharedThread::~SharedThread() {
  context_.stop();
  thread_.join();
  set_watchdog(1);
}

void SharedThread::set_watchdog(Nanos delay) const {
  const itimerspec time{.it_value = {.tv_nsec = delay}};
  timerfd_settime(watchdog_.get(), 0, &time, nullptr);
}

// It hands every task to its loop's own thread, and so never blocks.
void SharedThread::stand_in() {
  pthread_setname_np(pthread_self(), "cw-stand-in");
  while (!context_.stopped()) {
    uint64_t rings = 0;
    std::ignore = read(watchdog_.get(), &rings, sizeof rings);
    while (is_in_task_ && !context_.stopped()) context_.run_one_for(std::chrono::nanoseconds(kLongTask));
  }
}

}  // namespace cw::io
