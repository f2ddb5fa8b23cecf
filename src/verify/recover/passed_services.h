#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "tap/access.h"
#include "verify/recover/point_log.h"

namespace cw::recover {

// The services (tap/access.h) that have lately arrived at one source. A security group refuses a service
// whole, or to some clients, and so does a guest that has stopped or has yet to start. This says when a link
// has done something else.
//
// It knows only the runs that are fetched for it, so it errs only by finding that a drop fits a refusal.
class PassedServices {
 public:
  static constexpr Nanos kMemory = 3 * kSecond;

  // Whether there is time to fetch one more run. A busy chain's are sampled.
  bool admits(Nanos time, size_t packets);

  void add_pass(const tap::Access& access, Nanos time);
  void add_drop(const tap::Access& access, Bounds time);

  // Whether it had passed that service just before the drop, for that client or for addresses on both sides.
  bool had_served(const tap::Access& access, Bounds drop) const;

  // Whether it had, and either passed it again just after, or had then only resumed.
  bool passes_in_part(const tap::Access& access, Bounds drop) const;

  void advance(Nanos now);
  size_t bytes() const { return 2 * services_.size() * sizeof(Service); }

 private:
  static constexpr size_t kPacketsASecond = 8192;
  static constexpr Nanos kGrain = 50 * kMillisecond;
  static constexpr Nanos kTransit =
      20 * kMillisecond;                       // What arrives so much after a drop was sent after it.
  static constexpr Nanos kKept = 3 * kMemory;  // A drop has had its verdict long before.

  using Times = boost::container::small_vector<Nanos, 1>;  // Sorted, and thinned to kGrain.

  struct Service {
    bool has_served(const tap::Access::Address& client) const {
      return lowest <= client && client <= highest;
    }

    bool has_passed(Nanos from, Nanos to) const;

    tap::Access::Address lowest;
    tap::Access::Address highest;
    Times passes;
    Times drops;
  };

  static void add(Times& times, Nanos time);

  boost::unordered_flat_map<uint64_t, Service> services_;
  Nanos swept_at_ = kLongAgo;
  std::map<int64_t, size_t> admitted_;  // By the second.
};

}  // namespace cw::recover
