#pragma once

#include <intel-ipsec-mb.h>

#include <memory>

#include "base/wire.h"

namespace cw::lab {

// The per-packet tag that ChainWitness is compared with, for one link: an 8-byte sequence number, which is
// also the nonce, and a 16-byte AES-128-GMAC of the packet. One object seals and another checks.
class Trailer {
 public:
  static constexpr size_t kSize = 24;

  explicit Trailer(uint64_t key_seed);

  // Fills the last kSize bytes.
  void seal(std::span<uint8_t> datagram);

  // False if the datagram was altered, or is not newer than the last good one.
  bool check(Bytes datagram);

 private:
  void mac(Bytes covered, uint64_t sequence, uint8_t* tag);

  alignas(64) gcm_key_data key_{};  // The library needs this, and its header does not ask for it.
  gcm_context_data context_{};
  std::unique_ptr<IMB_MGR, void (*)(IMB_MGR*)> manager_;
  uint64_t sequence_ = 0;
};

}  // namespace cw::lab
