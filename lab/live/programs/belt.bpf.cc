// Puts the lab's single packets on its wires, and takes them off at the other end. See belt.h.
#define CW_NO_LICENSE
#include "../../../src/kernel/programs/helpers.h"
#include "belt_layout.h"

using namespace cw::kernel;
using namespace cw::lab::belt;

#define CW_SHARED_ARRAY(name, Value, entries) \
  struct Value##Map {                         \
    CW_MAP_NUMBER(type, BPF_MAP_TYPE_ARRAY);  \
    CW_MAP_NUMBER(map_flags, BPF_F_MMAPABLE); \
    CW_MAP_NUMBER(max_entries, entries);      \
    CW_MAP_NUMBER(key_size, sizeof(__u32));   \
    CW_MAP_NUMBER(value_size, sizeof(Value)); \
  };                                          \
  Value##Map name CW_SECTION(".maps")

CW_SHARED_ARRAY(batches, Batch, 2 * kMostThreads);
CW_SHARED_ARRAY(frames, Frame, 2 * kMostThreads * kBatch);
CW_SHARED_ARRAY(destinations, Destination, kMostDestinations);

// The loader makes this, and its rings.
struct RingsMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_ARRAY_OF_MAPS);
  CW_MAP_NUMBER(max_entries, kMostThreads);
  CW_MAP_NUMBER(key_size, sizeof(__u32));
  CW_MAP_NUMBER(value_size, sizeof(__u32));
};

RingsMap rings CW_SECTION(".maps");

constexpr __u32 kHeaders = 42;  // Ethernet, IPv4 and UDP.

// A source's frames cross the tagger's wire, and then the first link's.
constexpr __u32 kTrailerLaps = 2;

struct Run {
  __sk_buff* mould;
  __u32 first;
  __u32 sent;
};

static long send_frame(__u32 index, Run* run) {
  const Frame* frame = look_up<Frame>(&frames, run->first + index);
  if (frame == nullptr) return 1;
  if (run->mould->len != frame->size && call(BPF_FUNC_skb_change_tail, run->mould, frame->size, 0) != 0)
    return 0;
  __u64 last = __u64{frame->size} - 1;
  pin(last);
  if (last < kLongestFrame && call(BPF_FUNC_skb_store_bytes, run->mould, 0, frame->bytes, last + 1, 0) == 0 &&
      call(BPF_FUNC_clone_redirect, run->mould, frame->interface, 0) == 0)
    ++run->sent;
  return 0;
}

// Gets a UDP datagram that names a batch. Each frame leaves as a clone of it, and so with its checksum left
// to the card, as from any socket.
extern "C" CW_SECTION("tc") int send_batch(__sk_buff* mould) {
  __u32 number = 0;
  Batch* batch = load(mould, kHeaders, number) ? look_up<Batch>(&batches, number) : nullptr;
  if (batch == nullptr) return TC_ACT_SHOT;
  const auto cpu = call<__u32>(BPF_FUNC_get_smp_processor_id);
  if (cpu != batch->cpu && current(batch->trailers_through) != batch->trailers_sent) {
    batch->sent = kTooSoon;
    return TC_ACT_STOLEN;
  }
  Run run{mould, number * kBatch, 0};
  call(BPF_FUNC_loop, batch->count, send_frame, &run, 0);
  batch->sent = run.sent;
  if (batch->keeps_order == 0) return TC_ACT_STOLEN;
  batch->cpu = cpu;
  mould->cb[0] = number;
  mould->cb[1] = ++batch->trailers_sent;
  mould->cb[2] = kTrailerLaps;
  return call(BPF_FUNC_redirect, mould->ifindex, BPF_F_INGRESS);
}

extern "C" CW_SECTION("tc") int pass_trailer(__sk_buff* trailer) {
  if (--trailer->cb[2] != 0) return call(BPF_FUNC_redirect, trailer->ifindex, BPF_F_INGRESS);
  const __u32 key = trailer->cb[0];  // A map's key cannot be in the context.
  if (Batch* batch = look_up<Batch>(&batches, key)) batch->trailers_through = trailer->cb[1];
  return TC_ACT_STOLEN;
}

template <__u64 kRoom>
static CW_INLINE bool copy(__sk_buff* frame, void* ring, __u32 destination) {
  auto* arrival = call<Arrival*>(BPF_FUNC_ringbuf_reserve, ring, sizeof(Arrival) + kRoom, 0);
  if (arrival == nullptr) return false;
  const __u32 size = frame->len - kHeaders;
  const bool whole = load_at_most<kRoom>(frame, kHeaders, arrival + 1, size);
  *arrival = {call<__u64>(BPF_FUNC_ktime_get_boot_ns), destination, whole ? size : 0};
  call(BPF_FUNC_ringbuf_submit, arrival, BPF_RB_NO_WAKEUP);
  return true;
}

// The last filter of a device at which a stage listens. Other frames go on to their sockets.
extern "C" CW_SECTION("tc") int take_frame(__sk_buff* frame) {
  // NOLINTBEGIN(performance-no-int-to-ptr): the kernel makes pointers of these.
  const auto* bytes = reinterpret_cast<const __u8*>(static_cast<long>(frame->data));
  if (bytes + kHeaders > reinterpret_cast<const __u8*>(static_cast<long>(frame->data_end)))
    return TC_ACT_UNSPEC;
  // NOLINTEND(performance-no-int-to-ptr)
  if (bytes[12] != 8 || bytes[13] != 0 || bytes[14] != 0x45 || bytes[23] != 17) return TC_ACT_UNSPEC;
  const __u32 number = (bytes[34] << 8 | bytes[35]) - kFirstPort;
  Destination* destination = look_up<Destination>(&destinations, number);
  void* ring = destination != nullptr ? look_up<void>(&rings, destination->thread) : nullptr;
  if (ring == nullptr) return TC_ACT_UNSPEC;
  const __u32 size = frame->len - kHeaders;
  const bool copied = size <= 104   ? copy<104>(frame, ring, number)
                      : size <= 296 ? copy<296>(frame, ring, number)
                                    : copy<1512>(frame, ring, number);
  if (!copied) __sync_fetch_and_add(&destination->lost, 1);
  return TC_ACT_STOLEN;
}
