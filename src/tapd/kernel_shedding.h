#pragma once

#include <functional>

#include "kernel/reader.h"
#include "tap/shedder.h"
#include "tap/tap.h"

namespace cw::node {

// Has a tap in the kernel leave out the shares of connections that it has no time for. If it has none even to
// read a chain, or the chain is of edition 5, its programs only count that one's packets.
//
// What is shed is excused on the hops beside the tap, so only the tap's own backlog counts here. Junk at
// another could otherwise blind this one.
class KernelShedding {
 public:
  // As a kernel::Watcher's.
  struct Programs {
    std::function<std::vector<kernel::Reader::Traffic>()> take_traffic;
    std::function<void(ChainId, bool shed)> set_shed;
    std::function<void(ChainId, const tap::ShedPlan&)> set_share;
    std::function<void(ChainId, const std::function<void(const tap::ShedFilter::Counts&)>&)> take_levels;
  };

  // The tap must outlive it.
  KernelShedding(Programs programs, tap::Tap& tap) : programs_(std::move(programs)), tap_(tap) {}

  void set_chain(const pb::Chain& settings) { tenants_[settings.id()] = settings.tenant(); }
  void remove_chain(ChainId id) {
    tenants_.erase(id);
    unread_.erase(id);
  }

  void hear(const tap::Pull& pull, Nanos now);

  // Call it after each drain of the ring. Each chain that is only counted gets a kOverloaded lapse.
  void look(bool has_caught_up, Nanos now);

 private:
  Programs programs_;
  tap::Tap& tap_;
  std::map<ChainId, std::string> tenants_;
  std::set<ChainId> shed_;
  std::set<ChainId> unread_;  // Of those.
  Nanos measures_until_ = kLongAgo;
  // A cut leaves over half of the time to the server's verifier, which must also read what the other taps go
  // on logging. A flood fills a ring in a fifth of a second.
  tap::Shedder shedder_{0.45, 3};
  // Since the shedder last looked. Whatever waits then has waited for the tap's nap, and that is no lag.
  bool has_caught_up_ = true;
};

}  // namespace cw::node
