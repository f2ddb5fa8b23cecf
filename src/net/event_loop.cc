#include "net/event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <optional>

#include "net/shared_thread.h"

namespace cw::io {

namespace asio = boost::asio;

struct EventLoop::Parts {
  // It has either a context of its own or a strand.
  std::optional<asio::io_context> context;
  std::optional<asio::executor_work_guard<asio::io_context::executor_type>> keep_running;
  std::shared_ptr<SharedThread::Strand> strand;
  asio::any_io_executor executor;
  std::optional<asio::signal_set> signals;
  std::optional<asio::signal_set> reload;
};

namespace {

void await(asio::signal_set& signals, EventLoop::Task task) {
  signals.async_wait([task = std::move(task)](boost::system::error_code error, int) {
    if (!error) task();
  });
}

}  // namespace

EventLoop::EventLoop(SharedThread* shared) : parts_(std::make_unique<Parts>()) {
  if (shared != nullptr) {
    parts_->strand = std::make_shared<SharedThread::Strand>(*shared);
    parts_->executor = parts_->strand->executor();
  } else {
    parts_->executor = parts_->keep_running.emplace(parts_->context.emplace(1).get_executor()).get_executor();
  }
}

EventLoop::~EventLoop() {
  if (parts_->strand) parts_->strand->close();
}

void EventLoop::run() { parts_->strand ? parts_->strand->run() : void(context().run()); }
void EventLoop::stop() { parts_->strand ? parts_->strand->stop() : context().stop(); }
void EventLoop::post(Task task) { asio::post(executor(), std::move(task)); }
const asio::any_io_executor& EventLoop::executor() const { return parts_->executor; }
asio::io_context& EventLoop::context() { return parts_->context.value(); }

void EventLoop::after(Nanos delay, Task task) {
  if (delay <= 0) return post(std::move(task));
  auto timer = std::make_unique<asio::steady_timer>(executor(), std::chrono::nanoseconds(delay));
  asio::steady_timer& waiting = *timer;
  waiting.async_wait(
      [timer = std::move(timer), task = std::move(task)](boost::system::error_code) { task(); });
}

void EventLoop::on_stop_signal(Task task) {
  await(parts_->signals.emplace(executor(), SIGINT, SIGTERM), std::move(task));
}

void EventLoop::on_reload_signal(Task task) {
  await(parts_->reload.emplace(executor(), SIGUSR2), std::move(task));
}

}  // namespace cw::io
