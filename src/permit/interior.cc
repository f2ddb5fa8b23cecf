#include "permit/interior.h"

namespace cw::packet {
namespace {

// What tells a packet from the others of its connection, if any numbers are known to count.
uint64_t look_of(const Keyed& left, bool with_numbers) {
  if (left.ends.proto != kTcp) return left.contents;
  uint64_t start = 0;
  std::ranges::copy(left.data.first(std::min(sizeof start, left.data.size())),
                    reinterpret_cast<uint8_t*>(&start));
  return combined(start, left.flags & (kTcpSyn | kTcpRst), with_numbers ? combined(left.seq, left.ack) : 0);
}

}  // namespace

Interior::Interior(const Digester& digester, Settings settings)
    : hash_(digester),
      settings_(std::move(settings)),
      young_until_(settings_.began + kMemory),
      shared_translations_(
          std::make_shared<Translations>(hash_, std::move(settings_.earlier), settings_.began)),
      held_(hash_, settings_.allowed, settings_.is_gone),
      forgotten_(settings_.allowed, kMemory, translations_, held_, hash_),
      given_up_(settings_.allowed, kMemory, held_, hash_) {
  if (settings_.lacks_past) forgotten_.lose_fragments(UINT32_MAX, settings_.began);
}

void Interior::enter(Packet packet) {
  if (packet.parsed.connection.family != 0) held_.add(std::move(packet));
}

void Interior::missed_until(Nanos time) {
  if (time <= settings_.began) return;
  settings_.began = time;
  young_until_ = time + kMemory;
}

void Interior::forget(Nanos time) {
  held_.tidy();
  for (Held* oldest = held_.oldest(); oldest != nullptr; held_.pop_oldest(), oldest = held_.oldest()) {
    if (!held_.is_inside(*oldest)) continue;
    if (std::max(oldest->time, stalled_until_) + kMemory >= time && held_.bytes() <= settings_.most_bytes)
      break;
    if (oldest->surely_answered) {
      spent_.add(oldest->digest, oldest->time);
      continue;
    }
    if (settings_.allowed != 0 && oldest->is_whole()) forgotten_.add(*oldest);
    if (allows(kNormalize)) given_up_.add(*oldest, time);
  }
  given_up_.expire(time);
  spent_.expire(time);
  maybe_spent_.expire(time);
  mistaken_.expire(time);
  forgotten_.expire(time);
}

// What clears the function is tried first, then what excuses it, and last what only names the packet.
Interior::Tie Interior::leave(const Parsed& packet, Digest digest, Nanos time) {
  forget(time);
  if (packet.connection.family == 0) return {};
  held_.earn(packet.body.size());
  held_.take_shortfall();
  Leaving left{Keyed(packet, hash_), packet, digest, time, nullptr, 0};
  if (!left.quoted && !left.follows) left.way = translations_.way_to(left.ends, left.vlans, time);
  if (left.way != nullptr && left.ends.proto == kTcp && !left.opens())
    left.opening = opening_of(packet, left.way->seq_offset.value_or(0));
  left.source = hash_(left.way != nullptr ? left.way->source() : translations_.likely_source(left, time));

  const std::optional<Choice> whole = choose_whole(left);
  if (std::optional<Tie> tie = take_mistaken(whole, left)) return std::move(*tie);
  const bool is_allowed = whole && whole->allowed;
  if (is_allowed && (whole->needs & kNormalize) != 0 && is_anothers(*whole, left))
    return excuse(left).value_or(untied(left));
  if (is_allowed && (whole->needs == 0 || whole->fit != Fit::kUnsure))
    return take_whole(weigh_lookalikes(*whole, left), left);
  // Whatever else were said of it, its digest would pass for the packet's.
  if (whole && whole->needs == 0) {
    if (left.way != nullptr && translations_.doubt_offsets(*left.way)) return leave(packet, digest, time);
    held_.let_out(*whole->packet);
    return {.kind = TieKind::kRefused, .like = &whole->packet->identity};
  }
  bool unchecked = held_.take_shortfall() && settings_.allowed != 0;

  std::optional<Tie> unallowed = tie_answer(left);
  if (unallowed && unallowed->kind == TieKind::kAnswer) return *unallowed;
  unchecked |= held_.take_shortfall() && allows(kReject);

  const std::optional<Recut> recut = find_recut(left, true);
  const bool may_cut = recut && allows(recut->needs);
  if (may_cut && (!is_allowed || recut->fit != Fit::kUnsure)) return take_recut(*recut, left);
  unchecked |= held_.take_shortfall() && allows(kNormalize);

  if (is_allowed) return take_whole(weigh_lookalikes(*whole, left), left);
  if (std::optional<Tie> tie = excuse(left)) return std::move(*tie);
  if (unchecked) return untied(left);
  if (allows(kNormalize) && left.way != nullptr && translations_.doubt_offsets(*left.way))
    return leave(packet, digest, time);

  if (std::optional<Tie> tie = whole ? blame_lookalike(*whole, left) : std::nullopt) return std::move(*tie);
  if (unallowed) return *unallowed;
  if (const auto pieces = recut ? recut : allows(kNormalize) ? find_recut(left, false) : std::nullopt)
    return take_recut(*pieces, left);
  unknown_left_ = time;
  return {.like = find_like(left)};
}

// A lookalike must not take the place of a packet that was forgotten, or never seen.
bool Interior::is_anothers(const Choice& choice, const Leaving& left) {
  const Keyed& shape = choice.packet->shape;
  if (held_.overtakes(*choice.packet) && may_be_unseen(left)) return true;
  if (!choice.own && shape.is_mere_lookalike(left) && is_young(left.time)) return true;
  if (may_hold_unseen(left.time) && !keeps_id(shape, left) &&
      translations_.fit_earlier_offsets(shape, left, choice.packet->time) <= Fit::kUnsure)
    return true;
  if (choice.fit == Fit::kKnown && !shape.same_numbers(left)) return false;
  return forgotten_.find(left, left.way) > Forgotten::match_of(shape, shape.edits, left);
}

// While packets that were never seen may be inside, one of them may be taken for a later lookalike, which is
// then left without a tie. Only a packet unlike the one before it shows that the connection is in step.
void Interior::learn(const Header& entered, const Held& packet, const Leaving& left, bool is_exact,
                     bool rivalled, bool guessed_ends) {
  const Way* before = left.way;
  const bool is_sure = is_exact || keeps_id(entered, left) || left.opens();
  const bool is_mirrored =
      left.ack != entered.ack && translations_.mirrors_opposite(entered, left, packet.time);
  const bool is_as_earlier = translations_.fit_earlier_offsets(entered, left, packet.time) == Fit::kKnown;
  const bool is_novel = before != nullptr && (left.size != 0 || !before->guessed) &&
                        look_of(left, !before->guessed) != before->look;
  const bool is_telling = is_sure || is_novel;
  const bool knew_offsets = before != nullptr && before->seq_offset && !before->guessed;
  const bool keeps_offsets = before != nullptr && before->seq_offset == left.seq - entered.seq &&
                             (!entered.acks() || before->ack_offset == left.ack - entered.ack);

  // A change of TCP needs proof only if a bare segment is all that shows it.
  const bool is_same_way = before != nullptr && before->source() == entered.ends;
  const bool needs_proof = !left.fragment && (!is_same_way || before->proved == kForever) &&
                           (left.ends.proto != kTcp || entered.is_mere_lookalike(left));
  // Two lookalikes with different numbers do not have the same offsets by chance.
  const bool repeats_shift = left.ends.proto == kTcp && is_same_way && keeps_offsets &&
                             before->last_told != combined(left.ack, signals_of(left)) &&
                             !may_hold_unseen(left.time);
  const bool proves =
      needs_proof && (repeats_shift || (entered.ends != left.ends && is_sole_source(packet, left)));

  Way* way = translations_.learn(entered, packet.identity, left, packet.time);
  if (way == nullptr) return;
  way->guessed_ends |= guessed_ends;
  if (proves) way->proved = left.time;
  if (is_sure || is_as_earlier || (is_novel && keeps_offsets) ||
      (is_mirrored && (left.size == 0 || entered.seq == left.seq))) {
    way->guessed = false;
  } else if (!keeps_offsets && left.ends.proto == kTcp && !entered.same_numbers(left)) {
    way->guessed |= rivalled || (is_young(left.time) && !knew_offsets);
  }
  if (is_telling) way->unseen = 0;
  if (is_novel && left.size != 0) young_until_ = std::min(young_until_, left.time + kOvertakenLimit);
  if (!is_telling && is_young(left.time)) way->unseen += 1 + left.size;
  way->look = look_of(left, !way->guessed);
  way->last_told = combined(left.ack, signals_of(left));
}

bool Interior::may_be_unseen(const Leaving& left) const {
  const Way* way = left.way;
  return way != nullptr && way->unseen > left.size && way->look == look_of(left, !way->guessed);
}

Interior::Tie Interior::untied(const Leaving& left, uint32_t stands_for) const {
  const bool is_translated = left.way != nullptr && !left.fragment && left.source != left.connection;
  return {.kind = TieKind::kForgotten,
          .like = is_translated ? &left.way->packet : nullptr,
          .stands_for = stands_for};
}

// A packet that has left changed may not leave as it entered too. To accuse takes knowing which one it was:
// it must have left as its connection does, or else have no lookalike, seen or unseen.
Forgotten::Match Interior::take_forgotten(const Leaving& left) {
  using enum Forgotten::Match;
  const Forgotten::Taken taken = forgotten_.take(left, left.way);
  const bool is_known = (taken.is_own && taken.match == kTranslated) ||
                        (taken.is_sole && left.time > settings_.began + Forgotten::kMemory);
  if (taken.digest != 0 && taken.match != kUnchanged)
    (is_known ? spent_ : maybe_spent_).add(taken.digest, taken.time);
  return taken.match;
}

// Each excuse is spent on the packet that uses it.
std::optional<Interior::Tie> Interior::excuse(const Leaving& left) {
  const Forgotten::Match match = take_forgotten(left);
  if (match == Forgotten::Match::kUnchanged) {  // Its digest says all, unless it had to be changed.
    const Fit stays =
        left.follows ? Fit::kNew : translations_.fit_unchanged(left, left.time - Forgotten::kMemory);
    if (stays == Fit::kUnsure)
      return Tie{.kind = TieKind::kForgotten, .stands_for = 1, .stays_in_doubt = true};
    return Tie{.kind = stays == Fit::kBreaks ? TieKind::kRefused : TieKind::kUnknown};
  }
  if (match != Forgotten::Match::kNone) return untied(left);
  // Its digest would pass for the packet's, and nothing would tell of the pieces or the answer.
  if (spent_.take(left.digest)) return Tie{.kind = TieKind::kRefused};
  if (maybe_spent_.take(left.digest))
    return Tie{.kind = TieKind::kForgotten, .stands_for = 1, .stays_in_doubt = true};
  using enum Forgotten::Answers;
  if (const auto answers = allows(kReject) ? forgotten_.take_answered(left, left.way, left.time) : kNo;
      answers != kNo)
    return answers == kSurely ? Tie{.kind = TieKind::kAnswer} : untied(left, 0);
  if (may_be_unseen(left)) {
    translations_.spend_unseen(*left.way, 1 + left.size);
    return Tie{.kind = TieKind::kForgotten};
  }
  if (!allows(kNormalize)) return std::nullopt;
  const uint32_t parts = may_hold_given_up(left) ? given_up_.take_bytes(left, left.time) : 0;
  const uint32_t held =
      parts != 0 || (is_young(left.time) && !has_all_places_of(left)) ? count_held_in(left) : 0;
  return parts + held == 0 ? std::nullopt : std::optional(untied(left, parts + held));
}

}  // namespace cw::packet
