#pragma once

#include <deque>
#include <map>

#include "chain.pb.h"
#include "decide/output.h"
#include "tap/records.h"

namespace cw::recover {

// The frames that the queues which the operator has declared say that they have dropped. A count excuses
// nothing. It only names the cause of one missing packet, on a link that leaves its tap at about its time.
// A queue may count a merged frame once, or each of its packets, so only that much is sure.
class QueueLosses {
 public:
  explicit QueueLosses(const pb::Chain& chain);

  // Each of a tap's sources is given the same lapse, and they share its count.
  void add(decide::Source source, const tap::Lapse& lapse, Nanos offset, Nanos error);

  // Whether a count is left for this entry. An earlier owner may have used those from before `start`.
  bool take(const decide::Seen& entry, Nanos start);

 private:
  struct Count {
    Nanos end = 0;  // On the tap's clock, which names it.
    Nanos from = 0;
    Nanos to = 0;
    uint64_t left = 0;
  };

  std::map<decide::Source, std::string> nodes_;  // Of the sources that have queues.
  std::map<std::string, std::deque<Count>> counts_;
};

}  // namespace cw::recover
