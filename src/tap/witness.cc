#include "tap/witness.h"

#include <algorithm>

#include "packet/quote.h"

namespace cw::tap {

using packet::TieKind;
using Entered = RecentExtras::Entered;

namespace {

constexpr Nanos kLongestHold = 3 * kSecond;

}  // namespace

Witness::Witness(Logs& logs, const Settings& settings, Nanos since, Knowledge& known)
    : in_(logs.begin({settings.chain, settings.leg, Side::kIn}, settings.version, since, settings.follows)),
      out_(logs.begin({settings.chain, settings.leg, Side::kOut}, settings.version, since, settings.follows)),
      known_(known),
      logs_(logs),
      settings_(settings) {
  const Permissions allowed = settings.allowed & (kPacketPermissions | kFlush);
  // A function that may still rewrite as it did must go on in the same way.
  packet::Interior::Tables tables;
  if (known_.ties && (known_.allowed & kRewrites & ~allowed) == 0) tables = known_.ties->tables();
  if (std::exchange(known_.allowed, allowed) != allowed || !needs_ties()) known_.ties.reset();
  if (!known_.ties) known_.unselected.reset();
  if (known_.ties) known_.ties->change_key(settings.key);
  if (needs_ties() && !known_.ties)
    known_.ties = std::make_unique<WitnessTies>(settings.key, allowed, settings.follows ? since : kLongAgo,
                                                std::move(tables));
  for (auto& [permission, until] : known_.holds_until)
    until = (settings.allowed & permission) != 0 ? kForever : std::min(until, since + kLongestHold);
  std::shared_ptr<OldNames> old_names = take_old_names(since);
  if (!settings.may_drop) return;
  old_names_ = std::move(old_names);
  out_.on_pull([this](Nanos through) {
    cutter_.note_pull(through);
    return kForever;
  });
  lister_.emplace(in_, [this](const packet::Digested& absent, Nanos entered) {
    cutter_.note_absent(entered);
    if (old_names_) old_names_->add(absent, entered);
    if (needs_ties() || settings_.may_send) return;
    absent_.expire(entered);
    absent_.add(absent.digest, entered);
  });
}

// Null if the function may both drop and send. Any exit may then be its own, and the packet still be held.
std::shared_ptr<OldNames> Witness::take_old_names(Nanos since) {
  if (std::exchange(known_.version, settings_.version) != settings_.version)
    known_.older_names = std::exchange(known_.old_names, {});
  const auto earlier = known_.older_names.extract(settings_.print);
  if (settings_.may_drop && settings_.may_send) return nullptr;
  std::shared_ptr<OldNames> names;
  if (earlier && keeps_ties(earlier.mapped().second.allowed, settings_.allowed)) {
    const Settings& before = earlier.mapped().second;
    const bool has_new_key = before.key != settings_.key;
    const bool keeps_former = before.former_key && before.former_key == settings_.former_key;
    if (has_new_key ? keeps_former || before.key == settings_.former_key
                    : before.has_field_code == settings_.has_field_code) {
      names = earlier.mapped().first;
      if (has_new_key) names->change_key(since, keeps_former);
      if (settings_.may_drop && !before.may_drop) names->begin_dropping(since);
    }
  }
  if (!names)
    names = std::make_shared<OldNames>(logs_.lapses(), settings_.chain, (settings_.allowed & kNormalize) != 0,
                                       settings_.follows ? since : kLongAgo);
  known_.old_names.try_emplace(settings_.print, names, settings_);
  return names;
}

Witness::~Witness() {
  logs_.end(in_.key());
  logs_.end(out_.key());
}

void Witness::prefetch_state(Side side) const {
  if (lister_) lister_->prefetch_state();
  if (lister_ || side == Side::kIn) in_.prefetch_state();
  if (side == Side::kOut) out_.prefetch_state();
}

// If the function may drop, a packet that leaves is what moves packets into the kIn log.
void Witness::prefetch_end(Side side) const {
  if (side == (lister_ ? Side::kOut : Side::kIn)) in_.prefetch_end();
  if (side == Side::kOut) out_.prefetch_end();
  if (lister_) lister_->prefetch_end(side);
}

RecentExtras& Witness::extras() {
  if (!known_.extras) known_.extras = std::make_unique<RecentExtras>(settings_.key);
  return *known_.extras;
}

bool Witness::watches_vlans(Bytes frame, Nanos time) {
  if (!known_.vlans && VlanWatch::is_tagged(frame)) [[unlikely]]
    known_.vlans = std::make_unique<VlanWatch>(time, known_.has_passed);
  return known_.vlans != nullptr;
}

bool Witness::keeps_vlans(Bytes frame, Tag tag, bool may_retag, const Tied& tied, Nanos time) {
  if (!known_.vlans) return true;
  bool keeps = true;
  for (const Digest entered : tied.entered)
    keeps &= known_.vlans->admit(frame, tag, may_retag, entered, false, time);
  for (const Edit& edit : tied.edits)
    keeps &= edit.kind != TieKind::kPiece ||
             known_.vlans->admit(frame, tag, may_retag, edit.rest.digest, true, time);
  return keeps;
}

// Until now every packet came with no flags. Those that may still be inside could be this one's copies.
bool Witness::watches_flags(uint64_t flags) {
  if (flags == 0 || known_.flags) [[likely]]
    return known_.flags != nullptr;
  known_.flags = std::make_unique<FlagsWatch>();
  const auto note = [&](Digest digest, Nanos time) { known_.flags->enter(digest, 0, time); };
  for (const auto& run :
       {in_.answer({in_.key(), in_.id(), in_.open_run() - 1}).details, in_.open_details()}) {
    for (const Detail& each : run) note(each.sighting.digest, each.sighting.time);
  }
  if (lister_) lister_->for_each_waiting(note);
  return true;
}

// A function that may send can give any to a packet of its own, and so to any packet.
bool Witness::keeps_flags(uint64_t flags, const Tied& tied) const {
  return !known_.flags || settings_.may_send ||
         std::ranges::all_of(tied.entered, [&](Digest each) { return known_.flags->admits(each, flags); });
}

void Witness::enter(Bytes frame, const packet::Digested& packet, Nanos time, Nanos handed, uint64_t flags,
                    Segment segment) {
  Digest family = 0;
  if (known_.ties) [[unlikely]] {
    known_.ties->stalled_until(handed > time + kLeastStall ? handed : logs_.lapses().last_stall_end());
    family = known_.ties->enter(frame, packet, std::max(time, handed), packet.denied, segment);
    if (!needs_ties() && time > known_.suspected_until) known_.ties.reset();
  }
  if (packet.has_trailer) [[unlikely]]
    extras().add_trailer(frame, time);
  if (tells_chatter(packet)) [[unlikely]]
    extras().add_chatter(frame, time);
  if (watches_vlans(frame, time)) [[unlikely]]
    known_.vlans->enter(frame, packet.digest, time);
  if (watches_flags(flags)) [[unlikely]]
    known_.flags->enter(packet.digest, flags, time);
  if (packet.has_former && old_names_) [[unlikely]]
    old_names_->rename(packet);
  if (old_names_ && FrailNames::is_frail(packet, settings_.low_ttl + kMostRouters)) [[unlikely]]
    old_names_->add_frail(packet, time);
  if (old_names_) old_names_->prefetch_for(packet);
  if (lister_) return lister_->enter(packet, family, time);
  ++inside_;
  inside_sum_ += packet.digest;
  in_.add(packet, time);
  if (family != 0) in_.tie({.kind = TieKind::kSame, .family = family});
}

void Witness::leave(Bytes frame, const packet::Digested& packet, Nanos time, uint64_t flags,
                    Segment segment) {
  out_.add(packet, time);
  const bool has_flags = watches_flags(flags);
  if (watches_vlans(frame, time) || has_flags || known_.ties || packet.has_trailer || tells_chatter(packet))
      [[unlikely]] {
    leave_with_care(frame, packet, time, flags, segment);
  } else {
    tick_off(packet.digest, packet, time);
    if (FrailNames::is_frail(packet, settings_.low_ttl)) [[unlikely]]
      list_if_harmed({.entered = {packet.digest}}, packet, time);
  }
  known_.has_passed = true;
  if (!lister_) return;
  lister_->log_due(time);
  cutter_.cut_if_due(in_, out_, time);
}

void Witness::leave_with_care(Bytes frame, const packet::Digested& packet, Nanos time, uint64_t flags,
                              Segment segment) {
  Tied tied{.entered = {packet.digest}};
  if (known_.ties) {
    if (segment.index == 0) tell_ties_of_lapses();
    tied = known_.ties->leave(frame, packet, time, segment);
    if (tied.is_unknown && known_.unselected) tie_to_unselected(frame, packet, tied, time);
    if (tied.is_unknown && may_answer_unseen(frame, packet, time)) tied = {.edits = {{TieKind::kForgotten}}};
  }
  Permissions allowed = settings_.allowed;
  for (const auto& [permission, until] : known_.holds_until) allowed |= time <= until ? permission : 0;
  allowed &= ~packet.denied;
  const bool is_untied = tied.edits.empty() || tied.edits.front().kind == TieKind::kUnknown;
  if (is_untied && tells_chatter(packet) && extras().has_chatter(frame, time) == Entered::kNo) {
    const bool is_allowed = (allowed & kLinkTalk) != 0;
    tied = {.edits = {is_allowed ? Edit{TieKind::kChatter} : Edit{.lacks = kLinkTalk}}};
  } else if (packet.has_trailer) {
    weigh_trailer(frame, allowed, tied, time);
  }
  const bool is_forgotten = std::ranges::count(tied.edits, TieKind::kForgotten, &Edit::kind) > 0;
  for (const Digest digest : tied.entered) tick_off(digest, packet, time, is_forgotten);
  if (old_names_ && is_forgotten && tied.entered.empty()) old_names_->pass(packet.digest, packet, time);
  // Its ties have found what it was, and that it may not leave so.
  if (old_names_ && tied.entered.empty() &&
      std::ranges::count(tied.edits, TieKind::kRefused, &Edit::kind) > 0 &&
      !old_names_->may_be_old(packet.digest, packet, time))
    out_.mark_unentered(packet.digest);
  for (const Edit& edit : tied.edits) out_.tie(edit);
  if (!tied.is_unknown && !is_forgotten) list_if_harmed(tied, packet, time);
  const bool may_retag = (allowed & kRetag) != 0;
  if (!keeps_vlans(frame, packet.tag, may_retag, tied, time) || !(may_retag || keeps_flags(flags, tied)) ||
      tied.untied > 0)
    logs_.lapses().add({Lapse::Kind::kUnchecked, Side::kOut, time, time, tied.untied, settings_.chain});
}

void Witness::see_unselected(Side side, Bytes frame, const packet::Digested& packet, Nanos time) {
  if ((known_.allowed & (kReject | kRewrites)) == 0) return;
  if (!known_.unselected)
    known_.unselected = std::make_unique<WitnessTies>(settings_.key, known_.allowed, kLongAgo);
  if (side == Side::kIn) {
    known_.unselected->enter(frame, packet, time, packet.denied);
    return;
  }
  const Tied own = known_.unselected->leave(frame, packet, time);
  if ((known_.allowed & kRewrites) == 0 || (!own.is_unknown && own.untied == 0)) return;
  // A packet that the function has moved out of the selection goes on unchecked, and will seem lost.
  const Tied selected = known_.ties->leave(frame, packet, time);
  const auto moved = std::ranges::count(selected.edits, TieKind::kChanged, &Edit::kind) + selected.untied;
  if (moved > 0)
    logs_.lapses().add(
        {Lapse::Kind::kUnchecked, Side::kOut, time, time, static_cast<uint64_t>(moved), settings_.chain});
}

// Only an answer, sure or doubtful, stands for no packet that entered. One that the function has moved into
// the selection came unchecked.
void Witness::tie_to_unselected(Bytes frame, const packet::Digested& packet, Tied& tied, Nanos time) const {
  const Tied other = known_.unselected->leave(frame, packet, time);
  if (other.untied > 0 || other.edits.empty()) return;
  const TieKind kind = other.edits.front().kind;
  if (kind == TieKind::kChanged || kind == TieKind::kPiece) tied = {.edits = {{TieKind::kForgotten}}};
  if (other.edits.size() > 1) return;
  if (kind == TieKind::kAnswer || kind == TieKind::kForgotten) tied = {.edits = {{kind}}};
}

// Each may get a reset in either direction, for as long as one whose copy was given up.
void Witness::miss_unselected(uint64_t packets, Nanos time) {
  known_.unseen_answers = (time <= known_.unseen_until ? known_.unseen_answers : 0) + 2 * packets;
  known_.unseen_until = time + packet::Forgotten::kMemory;
}

// Whether the chain leaves out any packet of the connection that it answers. A fragment has no ports, and one
// of TCP gets its reset as soon as the rest has come.
bool Witness::may_answer_unselected(const packet::Parsed& answer, Nanos time) const {
  const bool is_reset = answer.connection.proto == packet::kTcp;
  Connection answered = is_reset ? answer.connection : packet::quote_in(answer).connection;
  if (!settings_.selection || answered.family == 0) return true;
  answered.vlans = answer.connection.vlans;
  const auto is_left_out = [&](const Connection& ends) {
    return std::ranges::any_of(std::array{0, 1, 2, 3}, [&](int bits) {
      const Traits traits{(bits & 1) != 0, (bits & 2) != 0};
      return !settings_.selection->has(ends, traits) ||
             !settings_.selection->has(packet::reversed(ends), traits);
    });
  };
  if (is_left_out(answered)) return true;
  answered.src_port = answered.dest_port = 0;
  return (!is_reset || time <= known_.unseen_until - packet::Forgotten::kMemory + kLongestHold) &&
         is_left_out(answered);
}

bool Witness::may_answer_unseen(Bytes frame, const packet::Digested& packet, Nanos time) {
  if (known_.unseen_answers == 0 || time > known_.unseen_until || packet.connection.family == 0 ||
      !packet::Shape(packet::parse(frame)).may_be_answer() ||
      !may_answer_unselected(packet::parse(frame), time))
    return false;
  --known_.unseen_answers;
  return true;
}

void Witness::tell_ties_of_lapses() {
  WitnessTies& ties = *known_.ties;
  ties.stalled_until(logs_.lapses().last_stall_end());
  if (!settings_.watches) return;
  ties.missed_until(logs_.lapses().last_missed(settings_.chain, Side::kIn));
  const auto [packets, until] = logs_.lapses().unlogged(settings_.chain);
  if (packets > known_.unlogged) ties.missed(packets - known_.unlogged, until);
  known_.unlogged = packets;
}

// With a trailer of the function's own, a frame must not pass for anything that it would be without.
void Witness::weigh_trailer(Bytes frame, Permissions allowed, Tied& tied, Nanos time) {
  const Entered entered = extras().has_trailer(frame, time, settings_.may_drop);
  if (entered == Entered::kYes) return;
  if (tied.edits.empty()) tied.edits.push_back({TieKind::kSame});
  Edit& first = tied.edits.front();
  if ((allowed & kTrailer) != 0) {
    first.trailer = true;
    return;
  }
  if (first.kind == TieKind::kUnknown || first.kind == TieKind::kRefused) return;
  // If the trailer came with other data, it is likelier that those were changed, which no permission allows.
  first = {.kind = TieKind::kRefused,
           .lacks = extras().has_trailer_of_any(frame) ? Permissions{0} : Permissions{kTrailer},
           .difference = first.difference,
           .rest = {0, first.rest.tag}};
  if (entered == Entered::kMaybe) {
    first = {.kind = TieKind::kForgotten, .difference = first.difference, .rest = {1, first.rest.tag}};
    tied.untied += tied.edits.size();
  }
  tied.edits.resize(1);
}

void Witness::tick_off(Digest entered, const packet::Digested& left, Nanos time, bool is_untied) {
  if (lister_) {
    if (lister_->leave(entered, time)) [[likely]] {
      if (old_names_) old_names_->pass(entered, left, time);
      return;
    }
    if (!absent_.take(entered)) suspect(time);
    if (!old_names_) return;
    // A verifier may find an entry for these, or need none. So they must not use up what was missed.
    if (is_untied || lister_->may_overlook(entered) || out_.has_alias(left.digest))
      return old_names_->pass(entered, left, time);
    if (!old_names_->may_be_old(entered, left, time)) out_.mark_unentered(left.digest);
    return;
  }
  inside_sum_ -= entered;
  if (--inside_ <= 0 && inside_sum_ != 0) [[unlikely]] {
    inside_ = inside_sum_ = 0;
    suspect(time);
  }
}

void Witness::list_if_harmed(const Tied& tied, const packet::Digested& left, Nanos time) {
  if (!old_names_ || !FrailNames::is_frail(left, settings_.low_ttl)) return;
  const auto came_sound = [&](Digest entered) { return old_names_->came_sound(entered, left, time); };
  const auto is_sound = [&](const Edit& edit) {
    return edit.kind != TieKind::kPiece || came_sound(edit.rest.digest);
  };
  if (std::ranges::all_of(tied.entered, came_sound) && std::ranges::all_of(tied.edits, is_sound))
    out_.mark_unentered(as_harmed(left.digest));
}

// What the witness missed on its way in is nothing new, and ties would only add to its overload.
void Witness::suspect(Nanos time) {
  constexpr Nanos kUnseenFor = 1200 * kMillisecond;
  if (needs_ties() || settings_.may_send ||
      std::max(logs_.lapses().last_missed(settings_.chain, Side::kIn), logs_.continued_at()) + kUnseenFor >
          time)
    return;
  known_.suspected_until = time + kSuspicion;
  if (!known_.ties) known_.ties = std::make_unique<WitnessTies>(settings_.key, 0, time);
}

}  // namespace cw::tap
