#pragma once

#include "kernel/watcher.h"
#include "tap/pull.h"
#include "tap/shedder.h"

namespace cw::node {

// Has a tap's kernel programs only count the packets of the chains that it has no time for, or that their
// verifiers have none for. They pass untouched, and become lapses like those that a full ring misses.
class KernelShedding {
 public:
  // A verifier renews its orders, so one that dies leaves no chain unwatched.
  static constexpr Nanos kOrderLasts = 2 * kSecond;

  void set_chain(const pb::Chain& settings) { chains_[settings.id()].tenant = settings.tenant(); }
  void remove_chain(ChainId id) { chains_.erase(id); }

  void obey(std::span<const tap::ShedOrder> orders, kernel::Watcher& watcher, Nanos now);

  // Call it after each drain. For each chain that it sheds by itself, `sink` gets a kOverloaded lapse.
  void look(kernel::Watcher& watcher, kernel::Sink& sink, Nanos now);

 private:
  struct Chain {
    std::string tenant;
    Nanos ordered_until = kLongAgo;
  };

  std::map<ChainId, Chain> chains_;
  tap::Shedder shedder_{0.5};  // A tap outranks its server's verifier, so it has had that one's time too.
};

}  // namespace cw::node
