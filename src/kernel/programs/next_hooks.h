#pragma once

#include "gate_maps.h"

// A held frame bears a mark that no program can clear, by which it skips one hook on another interface. So
// each frame that is to wait asks whether there is such a hook now. An earlier answer serves only while a
// count of Linux's shows that it still holds.
namespace cw::kernel {

// A walk over the interfaces to which a sent frame can be handed. It takes one list of neighbours at a time.
struct Descent {
  enum Sort : __u64 { kLower, kUnderMacvlan, kSibling, kSorts = 3 };  // The low bits of a list's address.

  __u64 lists[kMostAsked];
  __u64 link;
  __u32 at;
  __u32 count;
  Obstacle found;
};

}  // namespace cw::kernel

struct DescentMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_PERCPU_ARRAY);
  CW_MAP_NUMBER(max_entries, 1);
  CW_MAP_NUMBER(key_size, sizeof(__u32));
  CW_MAP_NUMBER(value_size, sizeof(cw::kernel::Descent));
};

DescentMap descents CW_SECTION(".maps");

namespace cw::kernel {

// The first bytes of its kind's name. A card has none.
CW_INLINE __u64 kind_of(const KernelFields& at, __u64 device) {
  return read<__u64>(field(field(device, at.device_type), at.type_name));
}

// The name has its terminating 0.
template <__u64 kSize>
CW_INLINE bool is_kind(__u64 kind, const char (&name)[kSize]) {
  static_assert(kSize <= sizeof kind);
  __u64 wanted = 0;
  __builtin_memcpy(&wanted, name, kSize);
  return (kind ^ wanted) << 8 * (sizeof kind - kSize) == 0;
}

// 0 unless it is a veth, whose private data begins with its peer.
CW_INLINE __u64 peer_of(const KernelFields& at, __u64 device, __u64 kind) {
  return is_kind(kind, "veth") ? field(device, at.device_private) : 0;
}

struct Sweep {
  __u64 head;  // Of the namespace's list of interfaces.
  __u64 link;
  __u64 found;
};

// The kernel wants a name for each parameter.
static long sweep_device([[maybe_unused]] __u32 index, Sweep* sweep) {
  const HoldState* state = hold_state();
  sweep->link = read<__u64>(sweep->link);
  if (state == nullptr || sweep->link == sweep->head || sweep->link == 0) return 1;
  sweep->found = field(sweep->link - state->fields.device_list, state->fields.device_egress);
  return sweep->found != 0 ? 1 : 0;
}

// A received frame would skip the first netfilter egress hook that it meets. Nothing tells which interface
// has that, so all count. Returns an Obstacle. `address` is the frame's.
extern "C" __attribute__((noinline)) int find_egress_hook(__u64 address) {
  constexpr __u32 kMostDevices = 1 << 16;
  HoldState* state = hold_state();
  if (state == nullptr) return static_cast<int>(Obstacle::kEgress);
  const KernelFields& at = state->fields;
  const __u64 network = field(field(address, at.frame_device), at.device_network);

  // Linux moves this count, which is never 0, after it has added a hook and before that runs.
  const __u64 hooks = field<__u32>(network, at.network_hooks);
  if (const __u64 last = current(state->egress_sweep); hooks != 0 && last >> 32 == hooks)
    return static_cast<int>(last);
  if (hooks == 0 && at.network_ruleset != 0) {
    const __u64 ruleset = field(network, at.network_ruleset);
    if (ruleset == current(state->ruleset_without_egress)) return static_cast<int>(Obstacle::kNone);
    state->ruleset = ruleset;
  }

  Sweep sweep{network + at.network_devices, network + at.network_devices, 0};
  call(BPF_FUNC_loop, hooks != 0 ? kMostDevices : kMostAsked, sweep_device, &sweep, 0);
  const Obstacle found = sweep.found != 0           ? Obstacle::kEgress
                         : sweep.link != sweep.head ? Obstacle::kCrowded
                                                    : Obstacle::kNone;
  state->egress_sweep = hooks << 32 | static_cast<__u32>(found);
  return static_cast<int>(found);
}

CW_INLINE void add_list(Descent& descent, __u64 list, Descent::Sort sort) {
  __u64 index = descent.count++;
  pin(index);
  if (index < kMostAsked) descent.lists[index] = list | sort;
}

// Returns the Obstacle at an interface that is given the frame, and notes those to which it may hand it on.
// A macvlan may also have its lower interface receive the frame, or a sibling in any namespace.
extern "C" __attribute__((noinline)) int enter_device(__u64 device, __u64 sort) {
  const HoldState* state = hold_state();
  Descent* descent = look_up<Descent>(&descents, __u32{0});
  if (state == nullptr || descent == nullptr) return static_cast<int>(Obstacle::kUntraced);
  const KernelFields& at = state->fields;
  if (sort != Descent::kLower && field(device, at.device_xdp) != 0) return static_cast<int>(Obstacle::kXdp);
  if (sort == Descent::kSibling) return static_cast<int>(Obstacle::kNone);
  if (sort == Descent::kUnderMacvlan) add_list(*descent, device + at.device_uppers, Descent::kSibling);

  const __u64 kind = kind_of(at, device);
  if (const __u64 peer = peer_of(at, device, kind))
    return static_cast<int>(field(peer, at.device_xdp) != 0 ? Obstacle::kXdp : Obstacle::kNone);
  if (kind == 0 || is_kind(kind, "tun") || is_kind(kind, "dummy") || state->marks_sent == 0)
    return static_cast<int>(Obstacle::kNone);
  if (is_kind(kind, "macvlan") || is_kind(kind, "macvtap")) {
    add_list(*descent, device + at.device_lowers, Descent::kUnderMacvlan);
  } else if (is_kind(kind, "bridge") || is_kind(kind, "bond") || is_kind(kind, "team") ||
             is_kind(kind, "vlan") || is_kind(kind, "macsec") || is_kind(kind, "dsa")) {
    add_list(*descent, device + at.device_lowers, Descent::kLower);
  } else {
    return static_cast<int>(Obstacle::kUntraced);
  }
  return static_cast<int>(Obstacle::kNone);
}

// Each list takes a step of its own, so a walk that ends in time has had room for them all.
static long descend([[maybe_unused]] __u32 index, Descent** walk) {
  const HoldState* state = hold_state();
  Descent& descent = **walk;
  const __u64 list = descent.lists[descent.at % kMostAsked];
  const __u64 head = list & ~__u64{Descent::kSorts};
  descent.link = read<__u64>(descent.link != 0 ? descent.link : head);
  if (state == nullptr || descent.link == 0) return 1;
  if (descent.link == head) {
    descent.link = 0;
    return ++descent.at == descent.count ? 1 : 0;
  }
  const auto device = read<__u64>(descent.link - state->fields.neighbour_link);
  descent.found = static_cast<Obstacle>(enter_device(device, list & Descent::kSorts));
  return descent.found != Obstacle::kNone || descent.count > kMostAsked ? 1 : 0;
}

// From Linux 6.4 a sent frame counts as redirected, and would skip the generic XDP program of the interface
// that receives it next. Linux counts no changes to those. Returns an Obstacle.
extern "C" __attribute__((noinline)) int find_xdp_program(__u64 device) {
  Descent* descent = look_up<Descent>(&descents, __u32{0});
  if (descent == nullptr) return static_cast<int>(Obstacle::kUntraced);
  descent->link = descent->at = descent->count = 0;
  descent->found = static_cast<Obstacle>(enter_device(device, Descent::kLower));
  if (descent->count != 0) call(BPF_FUNC_loop, kMostAsked, descend, &descent, 0);
  if (descent->found == Obstacle::kNone && descent->at != descent->count)
    return static_cast<int>(Obstacle::kCrowded);
  return static_cast<int>(descent->found);
}

}  // namespace cw::kernel
