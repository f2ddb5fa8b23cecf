#pragma once

#include <thread>

#include "net/event_loop.h"
#include "push/batch.h"

namespace cw::push {

// Whether the text holds certificates that a Batch can use.
Status check_authorities(const std::string& pem);

// Talks to tenants' receivers. It has one thread of its own and never blocks it, so a slow receiver holds up
// no other.
class Courier {
 public:
  // Receipts are handed over on `home`.
  explicit Courier(io::EventLoop& home);
  ~Courier();

  void deliver(Batch batch, std::function<void(Receipt)> done);

 private:
  io::EventLoop& home_;
  io::EventLoop loop_;
  std::jthread thread_;
};

}  // namespace cw::push
