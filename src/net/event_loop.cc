#include "net/event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <optional>

namespace cw::io {

namespace asio = boost::asio;

struct EventLoop::Parts {
  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> keep_running{context.get_executor()};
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

EventLoop::EventLoop() : parts_(std::make_unique<Parts>()) {}
EventLoop::~EventLoop() = default;

void EventLoop::run() { parts_->context.run(); }
void EventLoop::stop() { parts_->context.stop(); }
void EventLoop::post(Task task) { asio::post(parts_->context, std::move(task)); }
asio::io_context& EventLoop::context() { return parts_->context; }

void EventLoop::after(Nanos delay, Task task) {
  if (delay <= 0) return post(std::move(task));
  auto timer = std::make_unique<asio::steady_timer>(parts_->context, std::chrono::nanoseconds(delay));
  asio::steady_timer& waiting = *timer;
  waiting.async_wait(
      [timer = std::move(timer), task = std::move(task)](boost::system::error_code) { task(); });
}

void EventLoop::on_stop_signal(Task task) {
  await(parts_->signals.emplace(parts_->context, SIGINT, SIGTERM), std::move(task));
}

void EventLoop::on_reload_signal(Task task) {
  await(parts_->reload.emplace(parts_->context, SIGUSR2), std::move(task));
}

}  // namespace cw::io
