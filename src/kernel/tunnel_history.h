#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>

#include "base/time.h"
#include "kernel/programs/layout.h"

namespace cw::kernel {

// What a program's map has said of tunnel points, by time. With it the reader shares out a train among chains
// as the program would have when the train passed, however long that has been in the ring.
class TunnelHistory {
 public:
  // The key has this value, or none, from `now` on. That never falls.
  void set(const PointKey& key, std::optional<PointValue> value, Nanos now);

  const PointValue* find(const PointKey& key, Nanos time) const;

  // No earlier time will be asked about.
  void forget_before(Nanos time);

 private:
  using Number = std::pair<uint64_t, uint32_t>;

  struct Span {
    Nanos from = 0;
    std::optional<PointValue> value;
  };

  static Number number_of(const PointKey& key);

  boost::unordered_flat_map<Number, boost::container::small_vector<Span, 1>> spans_;  // Oldest first.
  std::deque<std::pair<Nanos, Number>> ends_;  // Of all spans but each key's last.
};

}  // namespace cw::kernel
