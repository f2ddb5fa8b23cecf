#include "kernel/keeper.h"

#include <atomic>
#include <cassert>
#include <utility>

#include "kernel/netlink.h"
#include "os/udp.h"

namespace cw::kernel {
namespace {

constexpr int kKeeperPriority = 10;  // As a tap's data thread, which may be waiting for its turn.

thread_local Keeper* keeper_in_turn = nullptr;
std::atomic<void (*)()> rtnl_observer = nullptr;

}  // namespace

RtnlWait::RtnlWait() : keeper_(std::exchange(keeper_in_turn, nullptr)) {
  if (keeper_ != nullptr) keeper_->mutex_.unlock();
  if (const auto observer = rtnl_observer.load()) observer();
}

RtnlWait::~RtnlWait() {
  const int error = errno;
  if (keeper_ != nullptr) keeper_->mutex_.lock();
  keeper_in_turn = keeper_;
  errno = error;
}

void RtnlWait::observe(void (*observer)()) { rtnl_observer = observer; }

void Keeper::FairMutex::lock() {
  const std::lock_guard waiting(gate);
  state.lock();
}

Keeper::Turn::Turn(Keeper& keeper) : keeper_(keeper_in_turn == &keeper ? nullptr : &keeper) {
  if (keeper_ != nullptr && keeper_->turns_++ == 0) keeper_->mutex_.lock();
}

Keeper::Turn::~Turn() {
  if (keeper_ != nullptr && --keeper_->turns_ == 0) keeper_->mutex_.unlock();
}

void Keeper::start() {
  assert(turns_ > 0);
  if (std::exchange(is_busy_, true)) return;
  if (!thread_.joinable()) thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  changed_.notify_all();
}

void Keeper::await() {
  assert(turns_ > 0);
  changed_.wait(mutex_, [this] { return !is_busy_; });
}

void Keeper::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "cw-keeper");
  io::raise_priority(kKeeperPriority);
  const Netlink::KeptSocket socket;
  std::unique_lock lock(mutex_);
  keeper_in_turn = this;
  while (changed_.wait(lock, stop, [this] { return is_busy_; })) {
    work_();
    is_busy_ = false;
    changed_.notify_all();
  }
}

}  // namespace cw::kernel
