#pragma once

#include <functional>

#include "kernel/reader.h"
#include "tap/pull.h"
#include "tap/shedder.h"

namespace cw::node {

// Has a tap's kernel programs only count the packets of the chains that it has no time for. They pass
// untouched, and become lapses like those that a full ring misses.
//
// Such a lapse excuses the links beside it, so only the tap's own backlog makes it shed. It never hears what
// another tap does: junk at that one could otherwise blind this one.
class KernelShedding {
 public:
  // As a kernel::Watcher's.
  struct Programs {
    std::function<std::vector<kernel::Reader::Traffic>()> take_traffic;
    std::function<void(ChainId, bool shed)> set_shed;
  };

  explicit KernelShedding(Programs programs) : programs_(std::move(programs)) {}

  void set_chain(const pb::Chain& settings) { tenants_[settings.id()] = settings.tenant(); }
  void remove_chain(ChainId id) { tenants_.erase(id); }

  void hear(const tap::Pull& pull, Nanos now);

  // Call it after each drain of the ring. For each chain that it sheds, `sink` gets a kOverloaded lapse.
  void look(bool has_caught_up, kernel::Sink& sink, Nanos now);

 private:
  Programs programs_;
  std::map<ChainId, std::string> tenants_;
  // A cut leaves over half of the time to the server's verifier, which must also read what the other taps go
  // on logging. A flood fills a ring in a fifth of a second.
  tap::Shedder shedder_{0.45, 3};
  // Since the shedder last looked. Whatever waits then has waited for the tap's nap, and that is no lag.
  bool has_caught_up_ = true;
};

}  // namespace cw::node
