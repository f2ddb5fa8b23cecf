#pragma once

#include <ctime>

#include "base/runtime.h"

namespace cw::fleet {

// Adds up the CPU time that one simulated process spends in its callbacks, and the calls that it serves.
class MeteredRuntime final : public Runtime {
 public:
  explicit MeteredRuntime(Runtime& inner) : inner_(inner) { editions_ = inner.editions(); }

  void enter_own_edition() override {
    Runtime::enter_own_edition();
    inner_.enter_own_edition();
  }
  Nanos now() const override { return inner_.now(); }
  Nanos wall() const override { return inner_.wall(); }
  uint64_t machine() const override { return inner_.machine(); }
  uint64_t random() override { return inner_.random(); }
  void after(Nanos delay, Task task) override { inner_.after(delay, metered(std::move(task))); }
  void offload(Task work, Task done) override { inner_.offload(std::move(work), metered(std::move(done))); }
  void call(const std::string& address, Method method, std::string request, Nanos timeout,
            Reply reply) override {
    inner_.call(address, method, std::move(request), timeout, metered(std::move(reply)));
  }
  void tell(const std::string& address, Method method, std::string request) override {
    inner_.tell(address, method, std::move(request));
  }
  void serve(Method method, Handler handler) override {
    inner_.serve(method,
                 metered(Handler([this, handler = std::move(handler)](std::string request, Reply reply) {
                   ++calls_served_;
                   handler(std::move(request), std::move(reply));
                 })));
  }

  Nanos busy() const { return busy_; }
  uint64_t calls_served() const { return calls_served_; }
  Nanos take_longest_callback() { return std::exchange(longest_, 0); }

 private:
  static Nanos thread_time() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * kSecond + time.tv_nsec;
  }

  template <typename... Args>
  std::function<void(Args...)> metered(std::function<void(Args...)> callback) {
    return [this, callback = std::move(callback)](Args... args) {
      const Nanos start = thread_time();
      callback(std::move(args)...);
      const Nanos spent = thread_time() - start;
      busy_ += spent;
      longest_ = std::max(longest_, spent);
    };
  }

  Runtime& inner_;
  Nanos busy_ = 0;
  Nanos longest_ = 0;
  uint64_t calls_served_ = 0;
};

}  // namespace cw::fleet
