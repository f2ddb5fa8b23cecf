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

// The MAC of one block, as its own lane carries it. `digest_sum` is the whole sum, modulo 2^64.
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

// The phase that a carrier should have, in 2^-32ths of the period: a SipHash-2-4 keyed by the MAC.
uint32_t symbol(const Mac& mac, Digest digest, uint32_t occurrence);

}  // namespace cw::timing
