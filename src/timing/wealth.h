#pragma once

#include <cmath>
#include <cstdint>

namespace cw::timing {

// The money of a gambler who starts with 1. If every bet is fair, the odds that it ever reaches 2^bits are at
// most 2^-bits (Ville's inequality).
class Wealth {
 public:
  // `payoff` is what one unit becomes, and must average 1 if the MAC is not in the timing. `now` is in
  // microseconds, and only paces the reserve.
  void bet(double payoff, int64_t now) {
    if (now >= next_grant_ && grants_ < kGrants) {
      staked_ += kReserve / kGrants;
      ++grants_;
      next_grant_ = now + kGrantEvery;
    }
    staked_ *= kKept + (1 - kKept) * payoff;
    staked_ = staked_ < kDust ? 0 : staked_;
  }

  double bits() const { return std::log2(staked_); }
  bool reaches(double goal) const { return staked_ >= goal; }

 private:
  // Some is kept back and staked bit by bit, so that a calm spell after a jam can confirm a MAC alone.
  static constexpr double kReserve = 1.0 / 16;
  static constexpr int kGrants = 32;
  static constexpr int64_t kGrantEvery = 45'000;

  static constexpr double kKept = 0.01;  // Out of each bet, which bounds what one can cost.
  static constexpr double kDust = 1e-30;

  double staked_ = 1 - kReserve;
  int grants_ = 0;
  int64_t next_grant_ = INT64_MIN;
};

}  // namespace cw::timing
