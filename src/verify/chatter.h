#pragma once

#include <map>

#include "verify/fifo.h"
#include "verify/limits.h"
#include "verify/ruling.h"

namespace cw::verify {

// A function's own ARP and neighbour discovery is no finding while it stays inside the chain. This remembers
// each such packet that went missing further down, since it may only be late.
class Chatter {
 public:
  bool empty() const { return kept_.empty(); }

  // `ruling` is what it comes to if it leaves the exit. Returns false if there is no room.
  bool keep(Digest name, Nanos seen, Ruling ruling) {
    if (order_.size() == kMost) return false;
    order_.push({name, seen});
    kept_.emplace(std::pair(name, seen), std::move(ruling));
    return true;
  }

  // A packet that had been missing has left the exit. Returns its ruling if it is one of these.
  std::optional<Ruling> take(Digest name, Nanos seen) {
    const auto found = kept_.lower_bound({name, kLongAgo});
    if (found == kept_.end() || found->first > std::pair(name, seen)) return std::nullopt;
    return std::move(kept_.extract(found).mapped());
  }

  // Any that comes after this time is an injection where it turns up.
  void forget_before(Nanos time) {
    for (; !order_.empty() && order_.front().second < time; order_.pop()) kept_.erase(order_.front());
  }

 private:
  static constexpr size_t kMost = 65'536;

  std::multimap<std::pair<Digest, Nanos>, Ruling> kept_;
  Fifo<std::pair<Digest, Nanos>> order_;
};

}  // namespace cw::verify
