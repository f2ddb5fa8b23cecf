// A tagger's program. It logs every frame as watch.bpf.cc does. One that comes in a spell, or behind a held
// one, goes to the hold device, and the process sends it back when it is due. docs/kernel-tagger.md has more.
#include "thinning.h"

// libbpf cannot link a call to an inline function.
#pragma clang attribute push(__attribute__((always_inline)), apply_to = function)
#include "gate_layout.h"
#pragma clang attribute pop

using namespace cw::kernel;

// An array that the process has in its memory too. Linux would refuse a template's name.
#define CW_SHARED_ARRAY(Map, Value, count)    \
  struct Map {                                \
    CW_MAP_NUMBER(type, BPF_MAP_TYPE_ARRAY);  \
    CW_MAP_NUMBER(map_flags, BPF_F_MMAPABLE); \
    CW_MAP_NUMBER(max_entries, count);        \
    CW_MAP_NUMBER(key_size, sizeof(__u32));   \
    CW_MAP_NUMBER(value_size, sizeof(Value)); \
  }

CW_SHARED_ARRAY(GatesMap, SlotGate, kMaxSlots);
CW_SHARED_ARRAY(TicketsMap, Ticket, kMaxHeld);
CW_SHARED_ARRAY(HoldMap, HoldState, 1);

struct BellMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_RINGBUF);
  CW_MAP_NUMBER(max_entries, kBellBytes);
};

GatesMap gates CW_SECTION(".maps");
TicketsMap tickets CW_SECTION(".maps");
HoldMap hold CW_SECTION(".maps");
BellMap bell CW_SECTION(".maps");
BellMap alarm CW_SECTION(".maps");

// One frame's way through the program. The first pass over its matches decides, and the second acts.
struct Passage {
  Walk walk;
  __u64 time = 0;  // In nanoseconds, for the log,
  __s64 now = 0;   // and the same for the gates.
  __s64 due = 0;
  __s64 worked = 0;
  __s64 holds_until = 0;

  __u32 packets = 0;
  __u32 matched = 0;
  __u32 waits = 0;

  __u32 held = 0;
  __u32 thins = 0;  // The train's datagrams that need not wait may go on without the others.
  __u32 passing = 0;
  __u32 filled = 0;
  __u64 first = 0;
  __s64 soonest = kNever;
};

template <typename Value>
static CW_INLINE Value current(const Value& value) {
  return *static_cast<const volatile Value*>(&value);
}

static CW_INLINE SlotGate* gate_of(const Match& match) {
  return match.point != nullptr ? look_up<SlotGate>(&gates, match.point->slot) : nullptr;
}

static CW_INLINE Ticket* ticket_at(__u64 number) {
  return look_up<Ticket>(&tickets, static_cast<__u32>(number % kMaxHeld));
}

// A process that is `max_delay` behind with any frame gets no new spell's packets.
static CW_INLINE bool is_closed(const Passage& passage, const SlotGate& gate) {
  return gate.gate.opens > passage.now && passage.now < passage.holds_until &&
         passage.now - gate.max_delay <= passage.due;
}

// Packets wait behind held ones while the process is working through those, but not once it has stopped.
static CW_INLINE bool has_queue(const Passage& passage, const SlotGate& gate) {
  const __s64 alive = passage.due > passage.worked ? passage.due : passage.worked;
  return current(gate.held) != 0 && passage.now - gate.max_delay <= alive &&
         passage.now - gate.max_delay - kLongestBacklog <= passage.due;
}

// Linux refuses the description of a class.
struct GateWords {
  __u64 words[sizeof(SlotGate) / sizeof(__u64)];
};
static_assert(sizeof(GateWords) == sizeof(SlotGate));

// The kernel checks a global function once. Inlined, this and log_match() make the tagger too long for
// Linux 6.18.
extern "C" __attribute__((noinline)) int pass_gate(GateWords* words, __s64 now) {
  auto* gate = reinterpret_cast<SlotGate*>(words);
  if (gate == nullptr) return 0;
  const cw::timing::Schedule schedule = current(gate->current) != 0 ? gate->schedules[1] : gate->schedules[0];
  const __s64 last = gate->gate.last;
  gate->gate.pass(schedule, now > last ? now : last);
  return 1;
}

static CW_INLINE void decide(Passage& passage, const Match& match) {
  if (match.size != 0) passage.packets += wire_packets(passage.walk.frame, match);
  SlotGate* gate = gate_of(match);
  if (gate == nullptr) return;
  if (passage.matched == 0) {
    passage.time = call<__u64>(BPF_FUNC_ktime_get_ns);
    passage.now = passage.time / 1000;
    passage.matched = 1;
  }
  pass_gate(reinterpret_cast<GateWords*>(gate), passage.now);
  if (is_closed(passage, *gate) || has_queue(passage, *gate)) passage.waits = 1;
}

static CW_INLINE void make_wait(Passage& passage, Ticket& ticket) {
  ticket.waits = 1;
  if (ticket.leaves < passage.soonest) passage.soonest = ticket.leaves;
  if (SlotGate* gate = look_up<SlotGate>(&gates, ticket.slot)) __sync_fetch_and_add(&gate->held, 1);
}

static CW_INLINE void fill_ticket(Passage& passage, const Match& match, SlotGate* gate) {
  __sk_buff* frame = passage.walk.frame;
  Ticket* ticket = ticket_at(passage.first + passage.filled++);
  if (ticket == nullptr) return;
  const __s64 opens = gate != nullptr ? gate->gate.opens : 0;
  ticket->came = passage.now;
  ticket->leaves = opens > passage.now ? opens : passage.now;
  ticket->slot = gate != nullptr ? match.point->slot : kNoSlot;
  ticket->datagrams = match.form == Record::kDatagrams ? wire_packets(frame, match) : 0;
  ticket->interface = frame->ifindex;
  ticket->mark = frame->mark;
  ticket->priority = frame->priority;
  ticket->tc_index = frame->tc_index;
  load(frame, TicketLabel::kAt, ticket->source);
  ticket->sent = passage.walk.key.sent;
  ticket->returned = ticket->refused = 0;
  ticket->waits = 0;
  if (passage.thins == 0 || (gate != nullptr && (is_closed(passage, *gate) || current(gate->held) != 0))) {
    make_wait(passage, *ticket);
  } else {
    passage.passing += ticket->datagrams;
  }
}

// What a record needs of a match and its passage.
struct Entry {
  __u64 time;
  __u32 note;
  __u32 at;
  __u32 size;
  __u8 form;
  __u8 fragment;
};

extern "C" __attribute__((noinline)) int log_match(__sk_buff* frame, const PointValue* point,
                                                   const Entry* entry) {
  if (point == nullptr || entry == nullptr) return 0;
  const Match match{point, static_cast<Record::Form>(entry->form), entry->at, entry->size,
                    entry->fragment != 0};
  const bool copied = copy(frame, match, [entry](__u64& time) {
    time = entry->time;
    return entry->note;
  });
  return copied ? 1 : 0;
}

static CW_INLINE void act(Passage& passage, const Match& match) {
  if (match.size == 0) return;
  SlotGate* gate = gate_of(match);
  if (passage.held != 0) {
    fill_ticket(passage, match, gate);
  } else if (gate != nullptr && current(gate->held) != 0) {
    gate->overtaken = passage.now;
  }
  if (match.point == nullptr) return;
  const Entry entry{passage.time,
                    passage.held != 0 ? note_of(passage.first) : 0,
                    match.at,
                    match.size,
                    static_cast<__u8>(match.form),
                    static_cast<__u8>(match.fragment)};
  log_match(passage.walk.frame, match.point, &entry);
}

// The kernel wants a name for each parameter.
static long decide_datagram([[maybe_unused]] __u32 index, Passage* passage) {
  decide(*passage, next_match(passage->walk));
  return has_ended(passage->walk) ? 1 : 0;
}

static long act_on_datagram([[maybe_unused]] __u32 index, Passage* passage) {
  act(*passage, next_match(passage->walk));
  return has_ended(passage->walk) ? 1 : 0;
}

static long wait_after_all(__u32 index, Passage* passage) {
  Ticket* ticket = ticket_at(passage->first + index);
  if (ticket != nullptr && ticket->waits == 0) make_wait(*passage, *ticket);
  return 0;
}

// The walk's `next` is where the ticket's datagrams are, and its `stretch` where those that stay now end.
static long keep_if_passing(__u32 index, Passage* passage) {
  const Ticket* ticket = ticket_at(passage->first + index);
  if (ticket == nullptr) return 1;
  Walk& walk = passage->walk;
  const __u32 size =
      index + 1 == passage->filled ? walk.frame->len - walk.next : ticket->datagrams * walk.step;
  if (ticket->waits == 0) {
    move_bytes({walk.frame, walk.stretch, walk.next, size});
    walk.stretch += size;
  }
  walk.next += size;
  return 0;
}

// Leaves in the frame only what need not wait, or else has all of it wait. Returns whether it did the first.
static CW_INLINE bool thin(Passage& passage, const Walk& start) {
  if (passage.passing == 0) return false;
  if (passage.passing < kFewestInTrain || !begin_thinning(start.frame)) {
    call(BPF_FUNC_loop, passage.filled, wait_after_all, &passage, 0);
    return false;
  }
  passage.walk = start;
  call(BPF_FUNC_loop, passage.filled, keep_if_passing, &passage, 0);
  end_thinning(start.frame, start.next, passage.walk.stretch);
  return true;
}

static CW_INLINE void take_tickets(Passage& passage, HoldState& state) {
  if (__sync_fetch_and_add(&state.out, passage.packets) + passage.packets > kMaxHeld) {
    __sync_fetch_and_sub(&state.out, passage.packets);
    return;
  }
  passage.first = __sync_fetch_and_add(&state.next, passage.packets);
  passage.held = 1;
}

// A copy goes to the device, so that the frame itself can pass if the device has gone with its process.
static CW_INLINE int divert(Passage& passage, const Walk& start, HoldState& state) {
  __sk_buff* frame = start.frame;
  Ticket* ticket = ticket_at(passage.first);
  if (ticket == nullptr) return TC_ACT_UNSPEC;
  const TicketLabel label{.place = static_cast<__u16>(passage.first % kMaxHeld)};
  const bool diverted =
      store(frame, TicketLabel::kAt, label) && call(BPF_FUNC_clone_redirect, frame, state.device, 0) == 0;
  const bool passes = !diverted || thin(passage, start);
  if (passes) store(frame, TicketLabel::kAt, ticket->source);
  if (passage.soonest == kNever) passage.soonest = passage.now;

  ticket->taken = passage.packets;
  ticket->filled = passage.filled;
  ticket->diverted = diverted;
  __atomic_exchange_n(&ticket->issued, passage.first + 1, __ATOMIC_SEQ_CST);
  if (passage.soonest < current(state.due)) {
    state.due = passage.soonest;
    call(BPF_FUNC_ringbuf_output, &bell, &label, sizeof label, BPF_RB_FORCE_WAKEUP);
  }
  return passes ? TC_ACT_UNSPEC : TC_ACT_STOLEN;
}

// The last place at which a frame that has been overtaken can be stopped.
static CW_INLINE int take_back(__sk_buff* frame) {
  Ticket* ticket = ticket_at(frame->tc_index);
  if (ticket == nullptr) return TC_ACT_UNSPEC;
  frame->mark = ticket->mark;
  frame->priority = ticket->priority;
  frame->tc_index = ticket->tc_index;
  const SlotGate* gate = look_up<SlotGate>(&gates, ticket->slot);
  const bool overtaken = gate != nullptr && gate->overtaken >= ticket->came;
  if (overtaken) __sync_fetch_and_add(&ticket->refused, 1);
  __sync_fetch_and_add(&ticket->returned, 1);
  return overtaken ? TC_ACT_SHOT : TC_ACT_UNSPEC;
}

// Once for each time that the process is late.
static CW_INLINE void wake_standby_if_late(const Passage& passage, HoldState& state) {
  const __s64 since = passage.now - kLateForAlarm;
  if (since <= passage.due || since <= passage.worked || state.alarmed == passage.due) return;
  state.alarmed = passage.due;
  call(BPF_FUNC_ringbuf_output, &alarm, &since, sizeof since, BPF_RB_FORCE_WAKEUP);
}

static CW_INLINE int tag(__sk_buff* frame, bool sent) {
  HoldState* state = look_up<HoldState>(&hold, __u32{0});
  if (state == nullptr) return TC_ACT_UNSPEC;
  if (frame->mark == state->mark) return take_back(frame);

  Passage passage{.walk = {}, .due = state->due, .worked = state->worked, .holds_until = state->holds_until};
  const Match whole = begin_walk(frame, sent, passage.walk);
  const Walk start = passage.walk;
  // Linux follows a loop until its state repeats, which is soonest if it does not know how the counts begin.
  const __u32 zero = current(frame->len) - current(frame->len);  // NOLINT(misc-redundant-expression)
  passage.packets = passage.matched = passage.waits = passage.passing = passage.filled = zero;
  passage.held = passage.thins = zero;
  passage.time = passage.now = passage.first =
      current(state->mark) - static_cast<__u64>(current(state->mark));
  decide(passage, whole);
  if (start.step != 0) call(BPF_FUNC_loop, kMostInTrain, decide_datagram, &passage, 0);
  if (passage.matched == 0) return TC_ACT_UNSPEC;

  wake_standby_if_late(passage, *state);
  if (passage.waits != 0) take_tickets(passage, *state);
  if (passage.held != 0 && may_thin(frame, start)) passage.thins = 1;
  passage.walk = start;
  act(passage, whole);
  if (start.step != 0) call(BPF_FUNC_loop, kMostInTrain, act_on_datagram, &passage, 0);
  return passage.held != 0 ? divert(passage, start, *state) : TC_ACT_UNSPEC;
}

extern "C" CW_SECTION("tc") int on_rx(__sk_buff* frame) { return tag(frame, false); }
extern "C" CW_SECTION("tc") int on_tx(__sk_buff* frame) { return tag(frame, true); }

// A fence goes once through the CPU's backlog, and ends here.
static CW_INLINE int pass_fence(__sk_buff* frame, HoldState& state) {
  if (frame->mark == state.mark) {
    __sync_fetch_and_add(&state.fences, 1);
    return TC_ACT_SHOT;
  }
  frame->mark = state.mark;
  return call(BPF_FUNC_redirect, state.device, BPF_F_INGRESS);
}

// On the hold device: sends what the process writes there to where it was taken from.
extern "C" CW_SECTION("tc") int on_release(__sk_buff* frame) {
  HoldState* state = look_up<HoldState>(&hold, __u32{0});
  TicketLabel label;
  if (state == nullptr || !load(frame, TicketLabel::kAt, label)) return TC_ACT_SHOT;
  if (label.place == TicketLabel::kFence) return pass_fence(frame, *state);
  const Ticket* ticket = ticket_at(label.place);
  if (ticket == nullptr || !store(frame, TicketLabel::kAt, ticket->source)) return TC_ACT_SHOT;
  frame->mark = state->mark;
  frame->tc_index = label.place;
  return call(BPF_FUNC_redirect, ticket->interface, ticket->sent != 0 ? 0 : BPF_F_INGRESS);
}
