#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/sighting.h"
#include "verify/limits.h"

namespace cw::verify {

// The streams of identical packets that one hop lets overtake other packets, as a link with two queues does.
//
// A stream's first copy shows that, since its arrival can be no earlier copy's. If the next ones were kept in
// step with the other packets, their own arrivals would be left over.
class QuickStreams {
 public:
  bool contains(Digest digest) const { return !last_sent_.empty() && last_sent_.contains(digest); }

  // A copy of that time has overtaken another packet.
  void note(Digest digest, Nanos sent) {
    if (last_sent_.size() < kMost || contains(digest)) last_sent_[digest] = sent;
  }

  void advance(Nanos now) {
    if (last_sent_.empty() || now < next_sweep_) return;
    next_sweep_ = now + kOvertakenLimit;
    erase_if(last_sent_, [&](const auto& each) { return each.second + kStallLimit < now; });
    if (last_sent_.empty()) last_sent_ = {};
  }

 private:
  static constexpr size_t kMost = 8192;

  boost::unordered_flat_map<Digest, Nanos> last_sent_;
  Nanos next_sweep_ = kLongAgo;
};

}  // namespace cw::verify
