#pragma once

#include "passage.h"

// A held frame is in its chain's log already. So whatever a hold may have lost is counted, and the process
// tells that as a lapse of its own, which accuses no link.
namespace cw::kernel {

// A hook's interface, as it was when a frame was last held there.
struct HeldPort {
  __u64 device;
  __u64 condition;
};

}  // namespace cw::kernel

// By hook_key().
struct HeldPortsMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_LRU_HASH);
  CW_MAP_NUMBER(max_entries, 1 << 15);
  CW_MAP_NUMBER(key_size, sizeof(__u32));
  CW_MAP_NUMBER(value_size, sizeof(cw::kernel::HeldPort));
};

HeldPortsMap held_ports CW_SECTION(".maps");

namespace cw::kernel {

CW_INLINE void add_loss(__u32 slot, __u64 from, __u32 packets) {
  HoldState* state = hold_state();
  SlotGate* gate = gate_at(slot);
  if (state == nullptr || gate == nullptr) return;
  if (current(gate->lost) == 0 || from < gate->lost_from) gate->lost_from = from;
  __sync_fetch_and_add(&gate->lost, packets);
  __sync_fetch_and_add(&state->losses, 1);
}

// So many of the queue's wire packets may be lost.
extern "C" __attribute__((noinline)) int write_off(__u32 number, __u32 packets) {
  const Queue* queue = queue_at(number);
  if (queue == nullptr || packets == 0) return 0;
  add_loss(queue->mixed != 0 ? kNoSlot : queue->slot, queue->taken_at, packets);
  if (queue->mixed == 0 && queue->other != kNoSlot) add_loss(queue->other, queue->taken_at, packets);
  return 0;
}

CW_INLINE void write_off_all(Queue& queue, __u32 number) {
  write_off(number, __atomic_exchange_n(&queue.packets, 0, __ATOMIC_SEQ_CST));
}

// It changes as the interface goes down, loses its carrier, stops forwarding, leaves its bridge, or is
// deleted.
CW_INLINE __u64 condition_of(const KernelFields& at, __u64 device) {
  const __u64 port = field(device, at.device_port);
  const __u64 in_bridge = field(port, at.port_device) == device ? field<__u8>(port, at.port_state) : 0;
  return mix(mix(field(device, at.device_state) & (kStarted | kNoCarrier), field(device, at.device_master)),
             in_bridge << 32 | field<__u32>(device, at.device_index));
}

extern "C" __attribute__((noinline)) int note_port(const Passage* passage) {
  const HoldState* state = hold_state();
  if (state == nullptr || passage == nullptr) return 0;
  const __u32 hook = passage->hook;
  const __u64 device = field(passage->address, state->fields.frame_device);
  const HeldPort port{device, condition_of(state->fields, device)};
  const auto* known = look_up<HeldPort>(&held_ports, hook);
  if (known == nullptr || known->device != port.device || known->condition != port.condition)
    call(BPF_FUNC_map_update_elem, &held_ports, &hook, &port, BPF_ANY);
  return 0;
}

// A frame goes on by the interface at which it was held.
extern "C" __attribute__((noinline)) int has_lost_port(__u32 hook) {
  const HoldState* state = hold_state();
  const auto* port = look_up<HeldPort>(&held_ports, hook);
  if (state == nullptr || port == nullptr) return 0;
  return condition_of(state->fields, port->device) != port->condition ? 1 : 0;
}

}  // namespace cw::kernel
