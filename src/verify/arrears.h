#pragma once

#include <boost/container/devector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "verify/evidence.h"

namespace cw::verify {

// The missing packets that one hop may still deliver. While it owes a packet, a later copy must not take that
// one's arrival for its own, or the late packet would be lost among its copies and read as dropped.
class Arrears {
 public:
  Arrears(const Evidence& evidence, uint8_t hop) : evidence_(evidence), hop_(hop) {}

  bool empty() const { return owed_.empty(); }
  bool has(Digest digest) const { return owed_.contains(digest); }

  // The hop has just listed a missing packet.
  void add() {
    const MissingList& list = evidence_.hops[hop_].missing;
    if (owed_.empty()) oldest_ = list.end() - 1;
    owed_[list[list.end() - 1].digest].push_back(list.end() - 1);
  }

  // Whether a trace, seen by then, can be the oldest owed packet with its digest.
  bool owes(const Trace& trace, Nanos seen) const {
    const auto found = owed_.find(trace.digest);
    if (found == owed_.end()) return false;
    const Missing& missing = evidence_.hops[hop_].missing[found->second.front()];
    return missing.sent <= seen && same_packet(missing, trace, !Layout::is_function(hop_));
  }

  void settle_oldest(Digest digest) {
    const auto found = owed_.find(digest);
    found->second.pop_front();
    if (found->second.empty()) owed_.erase(found);
  }

  // If the trace is the oldest owed packet with its envelope changed, that one is owed no longer.
  void settle_changed(const Trace& trace, Nanos seen) {
    const auto found = owed_.find(trace.digest);
    if (found != owed_.end() && evidence_.hops[hop_].missing[found->second.front()].sent <= seen)
      settle_oldest(trace.digest);
  }

  // Gives up those that would be past their limit.
  void expire(Nanos time) {
    const MissingList& list = evidence_.hops[hop_].missing;
    if (oldest_ < list.begin()) forget_before(list.begin());
    for (; !owed_.empty() && oldest_ < list.end() && evidence_.limit(hop_, list[oldest_], false) < time;
         ++oldest_) {
      const auto found = owed_.find(list[oldest_].digest);
      if (found != owed_.end() && found->second.front() == oldest_) settle_oldest(found->first);
    }
    if (owed_.empty() && owed_.bucket_count() > kKeptRoom) owed_ = {};
  }

 private:
  static constexpr size_t kKeptRoom = 64;

  void forget_before(uint64_t number) {
    for (auto& [digest, numbers] : owed_)
      numbers.erase(numbers.begin(), std::ranges::lower_bound(numbers, number));
    erase_if(owed_, [](const auto& each) { return each.second.empty(); });
    oldest_ = number;
  }

  const Evidence& evidence_;
  uint8_t hop_;
  boost::unordered_flat_map<Digest, boost::container::devector<uint64_t>> owed_;  // Their numbers, rising.
  uint64_t oldest_ = 0;                                                           // None before it is owed.
};

}  // namespace cw::verify
