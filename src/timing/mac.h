#pragma once

#include <array>
#include <cstdint>

#include "base/verdict.h"
#include "chain.pb.h"
#include "packet/prf.h"
#include "packet/sighting.h"

// The MACs that travel in timing. Each is an AES CBC-MAC of an input of fixed size. None is ever sent or
// logged.
namespace cw::timing {

// The default and the least for a chain. An altered block is clean with odds of at most 2^-bits.
inline constexpr uint32_t kLeastMacBits = 32;

// The evidence that confirms a round's MAC. It has 7/8 of those odds, and the rest is for digests or sums
// that agree by chance.
constexpr double round_bits(uint32_t mac_bits) { return mac_bits + 0.1927; }  // Over log2(8/7).

// Packets carry a MAC only if they reach the tagger this soon after the last packet that it covers. It is a
// little longer than a block, so that a slow chain's next round does not outlast it.
inline constexpr Nanos kCarryLimit = 1650 * kMillisecond;

// One chain's MAC keys, bound to its id and its key.
class Keys {
 public:
  explicit Keys(const pb::Chain& chain);

  const packet::Prf& block() const { return block_; }
  const packet::Prf& round() const { return round_; }

 private:
  packet::Prf block_;
  packet::Prf round_;
};

struct Mac {
  std::array<uint64_t, 2> words{};

  bool operator==(const Mac&) const = default;
};

// The MAC of one block. `digest_sum` is the whole sum, modulo 2^64.
Mac block_mac(const Keys& keys, LogId log, uint64_t flow, uint64_t block, uint32_t packets,
              uint64_t digest_sum);

// The MAC of a round, from the MACs of its blocks in any order. It is independent of each of them.
class RoundMac {
 public:
  void add(const Mac& block) {
    sum_[0] += block.words[0];
    sum_[1] += block.words[1];
    ++blocks_;
  }
  Mac finish(const Keys& keys) const;

 private:
  std::array<uint64_t, 2> sum_{};
  uint64_t blocks_ = 0;
};

// A quiet chain's round may be folded into a busier one's. Each gives a share, of 48 bits, which tells
// nothing of its MAC or key.
uint64_t share_of(const Keys& keys, const Mac& round);

// What a host's packets then carry. `shares` is the sum of its own and its guests'. Only one who has the
// host's key can tell it from random, even if they know every share.
Mac folded_mac(const Keys& host, LogId log, uint64_t round, uint64_t shares);

// A share is in at most this many folded MACs, so that the next can make up for one that fails.
inline constexpr int kMostFolds = 2;

// A verifier may also try two MACs for each of those, so each needs two more bits.
constexpr double folded_bits(uint32_t mac_bits) { return round_bits(mac_bits) + 2; }

}  // namespace cw::timing
