#pragma once

#include <map>
#include <random>

#include "base/runtime.h"
#include "os/clock.h"

namespace cw::lab {

// A Runtime on the real clock that runs only when its owner turns it, and whose calls stay in the process.
class InlineRuntime : public Runtime {
 public:
  explicit InlineRuntime(uint64_t seed) : random_(seed) {}

  Nanos now() const override { return io::monotonic_now(); }
  Nanos wall() const override { return io::wall_now(); }
  uint64_t random() override { return random_(); }
  void after(Nanos delay, Task task) override { tasks_.emplace(now() + delay, std::move(task)); }

  void call(const std::string& address, Method method, std::string request, Nanos /*timeout*/,
            Reply reply) override {
    after(0, [this, address, method, request = std::move(request), reply = std::move(reply)] {
      const auto handler = handlers_.find({address, method});
      if (handler == handlers_.end()) return reply(fail(Code::kUnavailable, "nothing serves {}", address));
      handler->second(request, reply);
    });
  }

  // One runtime plays many nodes. This names the one that the next calls to serve() are for.
  void serve_as(std::string address) { address_ = std::move(address); }
  void serve(Method method, Handler handler) override { handlers_[{address_, method}] = std::move(handler); }

  void offload(Task work, Task done) override {
    after(0, std::move(work));
    after(0, std::move(done));
  }

  // Runs the tasks that are due, and not those that they add.
  void turn() {
    for (const Nanos end = now(); !tasks_.empty() && tasks_.begin()->first < end;) {
      tasks_.extract(tasks_.begin()).mapped()();
    }
  }

 private:
  std::mt19937_64 random_;
  std::string address_;
  std::multimap<Nanos, Task> tasks_;
  std::map<std::pair<std::string, Method>, Handler> handlers_;
};

}  // namespace cw::lab
