#include "os/pacer.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

namespace cw::io {
namespace {

constexpr double kBusyPressure = 0.6;
constexpr double kNewestWeight = 1.0 / 8;

constexpr double kNewestWorkWeight = 1.0 / 256;
constexpr double kTickOverWork = 8;
constexpr double kStrainedTickOverWork = 5;

}  // namespace

Nanos Pacer::tick() const {
  return std::max(std::min(std::max<Nanos>(kTickOverWork * work_, ticks_.shortest), ticks_.longest),
                  std::min<Nanos>(kStrainedTickOverWork * work_, ticks_.longest_under_strain));
}

bool Pacer::ticking() const { return pressure_ > kBusyPressure; }

void Pacer::limit_ticks(Nanos longest, Nanos longest_under_strain) {
  ticks_.longest = std::min(ticks_.longest, longest);
  ticks_.longest_under_strain = std::min(ticks_.longest_under_strain, longest_under_strain);
}

void Pacer::wait(size_t packets, Nanos deadline, std::span<const int> sockets, int interrupt) {
  const Nanos longest = std::max(ticks_.longest, ticks_.longest_under_strain);
  work_ += kNewestWorkWeight * (std::min(monotonic_now() - last_wake_, longest) - work_);
  const bool had_work = std::exchange(last_deadline_, deadline) <= last_wake_ || packets > 0;
  pressure_ += kNewestWeight * ((had_work && last_wait_was_short_ ? 1 : 0) - pressure_);
  const bool busy = ticking();
  boost::container::static_vector<int, 32> watched{interrupt};
  if (!busy) watched.insert(watched.end(), sockets.begin(), sockets.end());

  const Nanos next_tick = last_wake_ + tick();
  wait_readable({watched.data(), watched.size()}, busy ? next_tick : deadline);

  last_wake_ = monotonic_now();
  last_wait_was_short_ = busy || last_wake_ <= next_tick;
}

}  // namespace cw::io
