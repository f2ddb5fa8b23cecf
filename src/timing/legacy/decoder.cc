#include "timing/legacy/decoder.h"

#include <sodium.h>

#include <algorithm>
#include <cmath>

namespace cw::timing::legacy {
namespace {

// Shares of the wealth that move before each bet. Moving wealth keeps the bets fair.
constexpr float kFirstStake = 0.95F;  // From the bank, when a period begins.
constexpr float kToBank = 0.002F;     // Bounds what a stall or a jam can cost.
constexpr float kFromBank = 0.05F;    // Spread over all offsets: finds the delay again after it jumps.
constexpr float kDrift = 0.01F;       // To each neighbouring offset: follows the clocks and the load.

// A plan with this many times the carriers that its noise needs is for a rough path. There the delay wanders
// between carriers, and a reserve is staked bit by bit, so that any calm spell can match on its own.
constexpr float kRoughSurplus = 8;
constexpr float kRoughDrift = 0.25F;
constexpr double kReserve = 0.5;
constexpr float kRoughMemory = 0.97F;  // Of the densities' fit, from one carrier to the next.

constexpr float kTrustInDelay = 0.85F;
constexpr float kDelayDoubt = 0.5F;  // Of the noise.
constexpr float kLeastDelayDoubt = 80 * kMicrosecond;

constexpr float kWideSpread = 2;
constexpr std::array<float, 3> kPriorFit = {28, 3, 1};

// The verifier cannot tell which candidates the tagger counted, and an overloaded one passes many over.
constexpr float kSpareShare = 3;
constexpr float kSpareCarriers = 16;

// The phase that a carrier should have, in 2^-32ths of the period: a SipHash-2-4 keyed by the MAC.
uint32_t symbol(const Mac& mac, Digest digest, uint32_t occurrence) {
  const std::array<uint64_t, 2> input = {digest, occurrence};
  uint64_t hash = 0;
  crypto_shorthash(reinterpret_cast<uint8_t*>(&hash), reinterpret_cast<const uint8_t*>(input.data()),
                   sizeof input, reinterpret_cast<const uint8_t*>(mac.words.data()));
  return hash;
}

// Four partial sums, which the compiler turns into vector instructions.
template <typename Term>
float sum_over_offsets(Term term) {
  std::array<float, 4> sums{};
  for (size_t i = 0; i < kOffsets; i += sums.size()) {
    for (size_t j = 0; j < sums.size(); ++j) sums[j] += term(i + j);
  }
  return (sums[0] + sums[1]) + (sums[2] + sums[3]);
}

}  // namespace

Decoder::Decoder(const Mac& mac, const Plan& plan, double bits)
    : mac_(mac),
      candidates_(plan),
      shape_(plan.period_us, plan.noise_us),
      goal_(std::exp2(bits)),
      fit_(kPriorFit),
      spent_(plan.period_us == 0) {
  use_period(plan.period_us);
  rough_ = plan.mark_bits == 0 && plan.carriers * narrow_->mean_bits() > kRoughSurplus * bits;
  reserve_ = rough_ ? kReserve : 0;
  wealth_ -= reserve_;
}

void Decoder::use_period(uint32_t period_us) {
  const Plan& plan = candidates_.plan();
  shape_ = plan.pulled ? Shape::pulled(period_us, plan.noise_us) : Shape(period_us, plan.noise_us);
  narrow_ = &Density::nearest(shape_.spread());
  wide_ = &Density::nearest(shape_.spread() * kWideSpread);
  stakes_.fill(kFirstStake / kOffsets);
  bank_ = 1 - kFirstStake;
  fit_ = kPriorFit;
  if (expected_delay_ != kForever) expect_delay(expected_delay_);
}

void Decoder::expect_delay(Nanos delay) {
  expected_delay_ = delay;
  const float doubt = std::hypot(kDelayDoubt * candidates_.plan().noise_us * kMicrosecond, kLeastDelayDoubt);
  const float* odds =
      Density::nearest(doubt / shape_.period()).at(shape_.residue(delay - shape_.shortfall(), 0));
  const float total = sum_over_offsets([&](size_t i) { return odds[i]; });
  for (size_t i = 0; i < kOffsets; ++i) {
    stakes_[i] = (1 - bank_) * std::lerp(1.0F / kOffsets, odds[i] / total, kTrustInDelay);
  }
}

bool Decoder::offer_candidate(Digest digest, Tag tag, std::optional<Nanos> exit_time, int32_t gap_us) {
  if (matched_ || spent_) return false;
  if (candidates_.slow() && !slow_) {
    slow_ = true;
    if (candidates_.period_us() != candidates_.plan().period_us) use_period(candidates_.period_us());
  }
  const std::optional<uint32_t> occurrence = candidates_.count(digest);
  if (!occurrence || !exit_time) return false;

  const uint32_t drawn = symbol(mac_, digest, *occurrence);
  const bool carrier =
      candidates_.marked() ? bet_on_mark(drawn, gap_us * kMicrosecond) : bet_on_phase(drawn, tag, *exit_time);
  matched_ = wealth_ >= goal_;
  spent_ = !matched_ && used_ >= kSpareShare * candidates_.plan().carriers + kSpareCarriers;
  scored_ += carrier;
  return carrier || matched_;
}

bool Decoder::bet_on_mark(uint32_t symbol, Nanos gap) {
  const int bits = candidates_.plan().mark_bits;
  const bool mark = is_mark(symbol, bits);
  wealth_ *= marks_.settle(gap, shape_.period(), bits, mark);
  last_residue_ = std::clamp<Nanos>(gap, 0, 2 * shape_.period()) / kMicrosecond;
  return mark;
}

bool Decoder::bet_on_phase(uint32_t symbol, Tag tag, Nanos exit_time) {
  const float independence = candidates_.independence(tag, exit_time);
  if (independence == 0) return false;
  if (reserve_ > 0) start_afresh();
  restake();
  last_residue_ = shape_.residue(exit_time, symbol);
  settle(last_residue_, independence);
  used_ += independence;
  return true;
}

void Decoder::start_afresh() {
  const double stake = reserve_ / candidates_.plan().carriers;
  reserve_ -= stake;
  wealth_ += stake;
  const auto share = static_cast<float>(stake / wealth_);
  for (float& old : stakes_) old = old * (1 - share) + share / kOffsets;
  bank_ *= 1 - share;
  for (size_t i = 0; i < kComponents; ++i)
    fit_[i] = kRoughMemory * fit_[i] + (1 - kRoughMemory) * kPriorFit[i] / 4;
}

void Decoder::restake() {
  std::array<float, kOffsets + 2> ring;  // Each end repeats the other.
  std::copy(stakes_.begin(), stakes_.end(), ring.begin() + 1);
  ring.front() = stakes_.back();
  ring.back() = stakes_.front();
  const float drift = rough_ ? kRoughDrift : kDrift;
  const float grant = bank_ * kFromBank / kOffsets;
  for (size_t i = 0; i < kOffsets; ++i) {
    stakes_[i] = (1 - kToBank - 2 * drift) * ring[i + 1] + drift * (ring[i] + ring[i + 2]) + grant;
  }
  bank_ = bank_ * (1 - kFromBank) + (1 - bank_) * kToBank;
}

// The density's mix comes from earlier carriers and from timing alone, never from this residue.
void Decoder::settle(uint32_t residue, float independence) {
  const float fitted = fit_[kNarrow] + fit_[kWide] + fit_[kFlat];
  const float narrow_share = independence * fit_[kNarrow] / fitted;
  const float wide_share = independence * fit_[kWide] / fitted;
  const float flat_share = 1 - narrow_share - wide_share;

  std::array<float, kOffsets> narrow;
  std::array<float, kOffsets> wide;
  std::copy_n(narrow_->at(residue), kOffsets, narrow.begin());
  std::copy_n(wide_->at(residue), kOffsets, wide.begin());
  const float from_narrow = narrow_share * sum_over_offsets([&](size_t i) { return stakes_[i] * narrow[i]; });
  const float from_wide = wide_share * sum_over_offsets([&](size_t i) { return stakes_[i] * wide[i]; });
  const float from_flat = flat_share * sum_over_offsets([&](size_t i) { return stakes_[i]; });
  const float growth = from_narrow + from_wide + from_flat + bank_;

  const float scale = 1 / growth;
  for (size_t i = 0; i < kOffsets; ++i) {
    stakes_[i] *= (narrow_share * narrow[i] + wide_share * wide[i] + flat_share) * scale;
  }
  bank_ *= scale;
  wealth_ *= growth;

  fit_[kNarrow] += from_narrow * scale;
  fit_[kWide] += from_wide * scale;
  if (independence == 1) fit_[kFlat] += from_flat * scale;
}

double Decoder::bits() const { return std::log2(wealth_); }

Nanos Decoder::last_error() const {
  if (candidates_.marked()) return last_residue_ * kMicrosecond - shape_.period();
  const uint64_t likeliest = std::max_element(stakes_.begin(), stakes_.end()) - stakes_.begin();
  const auto error = static_cast<int32_t>(last_residue_ - (likeliest << 32) / kOffsets);
  return (error * shape_.period()) >> 32;
}

}  // namespace cw::timing::legacy
