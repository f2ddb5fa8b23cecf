#include "lab/forward/trailer.h"

#include <array>

#include "packet/bytes.h"

namespace cw::lab {
namespace {

constexpr size_t kTagSize = 16;

}  // namespace

Trailer::Trailer(uint64_t key_seed) : manager_(alloc_mb_mgr(0), free_mb_mgr) {
  init_mb_mgr_auto(manager_.get(), nullptr);
  const std::array<uint64_t, 2> key{key_seed, ~key_seed};
  IMB_AES128_GCM_PRE(manager_.get(), key.data(), &key_);
}

// GMAC is GCM with nothing to encrypt, which takes one call where the library's GMAC takes three.
void Trailer::mac(Bytes covered, uint64_t sequence, uint8_t* tag) {
  const std::array<uint64_t, 2> nonce{sequence, 0};
  IMB_AES128_GCM_ENC(manager_.get(), &key_, &context_, nullptr, nullptr, 0,
                     reinterpret_cast<const uint8_t*>(nonce.data()), covered.data(), covered.size(), tag,
                     kTagSize);
}

void Trailer::seal(std::span<uint8_t> datagram) {
  packet::store(datagram.last(kSize).data(), ++sequence_);
  mac(datagram.first(datagram.size() - kSize), sequence_, datagram.last(kTagSize).data());
}

bool Trailer::check(Bytes datagram) {
  if (datagram.size() < kSize) return false;
  const auto sequence = packet::load<uint64_t>(datagram.last(kSize).data());
  std::array<uint8_t, kTagSize> tag;
  mac(datagram.first(datagram.size() - kSize), sequence, tag.data());
  using Whole = unsigned __int128;
  if (packet::load<Whole>(tag.data()) != packet::load<Whole>(datagram.last(kTagSize).data())) return false;
  if (sequence <= sequence_) return false;
  sequence_ = sequence;
  return true;
}

}  // namespace cw::lab
