#pragma once

#include <functional>
#include <memory>

#include "base/time.h"

namespace boost::asio {
class io_context;
}

namespace cw::io {

// The one thread on which a node's timers, calls and HTTP requests run. It must outlive all that uses it,
// and those must be destroyed only while it is not running.
class EventLoop {
 public:
  using Task = std::function<void()>;

  EventLoop();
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

  boost::asio::io_context& context();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace cw::io
