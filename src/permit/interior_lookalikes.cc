#include "permit/interior.h"

// Packets that differ only in what the function may change.
namespace cw::packet {
namespace {

constexpr size_t kMostLooks = 16;

uint64_t numbered(const Keyed& shape) { return combined(shape.contents, shape.seq, shape.ack); }

uint64_t connection_bit(const Keyed& shape) { return uint64_t{1} << shape.connection % 64; }

bool is_in_reach(Interior::Timing timing) {
  return timing != Interior::Timing::kStale && timing != Interior::Timing::kFarAhead;
}

}  // namespace

// Of the contents, and of all else that the function may not change or is known to change in one way.
uint64_t Interior::family_key(const Keyed& shape, uint64_t connection, const Header& numbers,
                              Known known) const {
  const bool has_ends = known.ends || !allows(kNat);
  if (!allows(kNormalize))
    return combined(shape.contents, has_ends ? connection : 0, shape.seq, shape.ack, shape.id, shape.edits);
  if (!has_ends) return shape.contents;
  const bool has_numbers = known.seq && known.ack;
  return combined(shape.contents, connection, has_numbers ? combined(numbers.seq, numbers.ack) : 0);
}

// What is known may have changed since a twin entered, and twins can never be told apart.
Digest Interior::join_family(Held& packet, bool is_alone) {
  const Keyed& shape = packet.shape;
  const Known known = shape.quoted || shape.follows ? Known() : translations_.foresee(shape, packet.time);
  const uint64_t key = family_key(shape, shape.connection, shape, known);
  const uint64_t bit = connection_bit(shape);
  const Held* twin = held_.twin_of(packet);
  std::shared_ptr<Family> found = twin != nullptr ? twin->lookalikes : families_.find(key, packet.time);
  // Nor can it be told from its connection's earlier ones while the offsets are unknown.
  if (!found && known.ends && !(known.seq && known.ack)) {
    found = families_.find(family_key(shape, shape.connection, shape, {}), packet.time);
    if (found && (found->connections & bit) == 0) found = nullptr;
  }
  if (is_alone) found = nullptr;
  // A stream that was out of step when less was known of it still is.
  if (known.ends) families_.prolong(family_key(shape, shape.connection, shape, {}), shape, packet.time);
  if (known.ends && allows(kNormalize))
    families_.prolong(family_key(shape, shape.connection, shape, {.ends = true}), shape, packet.time);
  const bool was_mixed = found && found->mixed_ends;
  packet.lookalikes = families_.join(std::move(found), key, shape, packet.identity.digest, packet.time);
  packet.lookalikes->repeated |= packet.lookalikes->connections & bit;
  packet.lookalikes->connections |= bit;
  if (const Family& family = *packet.lookalikes; family.mixed_ends && allows(kNat)) {
    const auto count = [&](const Header& member) {
      lookalike_ends_.enter(shape.contents, hash_(with_vlans(member.ends, member.vlans)), packet.time);
    };
    count(shape);
    if (!was_mixed) count(family.first);
  }
  // Whichever SYN is taken to leave, it may be any of them.
  if (const Family& family = *packet.lookalikes; shape.opens() && family.mixed_ends && !shape.quoted) {
    translations_.reopen(shape, packet.time);
    if (!std::exchange(packet.lookalikes->first_reopened, true))
      translations_.reopen(family.first, packet.time);
  }
  return packet.family = packet.lookalikes->name;
}

// The leaving packet is some member of the family, unless it is one that was forgotten or never seen. So what
// all members agree in is certain.
Interior::Known Interior::known_from(const Choice& choice, const Leaving& left) {
  const Held& packet = *choice.packet;
  const Family* family = packet.lookalikes.get();
  if (family == nullptr) return {true, true, true};
  const bool is_own = choice.own && (left.way != nullptr || choice.fit == Fit::kKnown);
  const bool is_seen = !may_hold_unseen(left.time) && !choice.other_family;
  const bool is_told = choice.by_numbers && !choice.other_ends && family->guesses == 0;
  const bool ends = !allows(kNat) || is_own || is_told ||
                    (is_seen && !family->mixed_ends && !forgotten_.has_others(left, packet.shape.connection));
  if (!allows(kNormalize) || left.ends.proto != kTcp || choice.by_numbers) return {ends, true, true};
  if (choice.fit == Fit::kKnown && left.way != nullptr && left.way->knows_offsets())
    return {ends, true, true};
  const bool mirrors = translations_.mirrors_opposite(packet.shape, left, packet.time);
  const bool is_member = is_seen && forgotten_.find(left, left.way) == Forgotten::Match::kNone;
  const bool is_its_only = is_own && (family->repeated & connection_bit(packet.shape)) == 0;
  return {.ends = ends,
          .seq = (is_member && (is_its_only || !family->mixed_seq)) ||
                 (left.seq != 0 && left.seq == packet.shape.seq),
          .ack = (is_member && (is_its_only || !family->mixed_ack)) ||
                 (left.ack != 0 && left.ack == packet.shape.ack) || mirrors};
}

// A packet that left as it entered needs no note, since its digest is all that a twin needs to be counted by.
void Interior::note_taken(const Choice& choice, Known known, const Leaving& left) {
  const Held& packet = *choice.packet;
  Family* family = packet.lookalikes.get();
  if (family == nullptr || (choice.needs == 0 && packet.family == packet.identity.digest)) return;
  if (may_hold_unseen(left.time)) ++family->displaced;
  if (may_hold_unseen(left.time) && !packet.shape.same_numbers(left))
    mistaken_.add(numbered(packet.shape), packet.time);
  const bool is_mixed = family->mixed_ends || family->mixed_seq || family->mixed_ack;
  if (is_mixed && !(known.ends && known.seq && known.ack)) ++family->guesses;
}

// A segment with the very numbers of one that was taken to leave shifted is that one. If it took the next
// member instead, the stream would stay out of step.
bool Interior::take_mistaken(const std::optional<Choice>& choice, const Leaving& left) {
  return !(choice && choice->packet->shape.same_numbers(left)) && mistaken_.take(numbered(left));
}

// Whether it may be a packet in whose place another was taken. Each such place serves once.
bool Interior::take_displaced(const Leaving& left, bool of_any_connection) {
  Header numbers = left;
  if (left.way != nullptr) {
    numbers.seq -= left.way->seq_offset.value_or(0);
    numbers.ack -= left.acks() ? left.way->ack_offset.value_or(0) : 0;
  }
  for (const Known known : {Known{true, true, true}, Known{.ends = true}, Known()}) {
    if (!known.ends && !of_any_connection) break;
    const auto family = families_.find(family_key(left, left.source, numbers, known), left.time);
    if (!family) continue;
    Header member = family->first;
    if (family->mixed_seq) member.seq = numbers.seq;
    if (family->mixed_ack) member.ack = numbers.ack;
    // Its own direction may not have shown the offset yet, though the other has.
    if (family->mixed_ack && (left.way == nullptr || !left.way->ack_offset)) member.flags &= ~kTcpAck;
    const bool may_fit = family->mixed_ends || left.quoted || left.follows ||
                         translations_.fit(member, left, left.time) != Fit::kBreaks;
    if (may_fit && take_displaced(family.get())) return true;
  }
  return false;
}

bool Interior::take_displaced(Family* family) {
  if (family == nullptr || family->guesses + family->displaced == 0) return false;
  --(family->displaced > 0 ? family->displaced : family->guesses);
  return true;
}

// A packet with no lookalike inside teaches nothing if an unseen one may have left in its place. But if its
// connection then leaves in another way, that cannot be called allowed either.
bool Interior::differs_from_last(const Held& packet, Known known, const Leaving& left) {
  if (!allows(kNat)) return false;
  const uint64_t key = combined(packet.shape.connection, packet.shape.vlans[0], packet.shape.vlans[1]);
  const uint64_t* last = unproven_.find(key);
  if (last == nullptr && known.ends) return false;
  const bool differs = last != nullptr && *last != left.connection && !left.opens();
  unproven_.erase(key);
  if (packet.lookalikes->mixed_ends) return false;
  if (!known.ends) unproven_.put(key, left.connection, left.time);
  return differs;
}

// A SYN begins anew, and a packet that was not seen to enter may be of any connection.
bool Interior::fits_no_member(const Held& packet, Known known, const Leaving& left) {
  if (known.ends || left.opens() || may_hold_unseen(left.time)) return false;
  const Family& family = *packet.lookalikes;
  return family.mixed_ends && family.displaced == 0 &&
         !lookalike_ends_.admit(family, left.contents, hash_(with_vlans(left.ends, left.vlans)), packet.time);
}

// For a caller that gives `timing_of`, and datagrams that differ only in their ends. A packet that is early
// yields to one that is due and in turn or owed, and one that is stale or far ahead yields to any in reach
// but a late, overtaken one. Until a connection's translation is known, the tie is a guess if a packet of
// another connection is in reach and fits too, or if one that an earlier guess passed over is, or if one out
// of reach fits just as well.
Interior::Choice Interior::weigh_lookalikes(Choice choice, const Leaving& left) {
  if (!settings_.timing_of || (choice.needs & kNat) == 0 || left.ends.proto == kTcp || left.fragment ||
      left.quoted)
    return choice;
  const bool is_known = choice.own && choice.fit == Fit::kKnown && left.way != nullptr;
  const Timing chosen = settings_.timing_of(*choice.packet);
  if (is_known && chosen != Timing::kFarAhead) return choice;

  boost::container::small_vector<Held*, 4> rivals;
  if (chosen != Timing::kStale) rivals.push_back(choice.packet);
  std::optional<Choice> timely;
  bool is_alone = true;
  bool is_owed = choice.packet->passed_over;
  const By by = allows(kNormalize) ? By::kContents : By::kNumbers;
  held_.each(
      by, held_.key_of(by, left),
      [&](Held& packet) {
        const Timing timing = settings_.timing_of(packet);
        is_alone &= packet.shape.connection == choice.packet->shape.connection;
        if (!is_in_reach(timing)) return false;
        is_owed |= packet.passed_over;
        std::optional<Choice> other;
        weigh(packet, left, other);
        if (!other || !other->allowed || (is_known && !other->own)) return false;
        rivals.push_back(&packet);
        const bool in_turn = held_.turn_of(packet).first;
        if (chosen == Timing::kEarly
                ? timing < chosen && (in_turn || packet.passed_over)
                : !is_in_reach(chosen) && (in_turn || packet.passed_over || timing != Timing::kLate))
          weigh(packet, left, timely);
        return false;
      },
      kMostLooks);
  choice = timely.value_or(choice);

  const auto is_own = [&](const Held* rival) {
    return rival->shape.connection == choice.packet->shape.connection;
  };
  const bool is_sole = is_in_reach(chosen) ? std::ranges::all_of(rivals, is_own) : is_alone;
  if (is_known || (is_sole && !is_owed && !choice.other_ends)) return choice;
  choice.guess = Guess{.contents = left.contents};
  for (Held* rival : rivals) {
    if (rival != choice.packet && !std::exchange(rival->passed_over, true))
      choice.guess->passed_over.push_back(rival);
  }
  return choice;
}

}  // namespace cw::packet
