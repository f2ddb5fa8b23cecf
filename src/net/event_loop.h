#pragma once

#include <functional>
#include <memory>

#include "base/time.h"

namespace boost::asio {
class any_io_executor;
class io_context;
}  // namespace boost::asio

namespace cw::io {

class SharedThread;

// Runs a node's timers, calls and HTTP requests, one at a time. It must outlive all that uses it, and those
// must be destroyed only while it is not running.
class EventLoop {
 public:
  using Task = std::function<void()>;

  // With `shared`, that thread runs the tasks for as long as they are short.
  explicit EventLoop(SharedThread* shared = nullptr);
  ~EventLoop();

  // Runs tasks on the calling thread until stop(). A stopped loop stays stopped.
  void run();

  // These two may be called from any thread.
  void stop();
  void post(Task task);

  void after(Nanos delay, Task task);

  // Runs `task` when the process gets SIGINT or SIGTERM.
  void on_stop_signal(Task task);
  void on_reload_signal(Task task);  // Likewise for SIGUSR2.

  const boost::asio::any_io_executor& executor() const;  // For the loop's sockets and timers.
  boost::asio::io_context& context();                    // Likewise, unless it shares a thread.

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace cw::io
