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

  bool has_queues() const { return !nodes_.empty(); }

  // Each of a tap's sources is given the same lapse, and they share its count.
  void add(decide::Source source, const tap::Lapse& lapse, Nanos offset, Nanos error);

  // Whether a count is left for this entry. An earlier owner may have used those from before `start`.
  bool take(const decide::Seen& entry, Nanos start);

  // As in Place::Point::congested.
  std::map<Nanos, uint64_t> used(decide::Source source, Nanos now) const;
  void resume(decide::Source source, const std::map<Nanos, uint64_t>& used, Nanos now);

 private:
  struct Count {
    Nanos end = 0;  // On the tap's clock, which names it.
    Nanos from = 0;
    Nanos to = 0;
    uint64_t packets = 0;
  };

  struct Used {
    uint64_t packets = 0;
    Nanos time = 0;  // About when the count ended.
  };

  std::map<decide::Source, std::string> nodes_;  // Of the sources that have queues.
  std::map<std::string, std::deque<Count>> counts_;
  std::map<std::string, std::map<Nanos, Used>> used_;  // By node, and the count's end.
};

}  // namespace cw::recover
