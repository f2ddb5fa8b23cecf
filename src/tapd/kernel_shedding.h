#pragma once

#include <atomic>
#include <mutex>

#include "kernel/watcher.h"
#include "tap/pull.h"
#include "tap/shedder.h"

namespace cw::node {

// The chains that any of a process's taps has no time for. Word by way of a verifier would take seconds on a
// server that is overloaded. Any thread may use it.
class ShedBoard {
 public:
  static constexpr Nanos kLasts = 2 * tap::Shedder::kLookEvery;

  static ShedBoard& of_this_process();

  void post(const std::set<ChainId>& chains, Nanos now);
  std::set<ChainId> read(Nanos now);
  uint64_t additions() const { return additions_; }

 private:
  std::mutex mutex_;
  std::map<ChainId, Nanos> until_;
  std::atomic<uint64_t> additions_ = 0;
};

// Has a tap's kernel programs only count the packets of the chains that it has no time for, or that their
// verifiers or its process's other taps have none for. They pass untouched, and become lapses like those that
// a full ring misses.
class KernelShedding {
 public:
  // A verifier renews its orders, so one that dies leaves no chain unwatched.
  static constexpr Nanos kOrderLasts = 2 * kSecond;

  void set_chain(const pb::Chain& settings) { chains_[settings.id()].tenant = settings.tenant(); }
  void remove_chain(ChainId id) { chains_.erase(id); }

  void obey(std::span<const tap::ShedOrder> orders, kernel::Watcher& watcher, Nanos now);

  // Call it after each drain, with what that returned. For each chain that it sheds by itself, `sink` gets a
  // kOverloaded lapse.
  void look(kernel::Watcher& watcher, bool drained, kernel::Sink& sink, Nanos now);

 private:
  struct Chain {
    std::string tenant;
    Nanos ordered_until = kLongAgo;
  };

  std::map<ChainId, Chain> chains_;
  // A tap outranks its server's verifier, so it has had that one's time too. A flood fills its ring in a
  // fifth of a second.
  tap::Shedder shedder_{0.5, 3};
  ShedBoard& board_ = ShedBoard::of_this_process();
  uint64_t additions_ = 0;  // The board's, when it was last obeyed.
  // Since the shedder last looked. Whatever waits then has waited for the tap's nap, and that is no lag.
  bool has_caught_up_ = true;
};

}  // namespace cw::node
