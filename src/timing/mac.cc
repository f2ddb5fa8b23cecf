#include "timing/mac.h"

#include <sodium.h>

#include <string>

namespace cw::timing {
namespace {

template <size_t N>
Mac sip128(const Keys::SipKey& key, const std::array<uint64_t, N>& input) {
  Mac mac;
  crypto_shorthash_siphashx24(reinterpret_cast<uint8_t*>(mac.words.data()),
                              reinterpret_cast<const uint8_t*>(input.data()), sizeof input, key.data());
  return mac;
}

Keys::SipKey derive_sip_key(const pb::Chain& chain, std::string_view purpose) {
  std::string input;
  Writer out(input);
  out.text(purpose);
  out.fixed(chain.id(), 4);
  out.text(chain.key());
  Keys::SipKey key;
  crypto_generichash(key.data(), key.size(), reinterpret_cast<const uint8_t*>(input.data()), input.size(),
                     nullptr, 0);
  return key;
}

}  // namespace

Keys::Keys(const pb::Chain& chain)
    : block_(derive_sip_key(chain, "block mac")), round_(derive_sip_key(chain, "round mac")) {}

Mac block_mac(const Keys& keys, LogId log, uint64_t flow, uint64_t block, uint32_t packets,
              uint64_t digest_sum) {
  return sip128<5>(keys.block(), {log, flow, block, packets, digest_sum});
}

Mac RoundMac::finish(const Keys& keys) const { return sip128<3>(keys.round(), {sum_[0], sum_[1], blocks_}); }

uint32_t symbol(const Mac& mac, Digest digest, uint32_t occurrence) {
  const std::array<uint64_t, 2> input = {digest, occurrence};
  uint64_t hash = 0;
  crypto_shorthash(reinterpret_cast<uint8_t*>(&hash), reinterpret_cast<const uint8_t*>(input.data()),
                   sizeof input, reinterpret_cast<const uint8_t*>(mac.words.data()));
  return hash;
}

}  // namespace cw::timing
