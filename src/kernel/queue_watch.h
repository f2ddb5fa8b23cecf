#pragma once

#include <map>

#include "base/result.h"
#include "tap/records.h"

namespace cw::kernel {

// Reads how many frames the queueing disciplines of the interfaces that chains declare have dropped.
class QueueWatch {
 public:
  static constexpr Nanos kLookEvery = 100 * kMillisecond;

  // With no interfaces, it forgets the chain. They need not exist yet.
  void set_chain(ChainId chain, tap::Side side, std::vector<std::string> interfaces);

  // A lapse for each chain whose queues have dropped frames since the last look, unless that was just now.
  std::vector<tap::Lapse> look();
  bool is_due() const;

  // No log may be complete past this, or a verifier would tell drops before it has heard of their cause.
  Nanos owed_from() const { return chains_.empty() ? kForever : finished_ + kLookEvery; }

 private:
  struct Declared {
    tap::Side side = tap::Side::kIn;
    std::vector<std::string> interfaces;
  };

  std::map<ChainId, Declared> chains_;
  std::map<int, uint32_t> drops_;  // By the interface's index, at the last look.
  Nanos looked_at_ = kLongAgo;
  Nanos finished_ = kLongAgo;  // When the last look began that no longer waits for Linux.
};

}  // namespace cw::kernel
