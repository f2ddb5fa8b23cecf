// The tag on each packet that speed.sh compares ChainWitness with. A packet gets a trailer as it enters a
// link, and is checked and stripped at the other end.
//
// A tc program cannot use AES, so the tag is NH, as in UMAC, and SipHash of that and a nonce. Nothing checks
// for replays, which favours the trailer.
#define CW_NO_LICENSE
#include "kernel/programs/helpers.h"
#include "timing/gate.h"

using namespace cw::kernel;

namespace {

struct Trailer {
  __u64 nonce;
  __u64 tag;
};

constexpr __u32 kMostWords = 192;  // For an MTU of 1,500.

constexpr struct Keys {
  constexpr Keys() {
    for (__u64 index = 0; index < kMostWords; ++index) words[index] = cw::timing::sip_hash(1, 2, index);
  }
  __u64 words[kMostWords] = {};
} kKeys;

// Of a frame that ends in a trailer, and has been pulled. The last word reaches into the nonce.
CW_INLINE __u64 tag_of(__sk_buff* frame, __u64 nonce) {
  // NOLINTBEGIN(performance-no-int-to-ptr): the kernel makes pointers of these.
  const auto* bytes = reinterpret_cast<const __u8*>(static_cast<long>(frame->data));
  const auto* end = reinterpret_cast<const __u8*>(static_cast<long>(frame->data_end));
  // NOLINTEND(performance-no-int-to-ptr)
  __u64 sum = frame->len;
  for (const __u64 key : kKeys.words) {
    if (bytes + sizeof(Trailer) > end) break;
    const auto low = value_at<__u32>(bytes) + static_cast<__u32>(key);
    const auto high = value_at<__u32>(bytes + 4) + static_cast<__u32>(key >> 32);
    sum += __u64{low} * high;
    bytes += sizeof key;
  }
  [[clang::always_inline]] return cw::timing::sip_hash(3, nonce, sum);
}

CW_INLINE bool is_ipv4(__sk_buff* frame) { return frame->protocol == __builtin_bswap16(0x0800); }

}  // namespace

extern "C" CW_SECTION("seal") int add_trailer(__sk_buff* frame) {
  if (!is_ipv4(frame)) return TC_ACT_OK;
  const __u32 size = frame->len;
  const auto nonce = call<__u64>(BPF_FUNC_get_prandom_u32);
  if (frame->gso_size != 0 || call(BPF_FUNC_skb_change_tail, frame, size + sizeof(Trailer), 0) != 0 ||
      !store(frame, size, nonce))
    return TC_ACT_SHOT;
  return store(frame, size + sizeof nonce, tag_of(frame, nonce)) ? TC_ACT_OK : TC_ACT_SHOT;
}

extern "C" CW_SECTION("check") int check_trailer(__sk_buff* frame) {
  if (!is_ipv4(frame)) return TC_ACT_OK;
  const __u32 size = frame->len - sizeof(Trailer);
  Trailer trailer;
  if (call(BPF_FUNC_skb_pull_data, frame, frame->len) != 0 || !load(frame, size, trailer) ||
      trailer.tag != tag_of(frame, trailer.nonce))
    return TC_ACT_SHOT;
  return call(BPF_FUNC_skb_change_tail, frame, size, 0) == 0 ? TC_ACT_OK : TC_ACT_SHOT;
}
