#pragma once

#include "devices.h"
#include "gate_maps.h"
#include "match.h"
#include "offloads.h"

// A held frame's way back: from the hold device to its own interface, with what the kernel kept beside it.

// The numbers of the labels of frames on that way, by the frames' addresses. Filters that run before the
// tagger's may overwrite anything that a program can write, but not where a frame is or whose it is.
struct ReturningMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_LRU_HASH);
  CW_MAP_NUMBER(max_entries, 1 << 14);
  CW_MAP_NUMBER(key_size, sizeof(__sk_buff*));
  CW_MAP_NUMBER(value_size, sizeof(__u64));
};

// The indexes of the bridges at whose own rx hook the program is.
struct BridgesMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_HASH);
  CW_MAP_NUMBER(map_flags, BPF_F_NO_PREALLOC);
  CW_MAP_NUMBER(max_entries, cw::kernel::kMaxKeys);
  CW_MAP_NUMBER(key_size, sizeof(__u32));
  CW_MAP_NUMBER(value_size, 1);
};

ReturningMap returning CW_SECTION(".maps");
BridgesMap bridges CW_SECTION(".maps");

namespace cw::kernel {

inline constexpr int kNotReturning = -2;

// A frame goes through a CPU's backlog once for each virtual device on its way, and a fence this often.
inline constexpr __u32 kFenceLaps = 8;

// A tunnel device that takes its settings from each frame keeps them there, and nothing can give them back.
CW_INLINE bool has_tunnel_key(__sk_buff* frame) {
  __u8 key[__builtin_offsetof(bpf_tunnel_key, tunnel_label)];
  return call<int>(BPF_FUNC_skb_get_tunnel_key, frame, key, sizeof key, 0) != -EINVAL;
}

// What a bridge passes up to its host may have been through netfilter, and have had its addresses changed.
// Without its connection's entry, it would be taken for another connection's.
CW_INLINE bool is_from_bridge(__sk_buff* frame, bool sent) {
  const __u32 interface = frame->ifindex;
  return !sent && look_up<__u8>(&bridges, interface) != nullptr;
}

// The hold device receives what is written back, and Linux drops a received frame that ends within two bytes
// of its VLAN tag.
CW_INLINE bool ends_in_tag(__sk_buff* frame) {
  if (frame->vlan_present != 0) return frame->len < kEthernetSize + 2;
  __be16 type = 0;
  return frame->len < kEthernetSize + 4 + 2 && load(frame, kEthernetSize - 2, type) &&
         is_tag(__builtin_bswap16(type));
}

// All but the hash.
CW_INLINE bool note_origin(__sk_buff* frame, bool sent, Origin& origin) {
  origin.interface = frame->ifindex;
  origin.mark = frame->mark;
  origin.priority = frame->priority;
  origin.tc_index = frame->tc_index;
  origin.queue = frame->queue_mapping;
  origin.sent = sent;
  origin.type = frame->pkt_type;
  origin.checked = checksum_flags(frame) == Record::kChecked;
  return load(frame, TicketLabel::kAt, origin.source);
}

// Routes, bonds and receive steering choose by a frame's hash, and by where it came from. That shows in
// whether the kernel works it out anew, so this spoils the frame.
CW_INLINE void note_hash(__sk_buff* frame, Origin& origin) {
  const __u32 hash = origin.hash = frame->hash;
  origin.hash_kind = Origin::kNoHash;
  if (hash == 0 || call<__u32>(BPF_FUNC_get_hash_recalc, frame) != hash) return;
  call(BPF_FUNC_set_hash_invalid, frame);
  const bool same = call<__u32>(BPF_FUNC_get_hash_recalc, frame) == hash;
  origin.hash_kind = same ? Origin::kWorkedOut : Origin::kGivenHash;
}

CW_INLINE void restore_marks(__sk_buff* frame, const Origin& origin) {
  frame->mark = origin.mark;
  frame->priority = origin.priority;
  frame->tc_index = origin.tc_index;
  call(BPF_FUNC_skb_change_type, frame, origin.type);
}

// Another tagger at the same hook has seen a returning frame already, and knows it by a pass in its `cb`. A
// sender's sockets and filters can set every mark, but only a privileged program can write there.
inline constexpr __u32 kPass[] = {0xc302e7a1, 0x9bd4f68e, 0xa5f1c9d7, 0xec83b2fb};

// A pass is good for one hook, in case its own tagger has left that and never takes it away.
CW_INLINE __u32 hook_number(__u32 interface, bool sent) { return interface << 1 | (sent ? 1 : 0); }

CW_INLINE void give_pass(__sk_buff* frame, const Origin& origin) {
  for (int word = 0; word < 4; ++word) frame->cb[word] = kPass[word];
  frame->cb[4] = hook_number(origin.interface, origin.sent != 0);
}

CW_INLINE void take_pass(__sk_buff* frame) {
  for (__u32& word : frame->cb) word = 0;
}

CW_INLINE bool has_pass(__sk_buff* frame, bool sent) {
  return frame->cb[0] == kPass[0] && frame->cb[1] == kPass[1] && frame->cb[2] == kPass[2] &&
         frame->cb[3] == kPass[3] && frame->cb[4] == hook_number(frame->ifindex, sent);
}

// The number of the frame's label. Null if it is not on its way back.
CW_INLINE const __u64* label_of(__sk_buff* frame, const HoldState* state) {
  if (state == nullptr || call<__u64>(BPF_FUNC_get_socket_cookie, frame) != state->socket) return nullptr;
  return look_up<__u64>(&returning, frame);
}

// Packets that have passed the gate may still lie in this CPU's backlog, and a held frame that is let go on
// another CPU would pass them. So once its copy is in the hold device, the frame itself follows them as a
// fence does.
CW_INLINE int sweep(__sk_buff* frame, __u32 place) {
  constexpr __u32 kUnsteered = 2;  // As for what the process writes: a queue that the device lacks.
  frame->tc_index = 0;
  frame->queue_mapping = kUnsteered;
  if (!store(frame, TicketLabel::kAt, TicketLabel{TicketLabel::kSweep, place})) return TC_ACT_STOLEN;
  return call(BPF_FUNC_redirect, index_of(kHoldDevice), BPF_F_INGRESS);
}

// Only a datagram socket is surely its tenant's own. Linux sends ICMP and TCP resets from raw ones that all
// namespaces share. A virtual machine's has a buffer without end, and TCP has its window.
CW_INLINE bool has_sender_to_brake(__sk_buff* frame) {
  constexpr __u32 kDatagram = 2;
  const bpf_sock* socket = frame->sk;
  if (socket != nullptr) socket = call<const bpf_sock*>(BPF_FUNC_sk_fullsock, socket);
  return socket != nullptr && current(socket->type) == kDatagram;
}

CW_INLINE __u32 brake_weight(__u32 packets) {
  __u32 weight = 0;
  while (weight < kBrakeWeights - 1 && packets > 1U << weight) ++weight;
  return weight;
}

// The frame has done its work, but its sender's socket is charged for it as long as it lasts.
CW_INLINE int end_sweep(__sk_buff* frame, Ticket& ticket) {
  const __u32 slot = current(ticket.slot);
  const __u32 brakes = current(ticket.brakes);
  const __u32 packets = current(ticket.taken);
  ticket.cleared = 1;
  if (brakes == 0 || slot >= kBrakedSlots || !has_sender_to_brake(frame)) return TC_ACT_STOLEN;
  frame->priority = brake_queue(slot, brake_weight(packets));
  return call(BPF_FUNC_redirect, index_of(kBrakeDevice), 0);
}

CW_INLINE int pass_fence(__sk_buff* frame, HoldState& state, const TicketLabel& label) {
  if (++frame->tc_index <= kFenceLaps) return call(BPF_FUNC_redirect, frame->ifindex, BPF_F_INGRESS);
  if (label.kind == TicketLabel::kSweep) {
    Ticket* ticket = ticket_at(label.place);
    return ticket != nullptr ? end_sweep(frame, *ticket) : TC_ACT_STOLEN;
  }
  __u64 number = 0;
  if (label.kind == TicketLabel::kFence && load(frame, TicketLabel::kAt + sizeof(TicketLabel) + 2, number) &&
      number > state.fence)
    __atomic_exchange_n(&state.fence, number, __ATOMIC_SEQ_CST);
  return TC_ACT_SHOT;
}

// Sends what the process has written to the hold device to where it was taken from.
CW_INLINE int release(__sk_buff* frame) {
  HoldState* state = hold_state();
  TicketLabel label;
  if (state == nullptr || !load(frame, TicketLabel::kAt, label)) return TC_ACT_SHOT;
  if (label.kind != TicketLabel::kHeld) return pass_fence(frame, *state, label);
  const Ticket* ticket = ticket_at(label.place);
  if (ticket == nullptr) return TC_ACT_SHOT;

  const Origin& origin = ticket->origin;
  const __u64 number = ticket->number;
  __sk_buff* const address = frame;
  state->socket = call<__u64>(BPF_FUNC_get_socket_cookie, frame);
  if (!store(frame, TicketLabel::kAt, origin.source) ||
      call(BPF_FUNC_map_update_elem, &returning, &address, &number, BPF_ANY) != 0)
    return TC_ACT_SHOT;
  restore_marks(frame, origin);
  give_pass(frame, origin);
  frame->queue_mapping = origin.queue;
  if (origin.checked != 0) call(BPF_FUNC_csum_level, frame, BPF_CSUM_LEVEL_INC);
  call(BPF_FUNC_set_hash_invalid, frame);
  if (origin.hash_kind == Origin::kWorkedOut) call(BPF_FUNC_get_hash_recalc, frame);
  if (origin.hash_kind == Origin::kGivenHash) call(BPF_FUNC_set_hash, frame, origin.hash);
  return call(BPF_FUNC_redirect, origin.sent != 0 ? origin.interface : current(frame->ifindex), 0);
}

// At the hold device's tx hook. A received frame goes back by way of it, since Linux then counts it as
// redirected and runs no generic XDP program on it again. For one, Linux may make a copy with another
// address.
CW_INLINE int turn_back(__sk_buff* frame) {
  const __u64* number = label_of(frame, hold_state());
  const Ticket* label = number != nullptr ? ticket_at(*number) : nullptr;
  return label != nullptr ? call(BPF_FUNC_redirect, label->origin.interface, BPF_F_INGRESS) : TC_ACT_UNSPEC;
}

// Tells the ticket's gate that it is leaving, unless it has been overtaken. A packet that would overtake it
// raises the era and then reads the fence, so one of the two sees the other.
extern "C" __attribute__((noinline)) int may_leave(__u64 number, __u64 fence) {
  const Ticket* ticket = ticket_at(number);
  SlotGate* gate = ticket != nullptr ? gate_at(ticket->slot) : nullptr;
  if (gate == nullptr || current(gate->era) != ticket->era) return 0;
  if (fence > gate->fence) __atomic_exchange_n(&gate->fence, fence, __ATOMIC_SEQ_CST);
  return current(gate->era) == ticket->era ? 1 : 0;
}

struct Leaving {
  __u64 label;
  __u64 fence;
  __u64 parts;  // That have not been allowed to.
};

static long check_part(__u32 index, Leaving* leaving) {
  leaving->parts -= may_leave(leaving->label + index, leaving->fence);
  return 0;
}

// What becomes of a frame that is back at its interface, or kNotReturning. This is the last place at which
// one that has been overtaken can be stopped.
extern "C" __attribute__((noinline)) int take_back(__sk_buff* frame, __u32 sent) {
  const __u64* entry = label_of(frame, hold_state());
  if (entry == nullptr) return has_pass(frame, sent != 0) ? TC_ACT_UNSPEC : kNotReturning;
  const __u64 number = *entry;
  __sk_buff* const address = frame;
  call(BPF_FUNC_map_delete_elem, &returning, &address);
  Ticket* label = ticket_at(number);
  if (label == nullptr || label->number != number) return TC_ACT_SHOT;

  const __u32 parts = current(label->parts);
  Leaving leaving{number, label->fence, parts};
  call(BPF_FUNC_loop, parts, check_part, &leaving, 0);
  restore_marks(frame, label->origin);
  take_pass(frame);
  const bool allowed = parts != 0 && leaving.parts == 0;
  if (!allowed) __sync_fetch_and_add(&label->refused, 1);
  __sync_fetch_and_add(&label->returned, 1);
  return allowed ? TC_ACT_UNSPEC : TC_ACT_SHOT;
}

}  // namespace cw::kernel
