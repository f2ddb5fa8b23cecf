#pragma once

#include "match.h"
#include "terms_layout.h"

// Finds the frames at a plain point that their chain surely leaves out. It must read their headers as
// packet/parser.h does, or a chain would miss a frame that it selects. It leaves any unusual one to that.

struct TermsMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_HASH);
  CW_MAP_NUMBER(map_flags, BPF_F_NO_PREALLOC);
  CW_MAP_NUMBER(max_entries, 2 * cw::kernel::kMaxSlots);
  CW_MAP_NUMBER(key_size, sizeof(cw::kernel::TermsKey));
  CW_MAP_NUMBER(value_size, sizeof(cw::kernel::Terms));
};

TermsMap selectors CW_SECTION(".maps");

namespace cw::kernel {

// One frame against one chain's terms.
struct Trial {
  __u8 ip[40];
  __be16 ports[2];  // 0 if it has none.
  __u32 protocol;
  __u32 vlan;
  __u32 is_ipv4;
  __u32 is_fragment;
  __u32 misfits;    // Of the terms of the selector that is being tried.
  __u32 outcomes;   // Of the selectors that fit,
  __u32 sure;       // and of those that do so even if it is no handshake.
  __u32 transport;  // Where that header begins,
  __u32 stated;     // and the length from there on.
};

}  // namespace cw::kernel

// The tagger's program has no room for it on the stack.
struct TrialMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_PERCPU_ARRAY);
  CW_MAP_NUMBER(max_entries, 1);
  CW_MAP_NUMBER(key_size, sizeof(__u32));
  CW_MAP_NUMBER(value_size, sizeof(cw::kernel::Trial));
};

TrialMap trials CW_SECTION(".maps");

namespace cw::kernel {

CW_INLINE Trial* last_trial() { return look_up<Trial>(&trials, __u32{0}); }

// Sets the headers of last_trial(). Returns 0 unless they are those of all the frame's packets, which those
// of UFO are not.
extern "C" __attribute__((noinline)) int begin_trial(__sk_buff* frame) {
  constexpr __u32 kTcp = 6, kUdp = 17, kSctp = 132;
  Trial* trial = last_trial();
  if (trial == nullptr || (frame->gso_size != 0 && merging_of(frame) == 0)) return 0;
  const Tags tags = read_tags(frame);
  const __u32 ip = tags.type_at + sizeof(__be16);
  const __u16 type = type_after(tags);
  const __u8* bytes = trial->ip;
  const auto half = [bytes](int at) { return __builtin_bswap16(value_at<__be16>(bytes + at)); };
  __u32 header = sizeof trial->ip;
  __u32 stated = 0;  // The length of what follows that.
  if (type == 0x0800 && call(BPF_FUNC_skb_load_bytes, frame, ip, trial->ip, 20) == 0) {
    header = (bytes[0] & 15) * 4;
    if (bytes[0] >> 4 != 4 || header < 20 || half(2) < header) return 0;
    stated = half(2) - header;
    trial->protocol = bytes[9];
    trial->is_fragment = half(6) & 0x3fff;
  } else if (type == 0x86dd && load(frame, ip, trial->ip)) {
    if (bytes[0] >> 4 != 6 || is_extension(bytes[6])) return 0;
    stated = half(4);
    trial->protocol = bytes[6];
    trial->is_fragment = 0;
  } else {
    return 0;
  }
  if (stated < sizeof trial->ports || !load(frame, ip + header, trial->ports)) return 0;
  if (trial->is_fragment != 0 ||
      (trial->protocol != kTcp && trial->protocol != kUdp && trial->protocol != kSctp))
    trial->ports[0] = trial->ports[1] = 0;
  trial->is_ipv4 = type == 0x0800;
  trial->vlan = tags.vlan;
  trial->transport = ip + header;
  trial->stated = stated;
  trial->misfits = trial->outcomes = trial->sure = 0;
  return 1;
}

// `end` is 0 for the source.
CW_INLINE bool fits(const Term& term, const Trial& trial, int end) {
  __u64 high = 0;
  __u64 low = term.field == Term::kProtocol ? trial.protocol : trial.vlan;
  if (term.field == Term::kPort) low = __builtin_bswap16(trial.ports[end]);
  if (term.field >= Term::kAddress4 && (term.field == Term::kAddress4) != (trial.is_ipv4 != 0)) return false;
  if (term.field == Term::kAddress4) low = __builtin_bswap32(value_at<__be32>(trial.ip + 12 + 4 * end));
  if (term.field == Term::kAddress6) {
    high = __builtin_bswap64(value_at<__be64>(trial.ip + 8 + 16 * end));
    low = __builtin_bswap64(value_at<__be64>(trial.ip + 16 + 16 * end));
  }
  // Each word of a prefix's addresses has a range of its own.
  return (term.ends >> end & 1) != 0 && high - term.least[0] <= term.most[0] - term.least[0] &&
         low - term.least[1] <= term.most[1] - term.least[1];
}

static long try_term(__u32 number, const Terms** terms) {
  Trial* trial = last_trial();
  __u64 index = number;
  pin(index);
  if (trial == nullptr || index >= kMostTerms) return 1;
  const Term& term = (*terms)->terms[index];
  if (!fits(term, *trial, 0) && !fits(term, *trial, 1)) trial->misfits = 1;
  if (term.outcome == Term::kNone) return 0;
  if (trial->misfits == 0) {
    trial->outcomes |= term.outcome;
    if (term.handshake == 0) trial->sure |= term.outcome;
  }
  trial->misfits = 0;
  return 0;
}

// Sets last_trial(), and returns the terms. Null if there are none, or they cannot be tried on this frame.
CW_INLINE const Terms* try_terms(__sk_buff* frame, __u32 slot, __u32 back) {
  const Terms* terms = look_up<Terms>(&selectors, TermsKey{slot, back});
  if (terms == nullptr || begin_trial(frame) == 0) return nullptr;
  const Terms* tried = terms;
  call(BPF_FUNC_loop, terms->count, try_term, &tried, 0);
  return terms;
}

enum Use : int { kAlways, kWhileRoom, kNever };

// Whether the slot's tap has a use for the frame. An error about a fragment may come minutes later.
//
// The kernel checks a global function once.
extern "C" __attribute__((noinline)) int use_of(__sk_buff* frame, __u32 slot, __u32 back) {
  const Terms* terms = try_terms(frame, slot, back);
  const Trial* trial = last_trial();
  if (terms == nullptr || trial == nullptr) return kAlways;
  if ((current(trial->outcomes) & ~Term::kMayExcept) == Term::kSelects) return kAlways;
  return terms->copies_while_room == 0 ? kNever : current(trial->is_fragment) != 0 ? kAlways : kWhileRoom;
}

// As Traits has it.
CW_INLINE bool is_handshake(__sk_buff* frame, const Trial& trial) {
  constexpr __u8 kFinOrReset = 1 | 4;
  __u8 length_and_flags[2];
  return trial.protocol == 6 && trial.is_fragment == 0 &&
         load(frame, trial.transport + 12, length_and_flags) &&
         (length_and_flags[0] >> 4) * 4U == trial.stated && (length_and_flags[1] & kFinOrReset) == 0;
}

// Whether a tagger's log will have the frame. An unusual one is taken to be selected.
CW_INLINE bool is_selected(__sk_buff* frame, __u32 slot, __u32 back) {
  const Trial* trial = try_terms(frame, slot, back) != nullptr ? last_trial() : nullptr;
  return trial == nullptr || (is_handshake(frame, *trial) ? trial->outcomes : trial->sure) == Term::kSelects;
}

}  // namespace cw::kernel
