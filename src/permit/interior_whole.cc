#include <algorithm>
#include <numeric>

#include "permit/interior.h"

// Packets that are cut as they were when they entered.
namespace cw::packet {
namespace {

constexpr size_t kMostRivals = 16;
constexpr size_t kMostNamed = 24;
constexpr size_t kNamingBytes = 128;

// How much of what may change has not.
int likeness(const Shape& a, const Shape& b) {
  const Connection& ours = a.quoted.value_or(a.ends);
  const Connection& theirs = b.quoted.value_or(b.ends);
  const std::array same{a.id == b.id,
                        a.seq == b.seq,
                        a.ack == b.ack,
                        std::ranges::equal(a.options, b.options),
                        ours.src == theirs.src,
                        ours.src_port == theirs.src_port,
                        ours.dest == theirs.dest,
                        ours.dest_port == theirs.dest_port,
                        a.vlans == b.vlans};
  return static_cast<int>(std::ranges::count(same, true));
}

}  // namespace

// Returns whether no other can be better.
bool Interior::weigh(Held& packet, const Leaving& left, std::optional<Choice>& best) {
  const Keyed& shape = packet.shape;
  if (shape.contents != left.contents || !packet.is_whole() || (best && best->packet == &packet))
    return false;
  const std::optional<Permissions> needs = needed_for(shape, left);
  if (!needs || (*needs == 0 && packet.digest != left.digest)) return false;
  Fit fit = left.follows ? Fit::kKnown : translations_.fit(shape, left, packet.time);
  const Fit together = left.fragment ? fit_datagram(packet, left) : Fit::kKnown;
  if (left.follows || together <= Fit::kUnsure) fit = std::min(fit, together);
  const bool has_way = *needs == 0 && fit <= Fit::kUnsure && !left.follows && !left.quoted;
  const Fit stays =
      std::min(together, has_way ? translations_.fit_unchanged(shape, packet.time, &left.parsed) : Fit::kNew);
  Choice choice{.packet = &packet,
                .needs = *needs,
                .fit = fit,
                .allowed = *needs == 0 ? stays != Fit::kBreaks : fit != Fit::kBreaks && allows(*needs),
                .stays_in_doubt = *needs == 0 && stays == Fit::kUnsure,
                .own = shape.connection == left.source,
                .likeness = likeness(shape, left)};

  const auto rank = [](const Choice& each) {
    return std::tuple(each.allowed, each.needs == 0, each.allowed || each.own, each.fit, each.likeness);
  };
  if (best && rank(choice) == rank(*best)) {
    const Keyed& other = best->packet->shape;
    choice.other_ends = best->other_ends |=
        shape.ends != other.ends || shape.vlans != other.vlans || (left.fragment && shape.id != other.id);
    choice.other_numbers = best->other_numbers |= !shape.same_numbers(other);
    if (held_.turn_of(packet) < held_.turn_of(*best->packet)) return false;
  }
  if (best && rank(choice) < rank(*best)) return false;
  best = choice;
  return choice.allowed && !packet.answered() && (*needs == 0 || fit == Fit::kKnown) && shape.id == left.id &&
         shape.edits == left.edits && shape.vlans == left.vlans && held_.turn_of(packet).first;
}

// The narrowest searches come first. One that cannot find an allowed change only glances, for a hint.
std::optional<Interior::Choice> Interior::choose_whole(const Leaving& left) {
  std::optional<Choice> best;
  if (Held* next = held_.next(); next != nullptr && weigh(*next, left, best)) return best;
  const auto search = [&](By by, uint64_t key, bool is_needed) {
    size_t rivals = 0;
    held_.each(
        by, key,
        [&](Held& packet) {
          return weigh(packet, left, best) || (best && best->allowed && ++rivals > kMostRivals);
        },
        is_needed ? SIZE_MAX : kGlance);
    // The right one may be among those that were not looked at.
    if (rivals > kMostRivals && best->fit != Fit::kKnown && best->packet != held_.next())
      best->other_ends = true;
    return best && best->allowed && (best->needs == 0 || best->fit > Fit::kUnsure);
  };

  const Way* way = left.way;
  const uint64_t as_it_is = held_.key_of(By::kBoth, left);
  if (search(By::kBoth, as_it_is, true) && best->needs == 0) return best;
  if (way != nullptr) {
    const uint64_t as_it_was = held_.key_of_both(left, left.source, left.seq - way->seq_offset.value_or(0),
                                                 left.acks() ? left.ack - way->ack_offset.value_or(0) : 0);
    if (as_it_was != as_it_is) search(By::kBoth, as_it_was, true);
    if (best && best->allowed && best->fit == Fit::kKnown && best->packet->shape.id == left.id &&
        best->packet->shape.edits == left.edits)
      return best;
  }
  const bool knows_numbers = way != nullptr && way->knows_offsets() && !left.opens();
  for (const By by : {By::kOptions, By::kNumbers}) {
    const bool is_needed = allows(by == By::kOptions ? kNat : kNat | kNormalize);
    if (search(by, held_.key_of(by, left), is_needed) &&
        (held_.key_of(by, best->packet->shape) == held_.key_of(by, left) ||
         (knows_numbers && best->fit == Fit::kKnown)))
      return best;
  }
  if (search(By::kConnection, left.source, allows(kNormalize) && left.ends.proto == kTcp && !knows_numbers) &&
      best->fit == Fit::kKnown)
    return best;
  search(By::kContents, left.contents, allows(kNat | kNormalize) && (!knows_numbers || left.size != 0));
  return best;
}

Interior::Tie Interior::take_whole(const Choice& choice, const Leaving& left) {
  Held& packet = *choice.packet;
  const bool was_answered = !pass_answers_on(packet);
  const bool is_guess = choice.fit != Fit::kKnown && packet.shape.is_mere_lookalike(left);
  const bool is_refused = was_answered && !is_guess;
  // Its twin, which nothing has refused, may have been taken for another that left.
  if (is_refused && packet.shape.is_mere_lookalike(left) &&
      forgotten_.take(left, left.way).match != Forgotten::Match::kNone)
    return untied(left);
  const bool is_unsure = choice.fit == Fit::kUnsure || (was_answered && is_guess);
  // A forgotten packet may fit as well.
  const bool has_rival =
      (choice.needs & kNormalize) != 0 && choice.fit != Fit::kKnown &&
      forgotten_.find(left, left.way) >= Forgotten::match_of(packet.shape, packet.shape.edits, left);
  // What a bare segment teaches is only a guess, and its own connection's lookalikes would teach the same
  // ends.
  const bool has_other_source =
      has_rival && (choice.needs & kNat) != 0 &&
      (!is_guess || (!keeps_id(packet.shape, left) && forgotten_.has_others(left, packet.shape.connection)));
  if ((!choice.other_ends || choice.guess) && !has_other_source && choice.fit != Fit::kBreaks &&
      (choice.needs != 0 || !is_unsure)) {
    if (!left.quoted && !left.follows)
      learn(packet.shape, packet, left, (choice.needs & kNormalize) == 0, choice.other_numbers || has_rival,
            choice.guess.has_value());
    if (left.fragment) learn_datagram(packet, left);
  }
  // If the choice is wrong, the packet itself has yet to leave.
  if ((choice.other_ends || choice.other_numbers) && packet.shape.is_mere_lookalike(left))
    forgotten_.add(packet);
  if (choice.other_ends && left.fragment && !left.follows) leave_in_place_of_try(packet);
  if (may_hold_unseen(left.time)) weigh_unseen(choice, left);
  held_.let_out(packet);
  if (is_refused) return {.kind = TieKind::kRefused, .like = &packet.identity};
  packet.doubtful |=
      choice.stays_in_doubt || (is_unsure && choice.needs != 0) || has_new_records(packet.shape, left);
  return {.kind = choice.needs == 0 && !packet.doubtful ? TieKind::kSame : TieKind::kChanged,
          .entered = {&packet},
          .stays_in_doubt = choice.stays_in_doubt,
          .guess = choice.guess};
}

// A segment that seems shifted may be an unseen lookalike of the one that was chosen. That one is then still
// to leave, and has overtaken nothing. Unseen packets are unlikely once one that entered after them has
// surely left, or none has come out for a while. An IP id is no sign of one: new ids meet old ones by chance.
void Interior::weigh_unseen(const Choice& choice, const Leaving& left) {
  Held& packet = *choice.packet;
  const bool is_shifted = !packet.shape.same_numbers(left);
  if (is_shifted && choice.needs == kNormalize) mistaken_.add(packet.digest, packet.time);
  if ((choice.needs & kNormalize) == 0 || keeps_id(packet.shape, left) ||
      (left.ends.proto == kTcp && !left.follows && !is_shifted)) {
    surely_left_ = std::max(surely_left_, packet.time);
  } else if (is_shifted && surely_left_ < settings_.began && held_.oldest() != &packet) {
    packet.doubtful |= left.time < std::max(settings_.began, unknown_left_) + kOvertakenLimit;
  }
}

// An unseen lookalike has left in this packet's place, and what that taught was wrong.
std::optional<Interior::Tie> Interior::take_mistaken(const std::optional<Choice>& choice,
                                                     const Leaving& left) {
  if ((choice && choice->needs == 0) || !mistaken_.take(left.digest)) return std::nullopt;
  if (left.way != nullptr) translations_.forget_offsets(*left.way);
  return Tie{.kind = TieKind::kForgotten, .stays_in_doubt = true};
}

// Whether a packet that left translated can have been no other connection's.
bool Interior::is_sole_source(const Held& packet, const Leaving& left) {
  if (may_hold_unseen(left.time) || forgotten_.find(left, nullptr) != Forgotten::Match::kNone) return false;
  const By by = allows(kNormalize) ? By::kContents : By::kOptions;
  size_t looks = 0;
  bool is_rivalled = false;
  held_.each(by, held_.key_of(by, left), [&](const Held& other) {
    return is_rivalled = other.shape.connection != packet.shape.connection || ++looks > kMostRivals;
  });
  return !is_rivalled && !held_.take_shortfall();
}

bool Interior::has_inside(uint64_t connection) {
  bool found = false;
  held_.each(By::kConnection, connection, [&](const Held&) { return found = true; });
  return found || held_.take_shortfall();
}

// A name decides whose block is told, and whose packet counts as dropped instead. So a packet is named after
// another connection's only if its own has none that it could be, and more than its headers agree.
std::optional<Interior::Tie> Interior::blame_lookalike(const Choice& choice, const Leaving& left) {
  const Held& packet = *choice.packet;
  const bool is_telling = left.size != 0 || (left.way == nullptr && packet.shape.same_numbers(left));
  if (!choice.own && (!is_telling || has_inside(left.source))) return std::nullopt;
  const Permissions lacks = choice.fit == Fit::kBreaks ? 0 : choice.needs & ~settings_.allowed;
  if (lacks == 0) return Tie{.like = &packet.identity};
  held_.overtake(packet);
  return Tie{.lacks = lacks, .entered = {&packet}, .like = &packet.identity};
}

const Digested* Interior::find_like(const Leaving& left) {
  if (left.way != nullptr && !left.fragment) return untied(left).like;
  if (!allows(kNat) || has_inside(left.connection)) return nullptr;
  const Bytes sample = left.data.first(std::min(kNamingBytes, left.data.size()));
  const auto equal_to = [&](Bytes data) -> size_t {
    const Bytes both = sample.first(std::min(sample.size(), data.size()));
    return std::inner_product(both.begin(), both.end(), data.begin(), size_t{0}, std::plus(),
                              std::equal_to());
  };
  // A few bytes may be found anywhere.
  const bool may_be_piece =
      allows(kNormalize) && is_stream_data(left) && sample.size() >= HeldPackets::kHeadSize;
  const Held* best = nullptr;
  size_t most = 0;
  held_.each(
      By::kAll, 0,
      [&](const Held& packet) {
        const Shape& shape = packet.shape;
        const bool may_be_recut = may_be_piece && is_stream_data(shape) && cut_alike(shape, left);
        if (!may_be_recut && (shape.rest != left.rest || shape.data.size() != left.data.size())) return false;
        size_t equal = equal_to(shape.data);
        if (const auto start = may_be_recut ? find_start(left.data, shape.data, 1) : std::nullopt)
          equal = std::max(equal, equal_to(shape.data.subspan(*start)));
        const bool is_like = sample.empty() ? shape.seq == left.seq : 2 * equal >= sample.size();
        const size_t score = 1 + equal + likeness(shape, left);
        if (is_like && score > std::exchange(most, std::max(most, score))) best = &packet;
        return false;
      },
      kMostNamed);
  return best == nullptr ? nullptr : &best->identity;
}

}  // namespace cw::packet
