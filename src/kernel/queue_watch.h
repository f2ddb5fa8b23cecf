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

 private:
  struct Declared {
    tap::Side side = tap::Side::kIn;
    std::vector<std::string> interfaces;
  };

  std::map<ChainId, Declared> chains_;
  std::map<int, uint32_t> drops_;  // By the interface's index, at the last look.
  Nanos looked_at_ = kLongAgo;
};

}  // namespace cw::kernel
