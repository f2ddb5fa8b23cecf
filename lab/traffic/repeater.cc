#include "lab/traffic/repeater.h"

#include <cmath>

namespace cw::lab {
namespace {

constexpr double kStreamShare = 0.02;
constexpr double kKeepaliveShare = 0.2;

}  // namespace

std::vector<Nanos> Repeater::copies_of(const Offer& offer) {
  std::vector<Nanos> delays;
  if (share_ == 0 || !random_.chance(share_)) return delays;
  const auto repeat = [&](uint64_t least, uint64_t most, double least_gap, double most_gap) {
    const auto gap = static_cast<Nanos>(least_gap * std::pow(most_gap / least_gap, random_.between(0, 1)));
    for (uint64_t left = least + random_.below(most - least + 1); left > 0; --left)
      delays.push_back(gap * std::ssize(delays) + gap);
  };
  if (random_.chance(kStreamShare)) {
    repeat(100, 400, kMillisecond, 10 * kMillisecond);
  } else if (offer.application == Application::kRtp || random_.chance(kKeepaliveShare)) {
    repeat(2, 6, kSecond, kSecond);
  } else if (offer.application == Application::kDns) {
    repeat(1, 2, 100 * kMillisecond, 2 * kSecond);
  } else {
    repeat(2, 8, 20 * kMicrosecond, 5 * kMillisecond);
  }
  return delays;
}

}  // namespace cw::lab
