#include "lab/path/function.h"

#include <algorithm>

namespace cw::lab {
namespace {

double service_time(const FunctionSettings& settings, double own_rate) {
  const double needed = settings.own_load * settings.load * kSecond / std::max(own_rate, 1.0);
  return std::min(static_cast<double>(settings.service), needed);
}

}  // namespace

Function::Function(const FunctionSettings& settings, double own_rate, uint64_t seed)
    : random_(seed), load_(settings.load), service_(service_time(settings, own_rate)) {
  other_gap_ = load_ > 0 ? 1 / (load_ / service_ - own_rate / kSecond) : 0;
  memory_ = 2 * service_ / std::pow(1 - std::sqrt(load_), 2);
}

// Plays the other tenants' arrivals since our last packet. After a long gap that would be slow, so it
// draws the waiting work from the queue's steady state.
void Function::catch_up(Nanos now) {
  auto gap = static_cast<double>(now - last_arrival_);
  last_arrival_ = now;
  if (gap > memory_ + work_ / (1 - load_)) {
    work_ = random_.chance(load_) ? random_.exponential(service_ / (1 - load_)) : 0;
    return;
  }
  while (gap > 0) {
    const double until_other = random_.exponential(other_gap_);
    work_ = std::max(0.0, work_ - std::min(gap, until_other));
    gap -= until_other;
    if (gap > 0) work_ += random_.exponential(service_);
  }
}

Nanos Function::serve(Nanos now) {
  if (service_ <= 0) return now;
  catch_up(std::max(now, last_arrival_));
  work_ += random_.exponential(service_);
  return last_arrival_ + static_cast<Nanos>(work_);
}

bool policy_blocks(const FunctionSettings& settings, size_t place, uint64_t packet) {
  return settings.drop_share > 0 && unit_interval(scramble(packet, place)) < settings.drop_share;
}

}  // namespace cw::lab
