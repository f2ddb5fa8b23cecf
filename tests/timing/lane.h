#pragma once

#include <functional>
#include <random>
#include <vector>

#include "timing/decoder.h"
#include "timing/planner.h"

// One lane's packets, modulated for the tests of the timing code.
namespace cw::timing {

inline constexpr int kBits = 33;
inline constexpr uint32_t kNoiseUs = 220;
inline constexpr Nanos kMaxDelay = 3 * kMillisecond;
inline constexpr Nanos kGap = 5 * kMillisecond;

using Dice = std::mt19937_64;

struct Sent {
  Digest digest = 0;
  Tag tag = 0;
  Nanos time = 0;
};

inline pb::Chain test_chain(ChainId id = 1, char key = 'k') {
  pb::Chain chain;
  chain.set_id(id);
  chain.set_key(std::string(Key::kSize, key));
  return chain;
}

inline const Keys& test_keys() {
  static const Keys keys(test_chain());
  return keys;
}

inline Mac random_mac(Dice& dice) { return {{dice(), dice()}}; }

inline Plan plan_of(uint32_t carriers, uint32_t noise_us = kNoiseUs) {
  return {.period_us = Shape::period_for(kMaxDelay / kMicrosecond, noise_us),
          .noise_us = noise_us,
          .carriers = carriers};
}

// Evenly spaced packets of one connection, each with its own digest.
inline std::vector<Sent> arrivals(size_t count, Dice& dice, Nanos gap = kGap) {
  std::vector<Sent> packets(count);
  Nanos time = dice() % kSecond;
  for (Sent& packet : packets) packet = {dice() & kDigestMask, 7, time += gap};
  return packets;
}

inline std::vector<Sent> modulate(const Mac& mac, const Plan& plan, std::vector<Sent> packets) {
  Modulator modulator(mac, plan, {plan.carriers, plan.carriers, kMaxDelay, kForever});
  Nanos ahead = kLongAgo;
  for (Sent& packet : packets) {
    const Nanos leaves =
        modulator.schedule({packet.digest, packet.time, ahead > packet.time ? ahead : kLongAgo}).leaves;
    ahead = packet.time = std::max(packet.time, leaves);
  }
  return packets;
}

inline Nanos normal(Dice& dice, double deviation_us) {
  return static_cast<Nanos>(std::normal_distribution<double>(0, deviation_us)(dice) * kMicrosecond);
}

}  // namespace cw::timing
