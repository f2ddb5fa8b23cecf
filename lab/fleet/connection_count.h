#pragma once

#include <unordered_map>

#include "control/protocol.h"
#include "lab/sim/world.h"

namespace cw::fleet {

// Counts the connections that the real runtime would hold open to each ledger node: one for each process that
// has called it within the idle limit, and not hung up. It must last as long as the world runs.
class ConnectionCount {
 public:
  ConnectionCount(sim::World& world, Nanos idle_limit) : world_(world), idle_limit_(idle_limit) {
    world.network().filter = [this](const sim::Packet& packet) -> Nanos {
      if (packet.is_reply || packet.method == control::kJuniorSync || packet.method == control::kInTouch)
        return 0;
      made_ += last_call_[packet.to].insert_or_assign(packet.from, world_.now()).second ? 1 : 0;
      return 0;
    };
    world.network().on_hang_up = [this](const std::string& from, const std::string& to) {
      last_call_[to].erase(from);
    };
    sample();
  }

  // The most that a running process has had since the last call.
  size_t take_peak() {
    count();
    return std::exchange(peak_, 0);
  }

  // Each costs a handshake.
  size_t made() const { return made_; }

 private:
  void sample() {
    count();
    world_.after(kSecond, [this] { sample(); });
  }

  void count() {
    for (auto& [address, callers] : last_call_) {
      std::erase_if(callers, [&](const auto& caller) { return world_.now() - caller.second > idle_limit_; });
      if (world_.find(address)->up()) peak_ = std::max(peak_, callers.size());
    }
  }

  sim::World& world_;
  const Nanos idle_limit_;
  std::unordered_map<std::string, std::unordered_map<std::string, Nanos>> last_call_;
  size_t peak_ = 0;
  size_t made_ = 0;
};

}  // namespace cw::fleet
