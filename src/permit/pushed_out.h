#pragma once

#include "permit/change.h"
#include "permit/keyed_hash.h"
#include "permit/marks.h"

namespace cw::packet {

// The translations of one protocol that newer connections have pushed out of their table. A hash of each
// still shows whether a function goes on in the same way.
class PushedOut {
 public:
  static constexpr size_t kMostMarks = 1 << 22;

  PushedOut(Nanos memory, const KeyedHash& hash) : memory_(memory), hash_(hash), marks_(memory) {}

  // `entered` has its VLANs, and `left` has none.
  void add(const Connection& entered, const Connection& left, uint32_t seq_offset, Nanos used) {
    if (marks_.size() >= kMostMarks) {
      unmarked_until_ = std::max(unmarked_until_, used + memory_);
      return;
    }
    const uint64_t key = hash_(entered);
    marks_.add(key, used);
    marks_.add(combined(key, hash_(left), seq_offset), used);
  }

  // Whether the connection may have been translated in another way than this.
  bool may_differ(const Header& entered, const Header& left, Nanos time) const {
    if (marks_.size() == 0) return time < unmarked_until_;
    const uint64_t key = hash_(with_vlans(entered.ends, entered.vlans));
    return (time < unmarked_until_ || marks_.has(key)) &&
           !marks_.has(combined(key, hash_(left.ends), left.seq - entered.seq));
  }

  void expire(Nanos now) { marks_.expire(now); }

  void keep(auto& snapshot) { snapshot(marks_, unmarked_until_); }

 private:
  Nanos memory_;
  const KeyedHash& hash_;
  Marks marks_;
  Nanos unmarked_until_ = kLongAgo;
};

}  // namespace cw::packet
