// A tagger's program. It logs every frame as watch.bpf.cc does. One that comes in a spell, or behind a held
// one, goes whole to the hold device, and the process sends it back. docs/kernel-tagger.md has more.
//
// The steps are global functions, which the kernel checks once each. Inlined, they are too long for
// Linux 6.18. Their arguments are plain structures with no padding, since Linux refuses others.
#include "copy.h"
#include "returning.h"

using namespace cw::kernel;

// A spell is begun only if the process could catch up with the chain afterwards at 2/3 of its pace. These are
// in nanoseconds.
constexpr __u64 kLongestWork = 2'000'000;
constexpr __u64 kWorkRemembered = 20'000'000;

// Spells take up to half of the tickets, and long lines up to three quarters. Short lines have the rest.
constexpr __u64 kRoomForSpells = kMaxHeld / 2;
constexpr __u64 kRoomForLongLines = kMaxHeld / 4 * 3;
constexpr __u64 kRoom = kMaxHeld - 256;  // The host sends a few frames of its own on a new interface.
constexpr __u64 kShortLine = 1024;
constexpr __u64 kSurge = 4096;
constexpr __u32 kBytesPerTicket = 2048;

constexpr __s64 kRest = 1'000'000;

// One frame's way through the program. The first pass over its matches decides, and the second acts.
struct Passage {
  __u64 time;  // In nanoseconds, for the log. 0 while the frame concerns no gate.
  __s64 now;   // The same for the gates.
  __u64 first;
  __s64 soonest;
  __u32 sent;
  __u32 packets;
  __u32 filled;
  __u32 closed;   // A spell would have it wait.
  __u32 behind;   // It must wait behind a held frame.
  __u32 awkward;  // Holding it could do harm, so it waits for no spell.
  __u32 held;
  __u32 brakes;
};

// A match, for a global function.
struct Piece {
  __u32 slot;
  __u32 at;
  __u32 size;
  __u32 packets;
  __u32 form;
};

static CW_INLINE Piece piece_of(__sk_buff* frame, const Match& match) {
  return {match.point != nullptr ? match.point->slot : kNoSlot, match.at, match.size,
          wire_packets(frame, match), match.form};
}

extern "C" __attribute__((noinline)) int pass_gate(__u32 slot, __s64 now) {
  SlotGate* gate = gate_at(slot);
  if (gate == nullptr) return 0;
  const cw::timing::Schedule schedule = current(gate->current) != 0 ? gate->schedules[1] : gate->schedules[0];
  const __s64 last = gate->gate.last;
  gate->gate.pass(schedule, now > last ? now : last);
  return 1;
}

// A part of a train counts as that part of a frame, since a train whose chains are all due is written whole.
static CW_INLINE __u64 work_for(__sk_buff* frame, const Piece& piece, const HoldState& state) {
  const __u32 merging = piece.form == Record::kDatagrams ? __u32{Record::kMergedUdp} : merging_of(frame);
  const __u64 each = __u64{state.pace} * 3 / 2;
  const bool uncut = merging != 0 && (merging & ~state.uncut) == 0;
  return (uncut ? each * piece.size / frame->len : each * piece.packets) + piece.size / kBytesPerNanosecond;
}

static CW_INLINE void count_work(SlotGate& gate, __u64 time, __u64 more) {
  const __u64 busy = gate.busy_until;
  const __u64 work = (busy > time ? busy - time : 0) + more;
  gate.busy_until = time + (work < kWorkRemembered ? work : kWorkRemembered);
}

// A process that is `max_delay` behind with any frame gets no new spell's packets.
static CW_INLINE bool is_closed(const Passage& passage, const SlotGate& gate, const HoldState& state) {
  return gate.gate.opens > passage.now && passage.now >= gate.rests_until &&
         gate.busy_until <= passage.time + kLongestWork && current(state.process.awake) != 0 &&
         passage.now < state.holds_until && passage.now - gate.max_delay <= state.due &&
         state.out < kRoomForSpells;
}

// Packets wait behind held ones for as long as the process runs and there is room. Otherwise the held ones
// are given up, and a packet waits only for one that has just left to be out of its reach.
static CW_INLINE bool must_follow(const Passage& passage, SlotGate& gate, const HoldState& state) {
  const __u64 held = current(gate.held);
  if (held == 0) {
    gate.overrun = gate.surging = 0;
    return false;
  }
  if (held > kSurge) gate.surging = 1;
  if (held > kShortLine && state.out > kRoomForLongLines) {
    gate.overrun = 1;
    gate.rests_until = passage.now + kRest;
  }
  const __s64 since = passage.now - gate.max_delay - kLongestStall;
  const bool hangs = since > current(state.due) && since > current(state.worked);
  if (!hangs && gate.overrun == 0 && current(state.process.awake) != 0) return true;
  __sync_fetch_and_add(&gate.era, 1);
  return !hangs && current(gate.fence) > current(state.fence);
}

extern "C" __attribute__((noinline)) int decide(__sk_buff* frame, Passage* passage, const Piece* piece) {
  if (passage == nullptr || piece == nullptr) return 0;
  SlotGate* gate = gate_at(piece->slot);
  const HoldState* state = hold_state();
  if (gate == nullptr || state == nullptr) return 0;
  passage->packets += piece->packets;
  if (piece->slot == kNoSlot) {
    passage->awkward = 1;
    if (current(gate->held) == 0) return 0;
  }
  if (passage->time == 0) {
    passage->time = read_clock();
    passage->now = passage->time / 1000;
  }
  pass_gate(piece->slot, passage->now);
  count_work(*gate, passage->time, work_for(frame, *piece, *state));
  if (must_follow(*passage, *gate, *state)) passage->behind = 1;
  if (is_closed(*passage, *gate, *state)) passage->closed = 1;
  // Anywhere else, one socket may send for several tenants.
  if (gate->surging != 0 && piece->form == Record::kPlain && passage->sent == 0) passage->brakes = 1;
  return 1;
}

// Once for each time that the process is late.
static CW_INLINE void wake_standby_if_late(const Passage& passage, HoldState& state) {
  const __s64 since = passage.now - kLateForAlarm;
  const __s64 due = current(state.due);
  if (since <= due || since <= state.worked || state.alarmed == due) return;
  state.alarmed = due;
  call(BPF_FUNC_ringbuf_output, &alarm, &since, sizeof since, BPF_RB_FORCE_WAKEUP);
}

static CW_INLINE void take_tickets(Passage& passage, HoldState& state, __u32 bytes) {
  if (bytes / kBytesPerTicket > passage.packets) passage.packets = bytes / kBytesPerTicket;
  const __u64 count = passage.packets;
  if (__sync_fetch_and_add(&state.out, count) + count > (count > kShortLine ? kRoomForLongLines : kRoom)) {
    __sync_fetch_and_sub(&state.out, count);
    return;
  }
  passage.first = __sync_fetch_and_add(&state.next, count);
  passage.held = 1;
}

// Between the passes. Returns 0 if the frame concerns no gate.
extern "C" __attribute__((noinline)) int prepare(__sk_buff* frame, Passage* passage) {
  HoldState* state = hold_state();
  if (passage == nullptr || state == nullptr || passage->time == 0) return 0;
  wake_standby_if_late(*passage, *state);
  if (frame->len > kLongestFrame) passage->awkward = 1;
  if (passage->behind == 0 && (passage->closed == 0 || passage->awkward != 0)) return 1;
  if (ends_in_tag(frame) || has_tunnel_key(frame) || is_from_bridge(frame, passage->sent != 0)) {
    passage->behind = 0;  // No frame of its connection is ever held, so it overtakes none.
  } else {
    take_tickets(*passage, *state, frame->len);
  }
  return 1;
}

extern "C" __attribute__((noinline)) int act(Passage* passage, const Piece* piece) {
  if (passage == nullptr || piece == nullptr) return 0;
  SlotGate* gate = gate_at(piece->slot);
  if (gate == nullptr) return 0;
  if (passage->awkward != 0) gate->rests_until = passage->now + kRest;
  if (passage->held == 0) {
    if (passage->behind != 0) __sync_fetch_and_add(&gate->era, 1);
    return 0;
  }
  Ticket* ticket = ticket_at(passage->first + passage->filled++);
  if (ticket == nullptr) return 0;
  const __s64 opens = gate->gate.opens;
  ticket->came = passage->now;
  ticket->leaves = opens > passage->now ? opens : passage->now;
  ticket->era = current(gate->era);
  ticket->slot = piece->slot;
  ticket->packets = piece->packets;
  if (ticket->leaves < passage->soonest) passage->soonest = ticket->leaves;
  __sync_fetch_and_add(&gate->held, piece->packets);
  return 1;
}

extern "C" __attribute__((noinline)) int log_piece(__sk_buff* frame, const PointValue* point,
                                                   const Passage* passage, const Piece* piece) {
  if (point == nullptr || passage == nullptr || piece == nullptr) return 0;
  const Match match{point, static_cast<Record::Form>(piece->form), piece->at, piece->size};
  const bool copied = copy(frame, match, [passage](__u64& time) {
    time = passage->time;
    return passage->held != 0 ? note_of(passage->first) : 0;
  });
  return copied ? 1 : 0;
}

static long overtake(__u32 index, const __u64* first) {
  const Ticket* ticket = ticket_at(*first + index);
  if (SlotGate* gate = ticket != nullptr ? gate_at(ticket->slot) : nullptr)
    __sync_fetch_and_add(&gate->era, 1);
  return 0;
}

// A copy goes to the device, so that the frame itself can pass if the device has gone with its process.
extern "C" __attribute__((noinline)) int divert(__sk_buff* frame, const Passage* passage) {
  HoldState* state = hold_state();
  if (passage == nullptr || state == nullptr || passage->held == 0) return TC_ACT_UNSPEC;
  const __u64 first = passage->first;
  Ticket* ticket = ticket_at(first);
  if (ticket == nullptr) return TC_ACT_UNSPEC;
  const TicketLabel label{.place = static_cast<__u32>(first % kMaxHeld)};
  const bool labelled =
      note_origin(frame, passage->sent != 0, ticket->origin) && store(frame, TicketLabel::kAt, label);
  const bool diverted = labelled && send_copy(frame, kHoldDevice);
  if (diverted) {
    note_hash(frame, ticket->origin);
  } else {
    if (labelled) store(frame, TicketLabel::kAt, ticket->origin.source);
    call(BPF_FUNC_loop, passage->filled, overtake, &first, 0);
  }

  ticket->taken = passage->packets;
  ticket->filled = passage->filled;
  ticket->diverted = diverted;
  ticket->cleared = 0;
  ticket->brakes = passage->brakes;
  __atomic_exchange_n(&ticket->issued, first + 1, __ATOMIC_SEQ_CST);
  if (passage->soonest < current(state->due)) {
    state->due = passage->soonest;
    call(BPF_FUNC_ringbuf_output, &bell, &label, sizeof label, BPF_RB_FORCE_WAKEUP);
  }
  return diverted ? sweep(frame, label.place) : TC_ACT_UNSPEC;
}

struct Tour {
  Walk walk;
  Passage passage;
};

static CW_INLINE void decide_on(Tour& tour, const Match& match) {
  if (match.size == 0) return;
  const Piece piece = piece_of(tour.walk.frame, match);
  decide(tour.walk.frame, &tour.passage, &piece);
}

static CW_INLINE void act_on(Tour& tour, const Match& match) {
  if (match.size == 0) return;
  const Piece piece = piece_of(tour.walk.frame, match);
  act(&tour.passage, &piece);
  if (match.point != nullptr) log_piece(tour.walk.frame, match.point, &tour.passage, &piece);
}

// The kernel wants a name for each parameter.
static long decide_on_datagram([[maybe_unused]] __u32 index, Tour* tour) {
  decide_on(*tour, next_match(tour->walk));
  return has_ended(tour->walk) ? 1 : 0;
}

static long act_on_datagram([[maybe_unused]] __u32 index, Tour* tour) {
  act_on(*tour, next_match(tour->walk));
  return has_ended(tour->walk) ? 1 : 0;
}

static CW_INLINE int tag(__sk_buff* frame, bool sent) {
  if (const int verdict = take_back(frame, sent); verdict != kNotReturning) return verdict;

  Tour tour{};
  Passage& passage = tour.passage;
  passage.soonest = kNever;
  passage.sent = sent;
  const Match whole = begin_walk(frame, sent, tour.walk);
  if (whole.point == nullptr) copy_if_fragment(frame, sent);
  const Walk start = tour.walk;
  decide_on(tour, whole);
  if (start.step != 0) call(BPF_FUNC_loop, kMostInTrain, decide_on_datagram, &tour, 0);
  if (prepare(frame, &passage) == 0) return TC_ACT_UNSPEC;
  ask_linux(frame);
  tour.walk = start;
  act_on(tour, whole);
  if (start.step != 0) call(BPF_FUNC_loop, kMostInTrain, act_on_datagram, &tour, 0);
  return divert(frame, &passage);
}

extern "C" CW_SECTION("tc") int on_rx(__sk_buff* frame) { return tag(frame, false); }
extern "C" CW_SECTION("tc") int on_tx(__sk_buff* frame) { return tag(frame, true); }
extern "C" CW_SECTION("tc") int on_release(__sk_buff* frame) { return release(frame); }
extern "C" CW_SECTION("tc") int on_turn(__sk_buff* frame) { return turn_back(frame); }
