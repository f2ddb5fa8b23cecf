#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/sighting.h"
#include "verify/limits.h"

namespace cw::verify {

// Some streams of identical packets. Each is kept until no hop can still hold its last noted copy.
class StreamSet {
 public:
  bool empty() const { return last_sent_.empty(); }
  bool contains(Digest digest) const { return !last_sent_.empty() && last_sent_.contains(digest); }

  void note(Digest digest, Nanos sent) {
    if (last_sent_.size() < kMost || contains(digest)) last_sent_[digest] = sent;
  }

  bool take(Digest digest) { return last_sent_.erase(digest) > 0; }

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
