#pragma once

#include <atomic>

#include "kernel/keeper.h"

namespace cw::kernel {

// As if something held Linux's lock on all interfaces, for every thread of this process but the one that
// makes this. That one's calls are only counted.
class PlayedRtnl {
 public:
  PlayedRtnl() {
    owner_ = std::this_thread::get_id();
    own_waits_ = keepers_waits_ = keepers_turns_ = 0;
    is_held_ = true;
    RtnlWait::observe(wait);
  }
  PlayedRtnl(const PlayedRtnl&) = delete;
  ~PlayedRtnl() {
    RtnlWait::observe(nullptr);
    is_held_ = false;
  }

  static int own_waits() { return own_waits_; }
  static int keepers_waits() { return keepers_waits_; }
  static void give_keeper_a_turn() { ++keepers_turns_; }

 private:
  static void wait() {
    if (std::this_thread::get_id() == owner_) return void(++own_waits_);
    std::array<char, 16> name{};
    pthread_getname_np(pthread_self(), name.data(), name.size());
    const int turn = std::string_view(name.data()) == "cw-keeper" ? ++keepers_waits_ : INT32_MAX;
    while (is_held_ && turn > keepers_turns_) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }

  static inline std::atomic<std::thread::id> owner_;
  static inline std::atomic<bool> is_held_;
  static inline std::atomic<int> own_waits_, keepers_waits_, keepers_turns_;
};

}  // namespace cw::kernel
