#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "tap/port_addresses.h"

namespace cw::tap {

// Which of a chain's headers a tap has lately given in its logs. Past a bound it gives no more for a while,
// and a verifier then takes those packets for anyone's.
class HeaderBook {
 public:
  // Null unless the chain has a set of ports, and its verifier can read them.
  static std::unique_ptr<HeaderBook> of(const pb::Chain& settings);

  bool is_due(Envelope keyed, Nanos time) {
    if (time >= turns_at_) [[unlikely]] {
      given_.clear();
      turns_at_ = time + kRepeatHeadersEvery;
    } else if (keyed == last_) {
      return false;
    }
    last_ = keyed;
    return given_.size() < kMost && given_.insert(keyed).second;
  }

 private:
  static constexpr size_t kMost = 8192;

  Envelope last_ = 0;
  Nanos turns_at_ = kLongAgo;
  boost::unordered_flat_set<Envelope> given_;
};

}  // namespace cw::tap
