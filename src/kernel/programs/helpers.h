#pragma once

#include <linux/bpf.h>
#include <linux/pkt_cls.h>

// What a kernel program needs of libbpf's helper header, which is not valid C++.

#define CW_SECTION(name) __attribute__((section(name), used))
#define CW_INLINE inline __attribute__((always_inline))

// A property of a map, as libbpf reads it from the map's type.
#define CW_MAP_NUMBER(name, value) int(*name)[value]  // NOLINT(bugprone-macro-parentheses)

// Linux lets only such programs read its memory. See LICENSE.md, which does not cover the lab's.
#ifndef CW_NO_LICENSE
extern "C" CW_SECTION("license") const char kLicense[] = "Dual BSD/GPL";
#endif

namespace cw::kernel {

template <typename Result = long, typename... Arguments>
CW_INLINE Result call(bpf_func_id helper, Arguments... arguments) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): a helper's address is its number.
  return reinterpret_cast<Result (*)(Arguments...)>(static_cast<long>(helper))(arguments...);
}

template <typename Value, typename Key>
CW_INLINE Value* look_up(void* map, const Key& key) {
  return call<Value*>(BPF_FUNC_map_lookup_elem, map, &key);
}

template <typename Value>
CW_INLINE Value current(const Value& value) {
  return *static_cast<const volatile Value*>(&value);
}

// In one load. With a cast of an array's element, the compiler would load each byte by itself.
template <typename Value>
CW_INLINE Value value_at(const __u8* place) {
  return *reinterpret_cast<const Value*>(place);
}

// From the kernel's memory. 0 if nothing is there.
template <typename Value>
CW_INLINE Value read(__u64 address) {
  Value value = 0;
  if (address != 0) call(BPF_FUNC_probe_read_kernel, &value, sizeof value, address);
  return value;
}

// A member of one of the kernel's structures. 0 if either is lacking.
template <typename Value = __u64>
CW_INLINE Value field(__u64 structure, __u32 offset) {
  return structure != 0 && offset != 0 ? read<Value>(structure + offset) : 0;
}

// False if the frame ends before that.
template <typename Value>
CW_INLINE bool load(__sk_buff* frame, __u32 at, Value& value) {
  return call(BPF_FUNC_skb_load_bytes, frame, at, &value, sizeof value) == 0;
}

template <typename Value>
CW_INLINE bool store(__sk_buff* frame, __u32 at, const Value& value) {
  return call(BPF_FUNC_skb_store_bytes, frame, at, &value, sizeof value, 0) == 0;
}

// Keeps the compiler from checking one copy of a value and using another, which the kernel would refuse.
CW_INLINE void pin(__u64& value) { asm volatile("" : "+r"(value)); }

// False unless `size` is from 1 to `kRoom`, and the frame has that much. Linux 6.1 learns nothing from a test
// that a size is not 0, and forgets bounds that are kept on the stack, so this is one test at the last
// moment.
template <__u64 kRoom>
CW_INLINE bool load_at_most(__sk_buff* frame, __u32 at, void* to, __u64 size) {
  __u64 last = size - 1;
  pin(last);
  return last < kRoom && call(BPF_FUNC_skb_load_bytes, frame, at, to, last + 1) == 0;
}

}  // namespace cw::kernel
