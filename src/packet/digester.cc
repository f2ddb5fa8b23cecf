#include "packet/digester.h"

#include <smmintrin.h>

#include <algorithm>

#include "packet/checksum.h"
#include "packet/layers.h"

// The body is cut into chunks of 256 bytes. Each is compressed to one block by CLNH, an almost
// XOR-universal hash of one carry-less multiplication for 16 bytes, and those blocks go through
// CBC-MAC. The length enters the first block, so no input is another's prefix. See journal/digest.md.
namespace cw::packet {
namespace {

constexpr size_t kBlock = 16;

__m128i load_block(const uint8_t* at) { return _mm_loadu_si128(reinterpret_cast<const __m128i*>(at)); }

// The last `count` bytes of `body`, at most one block, followed by zeros.
__m128i load_tail(Bytes body, size_t count) {
  if (body.size() < kBlock) [[unlikely]] {
    std::array<uint8_t, kBlock> padded{};
    std::ranges::copy(body, padded.begin());
    return load_block(padded.data());
  }
  // An index past 15 gets its top bit set, which makes the shuffle write a zero.
  const __m128i places = _mm_setr_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
  const __m128i indexes = _mm_add_epi8(places, _mm_set1_epi8(0x70 + kBlock - count));
  return _mm_shuffle_epi8(load_block(&body[body.size() - kBlock]), indexes);
}

// The bits of the first block that honest hops change.
__m128i mutable_header_bits(uint8_t family) {
  if (family == 4) return _mm_setr_epi8(0, -1, 0, 0, 0, 0, 0, 0, -1, 0, -1, -1, 0, 0, 0, 0);
  if (family == 6) return _mm_setr_epi8(0x0f, -16, 0, 0, 0, 0, 0, -1, 0, 0, 0, 0, 0, 0, 0, 0);
  return _mm_setzero_si128();
}

// All ones in the 16-bit word at an even offset.
__m128i word_at(size_t offset) {
  return _mm_cmpeq_epi16(_mm_setr_epi16(0, 2, 4, 6, 8, 10, 12, 14), _mm_set1_epi16(offset));
}

// Adds up 32-bit words in 64-bit lanes, so that no carry is lost.
class WordSum {
 public:
  void add(__m128i block) {
    pairs_ = _mm_add_epi64(pairs_, block);
    highs_ = _mm_add_epi64(highs_, _mm_srli_epi64(block, 32));
  }
  uint64_t total() const {
    const __m128i lanes = _mm_add_epi64(_mm_sub_epi64(pairs_, _mm_slli_epi64(highs_, 32)), highs_);
    return lanes[0] + lanes[1];
  }

 private:
  __m128i pairs_ = _mm_setzero_si128();
  __m128i highs_ = _mm_setzero_si128();
};

Health health_of(const Parsed& packet, uint64_t body_sum) {
  if (packet.connection.family == 0) return Health::kHealthy;
  const bool ipv4 = packet.connection.family == 4;
  const uint64_t header_sum = sum_words(packet.body.first(packet.transport));
  if (ipv4 && fold(header_sum) != kRightSum) return Health::kSpoilt;

  const bool lacks = lacks_checksum(packet);
  if (lacks && !ipv4) return Health::kSpoilt;  // Only IPv4 lets UDP go without one.
  const bool has = packet.checksum != 0 && !lacks;
  if (has && !packet.cut && fold(body_sum - header_sum + sum_pseudo_header(packet)) != kRightSum)
    return Health::kSpoilt;
  return std::max(health_of_ttl(packet.ttl), has && packet.cut ? Health::kWeak : Health::kHealthy);
}

}  // namespace

Digester::Digester(const Key& chain_key) : prf_(chain_key.derive("digest cipher")) {
  chain_key.expand("digest start", {reinterpret_cast<uint8_t*>(&initial_state_), sizeof initial_state_});
  chain_key.expand("digest blocks", {reinterpret_cast<uint8_t*>(block_keys_), sizeof block_keys_});
}

Digester::Hashed Digester::hash(const Parsed& packet) const {
  const Bytes body = packet.body;
  const size_t last = body.empty() ? 0 : (body.size() - 1) / kBlock;
  const __m128i tail = load_tail(body, body.size() - last * kBlock);
  const auto term = [&](size_t index, __m128i block) {
    const __m128i keyed = block ^ block_keys_[index % kChunkBlocks];
    return _mm_clmulepi64_si128(keyed, keyed, 0x01);
  };
  // Swaps a block's term for the one without these bits, which keeps masks out of the loop below.
  const auto leave_out = [&](size_t index, __m128i bits) {
    const __m128i block = index == last ? tail : load_block(&body[index * kBlock]);
    return term(index, block) ^ term(index, _mm_andnot_si128(bits, block));
  };

  __m128i state = initial_state_ ^ _mm_set_epi64x(packet.ether_type, body.size());
  __m128i chunk = leave_out(0, mutable_header_bits(packet.connection.family));
  WordSum sum;
  for (size_t first = 0;; first += kChunkBlocks) {
    const uint8_t* blocks = body.data() + first * kBlock;
    const size_t whole = std::min(kChunkBlocks, last - first);
#pragma GCC unroll 2
    for (size_t index = 0; index < whole; ++index) {
      const __m128i block = load_block(blocks + index * kBlock);
      sum.add(block);
      chunk ^= term(index, block);
    }
    if (packet.checksum != 0 && packet.checksum / kBlock - first < kChunkBlocks) {
      chunk ^= leave_out(packet.checksum / kBlock, word_at(packet.checksum % kBlock));
    }
    if (whole < kChunkBlocks) break;
    state = prf_(state ^ chunk);
    chunk = _mm_setzero_si128();
  }
  sum.add(tail);
  return {prf_(state ^ chunk ^ term(last, tail))[0] & kDigestMask, sum.total()};
}

// CBC-MAC again. The family, in the first block, fixes the number of blocks.
Tag Digester::tag(const Connection& connection) const {
  const uint8_t* src = connection.src.data();
  const uint8_t* dest = connection.dest.data();
  const uint64_t addresses = load<uint32_t>(src) | uint64_t{load<uint32_t>(dest)} << 32;
  const uint64_t rest = connection.src_port | uint64_t{connection.family} << 16 |
                        uint64_t{connection.dest_port} << 32 | uint64_t{connection.proto} << 56;
  __m128i state = prf_(_mm_set_epi64x(rest, addresses));
  if (connection.family == 6) state = prf_(prf_(state ^ load_block(src)) ^ load_block(dest));
  return _mm_cvtsi128_si32(state);
}

void Digester::describe(const Parsed& packet, Digested& result) const {
  const Hashed hashed = hash(packet);
  result.digest = hashed.digest;
  result.tag = tag(packet.connection);
  result.health = health_of(packet, hashed.word_sum);
  result.connection = packet.connection;
  result.chatter = chatter_of(packet);
}

[[gnu::noinline]] void Digester::name_innermost(const Parsed& packet, Digested& result) const {
  const Layers layers = layers_of(packet);
  if (layers.size() == 1 || layers.back().connection.family == 0) return;
  result.connection = layers.back().connection;
  result.tag = tag(result.connection);
}

[[gnu::flatten]] Parsed Digester::digest(Bytes frame, Digested& result, Link link) const {
  const Parsed packet = parse(frame, link);
  describe(packet, result);
  if (may_wrap(packet)) [[unlikely]]
    name_innermost(packet, result);
  return packet;
}

[[gnu::flatten]] Digested Digester::digest(const Parsed& packet) const {
  Digested result;
  describe(packet, result);
  return result;
}

}  // namespace cw::packet
