#include "timing/mac.h"

namespace cw::timing {
namespace {

Key derive(const pb::Chain& chain, std::string_view purpose) {
  Key key;
  chain.key().copy(reinterpret_cast<char*>(key.bytes.data()), key.bytes.size());
  return key.derive(fmt::format("{} of chain {}", purpose, chain.id()));
}

// The last word of the input, which keeps the uses of the round's key apart.
enum RoundUse : uint8_t { kRoundMac, kShare, kFoldedMac };

constexpr int kShareBits = 48;

Mac as_mac(packet::Prf::Block block) { return {{block.low, block.high}}; }

}  // namespace

Keys::Keys(const pb::Chain& chain) : block_(derive(chain, "block mac")), round_(derive(chain, "round mac")) {}

Mac block_mac(const Keys& keys, LogId log, uint64_t flow, uint64_t block, uint32_t packets,
              uint64_t digest_sum) {
  using Block = packet::Prf::Block;
  const packet::Prf& prf = keys.block();
  return as_mac(prf(prf(prf(Block{log, flow}) ^ Block{block, packets}) ^ Block{digest_sum, 0}));
}

Mac RoundMac::finish(const Keys& keys) const {
  using Block = packet::Prf::Block;
  const packet::Prf& prf = keys.round();
  return as_mac(prf(prf(Block{sum_[0], sum_[1]}) ^ Block{blocks_, kRoundMac}));
}

uint64_t share_of(const Keys& keys, const Mac& round) {
  using Block = packet::Prf::Block;
  const packet::Prf& prf = keys.round();
  return prf(prf(Block{round.words[0], round.words[1]}) ^ Block{0, kShare}).low >> (64 - kShareBits);
}

Mac folded_mac(const Keys& host, LogId log, uint64_t round, uint64_t shares) {
  using Block = packet::Prf::Block;
  const packet::Prf& prf = host.round();
  return as_mac(prf(prf(Block{log, round}) ^ Block{shares, kFoldedMac}));
}

}  // namespace cw::timing
