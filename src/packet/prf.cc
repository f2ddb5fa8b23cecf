#include "packet/prf.h"

#include <tmmintrin.h>

namespace cw::packet {

// The key schedule of FIPS 197. With all four columns equal, the cipher's last round is just the
// schedule's byte substitution and round constant.
Prf::Prf(const Key& key) {
  constexpr std::array<int, kRounds> kRoundConstants{1, 2, 4, 8, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36};
  const __m128i rotate_last_word = _mm_set1_epi32(0x0c0f0e0d);
  round_keys_[0] = _mm_loadu_si128(reinterpret_cast<const __m128i*>(key.bytes.data()));
  for (int round = 0; round < kRounds; ++round) {
    __m128i words = round_keys_[round];
    const __m128i mixed = _mm_aesenclast_si128(_mm_shuffle_epi8(words, rotate_last_word),
                                               _mm_set1_epi32(kRoundConstants[round]));
    words ^= _mm_slli_si128(words, 4);
    words ^= _mm_slli_si128(words, 8);
    round_keys_[round + 1] = words ^ mixed;
  }
}

}  // namespace cw::packet
