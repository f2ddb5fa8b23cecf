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

  using Rates = std::map<ChainId, double>;  // Packets a second, at the tap that posted each.

  static ShedBoard& of_this_process();

  void post(const Rates& chains, Nanos now);
  Rates read(Nanos now);
  uint64_t additions() const { return additions_; }

 private:
  struct Post {
    double rate;
    Nanos until;
  };

  std::mutex mutex_;
  std::map<ChainId, Post> posts_;
  std::atomic<uint64_t> additions_ = 0;
};

// Has a tap's kernel programs only count the packets of the chains that it has no time for. They pass
// untouched, and become lapses like those that a full ring misses.
//
// It also sheds what other taps have no time for, but only if it has that flood too. So junk from a link
// blinds no tap before that link.
class KernelShedding {
 public:
  void set_chain(const pb::Chain& settings) { chains_[settings.id()].tenant = settings.tenant(); }
  void remove_chain(ChainId id) { chains_.erase(id); }

  void hear(const tap::Pull& pull, kernel::Watcher& watcher, Nanos now);

  // Call it after each drain, with what that returned. For each chain that it sheds by itself, `sink` gets a
  // kOverloaded lapse.
  void look(kernel::Watcher& watcher, bool drained, kernel::Sink& sink, Nanos now);

 private:
  struct Chain {
    std::string tenant;
    tap::ShedOrder order;
    Nanos had_flood_at = kLongAgo;
    bool was_posted = false;
    bool follows = false;  // Another tap's shedding.
  };

  void apply(ChainId id, const ShedBoard::Rates& posted, kernel::Watcher& watcher, Nanos now);

  std::map<ChainId, Chain> chains_;
  // A cut leaves a quarter of the time to the server's verifier. A flood fills a ring in a fifth of a second.
  tap::Shedder shedder_{0.75, 3};
  ShedBoard& board_ = ShedBoard::of_this_process();
  uint64_t additions_ = 0;  // The board's, when it was last obeyed.
  // Since the shedder last looked. Whatever waits then has waited for the tap's nap, and that is no lag.
  bool has_caught_up_ = true;
};

}  // namespace cw::node
