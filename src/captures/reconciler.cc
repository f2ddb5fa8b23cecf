#include "captures/reconciler.h"

#include <algorithm>

namespace cw::verify {
namespace {

using packet::Chatter;

constexpr uint64_t kMinReach = 512;
constexpr uint64_t kMaxByClock = 1 << 16;  // Originals read on the word of the clock alone.
constexpr size_t kFewCopies = 256;
constexpr size_t kMaxHintsInVain = 4096;  // The function is then altering what no permission covers.
constexpr size_t kHabitsAhead = 1024;     // Packets that are counted before a change is judged.
constexpr size_t kMaxAliases = 1 << 16;

Originals::Keys core_keys_of(const Dissected& frame) { return {Core(frame).key()}; }

}  // namespace

Reconciler::Reconciler(Place place, FrameSource frames, const Survey& survey, const Survey& reference,
                       Originals& originals, const packet::Digester& digester)
    : place_(std::move(place)),
      frames_(std::move(frames)),
      survey_(survey),
      reference_(reference),
      originals_(originals),
      digester_(digester),
      recut_(originals, place_.point, !place_.after_function),
      other_subnet_(survey.on_another_subnet_than(reference)),
      other_ttls_(survey.is_routed_from(reference)),
      exit_is_bridged_(!place_.exit->on_another_subnet_than(reference) &&
                       !place_.exit->is_routed_from(reference)),
      adds_trailers_(place_.next != nullptr && survey.adds_trailers(*place_.next)),
      interior_(digester, {.allowed = place_.allowed,
                           .segments_free = true,
                           .is_gone =
                               [this](const packet::Interior::Packet& packet) {
                                 return is_gone(*Given::of(packet).original);
                               },
                           .timing_of = std::bind_front(&Reconciler::timing_of, this)}),
      tunnels_(digester, {.allowed = place_.allowed}) {
  const auto pair_with = [&](const Survey& earlier) {
    pairs_.push_back({earlier,
                      {survey.wrappings, earlier.wrappings},
                      {earlier.wrappings, survey.wrappings},
                      survey.recuts_datagrams_of(earlier),
                      survey.compare_mirrors(earlier)});
    other_forms_ |= survey.differs_in_forms_from(earlier);
  };
  pair_with(reference);
  others_ = place_.earlier;
  for (Reconciler* earlier : place_.earlier) {
    pair_with(earlier->survey_);
    earlier->others_.push_back(this);
  }
  may_recut_datagrams_ = (place_.allowed & kNat) != 0 && std::ranges::any_of(pairs_, [&](const Pair& pair) {
                           const bool lacks_some =
                               place_.may_drop || survey.lost != 0 || pair.earlier.lost != 0;
                           return survey.may_hold_parts_of(pair.earlier, lacks_some) ||
                                  pair.earlier.may_hold_parts_of(survey, lacks_some);
                         });
  if (other_forms_) originals_.index_by(core_keys_of);
  originals_.on_read([this](const Original& original) {
    const Dissected& packet = original.packet;
    if (packet.chatter != Chatter::kNone && !survey_.hears(packet) && pairs_[0].theirs.explain(packet))
      unheard_.push_back({original.number, packet.identity, packet.chatter});
  });
}

std::optional<CapturedPacket> Reconciler::next() {
  while (true) {
    const bool waits =
        ready_.size() < (ended_ ? 1 : kHabitsAhead) || (!begun_.empty() && begun_.front().place == given_);
    if (waits && ended_) return std::nullopt;
    if (waits) {
      // Originals are kept for the slowest point. What it makes of them takes far less room.
      for (Reconciler* other :
           originals_.crowded() && reached_ != kLongAgo ? std::span(others_) : std::span<Reconciler*>())
        other->run_until(reached_ - kClockError);
      step();
      continue;
    }
    const bool is_packet = ready_.front().has_value();
    CapturedPacket packet = std::move(ready_.front()).value_or(CapturedPacket());
    ready_.pop_front();
    ++given_;
    for (const LinkChange& change : std::exchange(packet.changes, {}))
      packet.doubtful |= !originals_.link_habits.explain(change, originals_.excuses);
    if (!is_packet) continue;
    if (offset_) given_through_ = packet.clock + *offset_;
    return packet;
  }
}

// Deals with one frame. False once there are none.
bool Reconciler::step() {
  if (ended_) return false;
  if (!have_frame(0)) {
    // What a file that was cut off would have held next is unknown.
    if (survey_.gaps.cut_off) unheard_.clear();
    if (!survey_.gaps.cut_off) originals_.read_through(reached_number_ + kMinReach);
    pass_unheard(UINT64_MAX);
    ended_ = true;
    settle_begun();
    originals_.forget_now(place_.point, kForever);
    return false;
  }
  read_ahead(waiting_.front());
  packet::Interior::Tie tied;
  if (place_.allowed != 0) tied = tie_in_reach(waiting_.front());
  const bool is_tied = tied.kind != packet::TieKind::kUnknown && tied.kind != packet::TieKind::kForgotten &&
                       !is_only_recut(tied);
  Match found = is_tied ? Match() : match(waiting_.front());
  if (may_be_shifted(waiting_.front(), found.pieces)) found.pieces.clear();
  if (place_.allowed == 0 && found.whole == nullptr &&
      (found.pieces.empty() || std::ranges::any_of(found.pieces, &Piece::is_strange))) {
    if (searched_ == 0 && found.pieces.empty()) searched_ = search();
    // It may be a packet that an earlier capture was the first to hold.
    for (Reconciler* earlier : place_.earlier)
      earlier->run_until(std::max(reached_, waiting_.front().clock + offset_.value_or(0)));
    found = match(waiting_.front());
  }
  if (tied.kind == packet::TieKind::kUnknown && found.whole == nullptr && found.pieces.empty() &&
      cut_first_frame())
    return true;
  Dissected frame = std::move(waiting_.front());
  waiting_.pop_front();
  waiting_bytes_ -= sizeof frame + frame.bytes.size();
  if (searched_ > 0) --searched_;
  clock_ = frame.clock;
  lost_ += frame.lost_before;
  all_lost_ += frame.lost_before;

  if (is_tied) await_rest(tied, frame);
  if (Original* original = found.whole) {
    // It has come whole, so the pieces of it that came before were extra.
    if (const Original::Cover* cover = original->cover_at(place_.point); cover != nullptr && !cover->told)
      pass_left_over(frame, 0);
    const bool compared = !other_forms_ || same_packet(frame, original->packet);
    Original::Cover seen{.doubtful = !compared || frame.snapped ||
                                     fit(frame, *original, true) == Likeness::kDoubtful};
    if (compared) note_health(frame, *original, Offloads::Cut::kAsItWas, seen);
    seen.doubtful |= is_odd_around(frame, *original);
    note_uncovered(frame, *original, true);
    take(frame, *original, seen);
  } else if (!found.pieces.empty()) {
    take_pieces(std::move(frame), found.pieces);
  } else if (!take_tied(frame, tied)) {
    // Only to say what the function would need.
    if (place_.after_function && place_.allowed == 0 && hints_in_vain_ < kMaxHintsInVain) {
      enter_until(kForever);
      tied = tie(frame);
      hints_in_vain_ += tied.lacks == 0;
      if (tied.lacks == 0) tied = {};
    }
    originals_.overrun |= reconciles_ && originals_.full() && !originals_.ended() &&
                          originals_.read_time() < frame.clock + offset_.value_or(0);
    pass_unknown(std::move(frame), std::move(tied));
  }
  settle_begun();
  originals_.forget(place_.point, reached_ - (originals_.crowded() ? kOvertakenLimit : kKeptBehind));
  return true;
}

// It goes a little further, since the clocks may be out.
void Reconciler::run_until(Nanos time) {
  run_just_until(time + (originals_.crowded() ? 2 * Aligner::kTolerance : kSecond));
}

void Reconciler::run_just_until(Nanos time) {
  while (!offset_ || clock_ + *offset_ < time) {
    if (ready_.size() >= Aligner::kMaxReach || !step()) return;
  }
}

bool Reconciler::have_frame(size_t index) {
  while (waiting_.size() <= index && !frames_ended_ && waiting_bytes_ < Originals::kMaxBytes) {
    std::optional<Dissected> frame = frames_();
    frames_ended_ = !frame;
    if (frames_ended_) break;
    waiting_bytes_ += sizeof *frame + frame->bytes.size();
    waiting_.push_back(std::move(*frame));
  }
  return index < waiting_.size();
}

bool Reconciler::read_through(uint64_t number) {
  await_changes(number, kLongAgo);
  return originals_.read_through(number);
}

// What a function changes must be known before a later point looks for it.
void Reconciler::await_changes(uint64_t number, Nanos time) {
  for (Reconciler* earlier : place_.earlier) {
    while (earlier->place_.allowed != 0 && (earlier->reached_number_ < number || earlier->reached_ < time) &&
           earlier->ready_.size() < Aligner::kMaxReach && earlier->step()) {
    }
  }
}

void Reconciler::read_ahead(const Dissected& frame) {
  read_through(reached_number_ + kMinReach);
  if (offset_) await_changes(0, frame.clock + *offset_ + Aligner::kTolerance);
  while (offset_ && originals_.read_time() <= frame.clock + *offset_ + Aligner::kTolerance &&
         originals_.read() < reached_number_ + kMaxByClock &&
         originals_.read_through(originals_.read() + 1)) {
  }
}

// Reads further on both sides until a frame matches, and returns how many come before it.
size_t Reconciler::search() {
  for (uint64_t reach = kMinReach;; reach *= 4) {
    const bool more_originals = read_through(reached_number_ + reach);
    size_t index = 0;
    for (; index < reach && have_frame(index); ++index) {
      const Dissected& frame = waiting_[index];
      const Original* original = find(frame);
      if (original == nullptr) {
        const std::vector<Piece> pieces = pieces_of(frame);
        if (!pieces.empty()) original = pieces.back().original;
      }
      if (original == nullptr || !original->of_reference) continue;
      if (!offset_) offset_ = original->time - frame.clock;
      note_route(frame, original->packet);
      read_through(original->number + reach);
      return index;
    }
    if (reach < Aligner::kMaxReach && (more_originals || index == reach)) continue;
    // Nothing is in common within reach. The clock says whether the originals in hand are past.
    if (!offset_) offset_ = originals_.read_time() - waiting_.back().clock;
    if (const Nanos now = waiting_.front().clock + *offset_;
        now > originals_.read_time() && !originals_.ended()) {
      reached_ = originals_.read_time();
      reached_number_ = originals_.read();
      originals_.forget_now(place_.point, reached_);
      if (originals_.read_through(reached_number_ + 1)) return search();
    }
    return frames_ended_ && originals_.ended() ? index : index / 2;
  }
}

bool Reconciler::same_packet(const Dissected& frame, const Dissected& original) const {
  if (frame.digest == original.digest) return true;
  const size_t ours = frame.inner.body.size();
  const size_t theirs = original.inner.body.size();
  if (frame.inner.connection.family == 0) {
    const auto type_of = [](const Dissected& each) {
      return std::max(each.inner.ether_type, packet::kMaxEtherLength);
    };
    if (type_of(frame) != type_of(original) || !(frame.snapped || original.snapped)) return false;
  } else if (!(ours < theirs ? frame.snapped : original.snapped)) {
    return false;
  }
  const size_t both = std::min(ours, theirs);
  return frame.digest_of_first(both, digester_) == original.digest_of_first(both, digester_);
}

Original* Reconciler::find(const Dissected& frame) const {
  Original* same = find_same(frame);
  return same == nullptr && other_forms_ ? find_in_another_form(frame) : same;
}

// One packet in a form of its own is a link's doing. Many may be the capture's.
Original* Reconciler::find_in_another_form(const Dissected& frame) const {
  const Core core(frame);
  const uint64_t ours = form_of(frame).key;
  const std::span<Original* const> like = originals_.find(core.key());
  const auto from = std::ranges::lower_bound(like, reached_ - kOvertakenLimit, {}, &Original::time);
  const auto end = from + std::min<ptrdiff_t>(like.end() - from, kMaxLooks);
  const auto found = std::find_if(from, end, [&](const Original* original) {
    if (!original->awaited_at(place_.point)) return false;
    const Survey& earlier = pairs_[original->point].earlier;
    const uint64_t theirs = form_of(original->packet).key;
    return ours != theirs &&
           (survey_.has_many_more(ours, earlier) || earlier.has_many_more(theirs, survey_)) &&
           core.has_the_payload_of(Core(original->packet));
  });
  return found == end ? nullptr : *found;
}

// Of several copies: the one on time, in the same VLAN if there is one; else the first that has not been
// overtaken, else the last that has.
Original* Reconciler::find_same(const Dissected& frame, bool uncut) const {
  const std::span<Original* const> like = originals_.like(frame);
  bool any_vlan = true;
  const auto fits = [&](const Original* original) {
    return (any_vlan || original->packet.inner.connection.vlans == frame.inner.connection.vlans) &&
           original->awaited_at(place_.point) && !(uncut && original->is_cut_before(place_.point)) &&
           same_packet(frame, original->packet) && fit(frame, *original, true) != Likeness::kChanged;
  };
  const auto from = [&](Nanos time) { return std::ranges::lower_bound(like, time, {}, &Original::time); };
  const auto first_that_fits = [&](auto begin, auto end) -> Original* {
    end = begin + std::min<ptrdiff_t>(end - begin, kMaxLooks);
    const auto found = std::find_if(begin, end, fits);
    return found == end ? nullptr : *found;
  };
  if (like.size() < 2) return first_that_fits(like.begin(), like.end());
  Original* found = nullptr;
  const Nanos due = offset_ ? frame.clock + *offset_ : like.front()->time;
  // A function's output may have been tied to a lookalike or a segment that was sent again, and have its
  // time.
  const bool is_tcp = frame.inner.connection.proto == packet::kTcp;
  if (is_tcp ? frame.inner.payload < frame.inner.body.size() : place_.behind_nat) {
    const std::span near = is_tcp || like.size() > kFewCopies
                               ? std::span(from(due - kStallLimit), from(due + kStallLimit))
                               : like;
    for (Original* original : near.first(std::min(near.size(), kMaxLooks))) {
      if (original->point == 0 || !original->awaited_at(place_.point)) continue;
      const std::optional<Nanos> offset = pairs_[original->point].offset;
      if (offset && std::abs(frame.clock + *offset - original->packet.clock) <= Aligner::kTolerance &&
          fits(original))
        return original;
    }
  }
  for (const bool any : {false, true}) {
    any_vlan = any;
    if (found == nullptr)
      found = first_that_fits(from(due - Aligner::kTolerance), from(due + Aligner::kTolerance));
  }
  const auto overtaken = from(reached_ - kOvertakenLimit);
  if (found == nullptr) found = first_that_fits(overtaken, like.end());
  return found != nullptr ? found : first_that_fits(std::reverse_iterator(overtaken), like.rend());
}

// The verifier knows one health for a packet, and is sure to see harm only to one that was healthy.
void Reconciler::note_health(const Dissected& frame, const Original& original, Offloads::Cut cut,
                             Original::Cover& seen) const {
  const Dissected& first = original.packet;
  const Reconciler* next = original.point < place_.earlier.size() ? place_.earlier[original.point] : nullptr;
  const Offloads::Earlier earlier{
      pairs_[original.point].earlier.offloads, place_.after_function || original.point + 1 < place_.point,
      next != nullptr && !next->place_.after_function ? &next->survey_.offloads : nullptr};
  auto [fit, health] = survey_.offloads.compare(frame, first, earlier, cut);
  // As live, a function may take a checksum away, and a link may not.
  if (!place_.after_function && frame.vitals.omitted && !first.vitals.omitted &&
      first.vitals.checksums[Vitals::kTransport] != Checksum::kUnchecked)
    fit = std::max(fit, survey_.offloads.of_omitted(frame.vitals, pairs_.back().earlier.offloads));
  const Health before = first.identity.health;
  seen.health = std::max(seen.health, fit == Likeness::kChanged ? Health::kSpoilt : std::min(health, before));
  seen.altered |= fit == Likeness::kChanged && before != Health::kHealthy;
  seen.doubtful |= fit == Likeness::kDoubtful;
}

// Either end of the link may be read first.
void Reconciler::note_uncovered(const Dissected& frame, Original& original, bool whole) {
  const size_t other = place_.after_function ? place_.point + 1 : place_.point - 1;
  const Uncovered ours = Uncovered::of(frame, whole);
  std::optional<Uncovered> theirs;
  if (original.point == other) theirs = Uncovered::of(original.packet, whole);
  for (const auto& [point, parts] : original.uncovered) {
    if (point == other && (!theirs || parts == ours)) theirs = parts;
  }
  const std::pair seen(place_.point, ours);
  if (original.point != other && std::ranges::count(original.uncovered, seen) == 0)
    original.uncovered.push_back(seen);
  if (!theirs) return;
  const bool is_first = place_.point < other;
  originals_.link_habits.note(std::min(place_.point, other), original.packet.identity.tag,
                              is_first ? ours : *theirs, is_first ? *theirs : ours, original.changes);
}

// The other direction's packets have the lower TTL at the earlier point.
void Reconciler::note_route(const Dissected& frame, const Dissected& original) {
  routed_ |= other_ttls_ && frame.chatter == Chatter::kNone && frame.inner.ttl != original.inner.ttl;
}

void Reconciler::take(const Dissected& frame, Original& original, const Original::Cover& seen) {
  original.taken |= uint32_t{1} << place_.point;
  most_merged_ = std::max(most_merged_, 1 + original.merged.size());
  const Dissected& first = original.packet;
  note_route(frame, first);
  const auto excuse = [&](std::string_view what) {
    originals_.excuses.add(original.point, place_.point, what);
  };
  if (!seen.ranges.empty() && !seen.changed) excuse("been cut or joined");
  if (frame.wrapping != first.wrapping) excuse("gained, lost or changed a tunnel");
  if (frame.wrapping == first.wrapping &&
      !std::ranges::equal(frame.mirrors, first.mirrors, {}, &Tunnel::header, &Tunnel::header))
    excuse("other headers on their mirror");
  if (seen.health <= first.identity.health && !frame.snapped && !first.snapped && seen.ranges.empty() &&
      std::ranges::count(frame.vitals.checksums, Checksum::kUnfinished) !=
          std::ranges::count(first.vitals.checksums, Checksum::kUnfinished))
    excuse("a checksum that only one of them leaves to an offload");
  pairs_[original.point].offset = first.clock - frame.clock;
  reconciles_ |= frame.identity.digest != first.identity.digest;
  if (original.of_reference) {
    offset_ = original.time - frame.clock;
    last_taken_ = original.time;
    recent_.push_back({original.time, original.number});
    const auto [time, number] = std::ranges::min(recent_);
    reached_ = std::max(reached_, time);
    reached_number_ = std::max(reached_number_, number);
    pass_unheard(original.number);
  }
  if (frame.identity.tag != first.identity.tag && (frame.tag == first.tag || place_.allowed != 0)) {
    if (known_as_.size() == kMaxAliases) known_as_.clear();
    known_as_[frame.identity.tag] = first.identity;
  }
  packet::Digested packet = first.identity;
  packet.health = seen.health;
  if (seen.altered) packet.digest = other_than(packet.digest, 0);
  pass(packet, seen.doubtful || first.snapped, original.of_reference);
  ready_.back()->changes = original.changes;
  for (packet::Digested other : original.merged) {
    other.health = seen.health;
    if (seen.altered) other.digest = other_than(other.digest, 0);
    pass(other, seen.doubtful || first.snapped, original.of_reference);
    ready_.back()->changes = original.changes;
  }
  original.changes.clear();
}

bool Reconciler::stays_on_its_link(Chatter chatter) const {
  return chatter == Chatter::kOneLink || (chatter == Chatter::kOneSubnet && (routed_ || other_subnet_));
}

void Reconciler::pass_unknown(Dissected frame, packet::Interior::Tie tie) {
  // A neighbour's own chatter counts only if it leaves the chain.
  const bool is_neighbours =
      frame.chatter != Chatter::kNone && !reference_.hears(frame) && pairs_[0].ours.explain(frame);
  if (is_neighbours && (place_.is_exit ? stays_on_its_link(frame.chatter)
                                       : frame.chatter == Chatter::kOneLink || !exit_is_bridged_ ||
                                             !place_.exit->has_chatter(frame)))
    return originals_.excuses.add(0, place_.point, "been added by a neighbour, as with LLDP or ARP");

  // A function floods its own from both ports, and a capture does not say which way a frame went. So what
  // lies on both sides of one that may talk counts from its output on, and is in doubt.
  const bool may_talk = place_.may_send || (place_.extras & kLinkTalk) != 0;
  const auto has_it = [&](const Survey* other) { return other->has_chatter(frame); };
  const auto sent_as_many = [&](const Survey* talker) {
    return has_it(talker) && talker->copies_of(frame) > flooded_back_[frame.digest];
  };
  if (is_neighbours && !may_talk && std::ranges::any_of(place_.talkers, sent_as_many)) {
    ++flooded_back_[frame.digest];
    return;
  }
  const bool on_both_sides = is_neighbours && may_talk && std::ranges::any_of(pairs_, [&](const Pair& pair) {
                               return has_it(&pair.earlier);
                             });
  if (on_both_sides) tie = {packet::TieKind::kForgotten};
  if (frame.chatter != Chatter::kNone && place_.after_function && tie.kind == packet::TieKind::kUnknown &&
      !has_it(&pairs_.back().earlier))
    tie = (place_.extras & kLinkTalk) != 0 ? packet::Interior::Tie{packet::TieKind::kChatter}
                                           : packet::Interior::Tie{.lacks = kLinkTalk};
  if (tie.kind == packet::TieKind::kUnknown) excuse_if_untiable(frame, tie);
  name_as_sent(frame, tie);
  // A piece's health is passed on to its packet, so an offload must not read as harm.
  if (tie.kind == packet::TieKind::kPiece && !survey_.offloads.is_killed(frame))
    frame.identity.health = frame.vitals.ttl;
  if (frame.partial)
    frame.identity.digest = other_than(frame.digest, 0);  // It was of the first segment alone.
  // A link that undoes a function's change has changed the packet too.
  if (originals_.was_succeeded(frame)) frame.identity.digest = other_than(frame.identity.digest, 0);
  pass(frame.identity, frame.snapped || on_both_sides, false);
  ready_.back()->lacks = tie.lacks | tie.hint;
  if (tie.kind != packet::TieKind::kUnknown || tie.lacks != 0) {
    ready_.back()->tie = tie.kind;
    ready_.back()->untied = tie.stands_for;
    if (place_.allowed != 0) note_unfinished(tie);
  }
  if (tie.kind == packet::TieKind::kUnknown && place_.behind_nat && !place_.may_send) doubt_lookalikes(frame);
  if (!place_.is_exit) add_original(std::move(frame));
}

std::shared_ptr<Original> Reconciler::add_original(Dissected frame) {
  const Nanos time = std::max(reached_, frame.clock + offset_.value_or(0));
  originals_.add(
      {.packet = std::move(frame), .time = time, .number = reached_number_, .point = place_.point});
  return originals_.since(0).back();
}

// The manifest counts the reference's chatter, so what was never meant to come this far is made up for.
// Without a router between them, two captures are on different subnets only by the look of it.
void Reconciler::pass_unheard(uint64_t before) {
  for (; !unheard_.empty() && unheard_.front().number < before; unheard_.pop_front()) {
    const Unheard& unheard = unheard_.front();
    if (!stays_on_its_link(unheard.chatter)) continue;
    pass(unheard.identity, unheard.chatter == Chatter::kOneSubnet && !routed_, true);
    originals_.excuses.add(0, place_.point, "stayed among neighbours, as with LLDP or ARP");
  }
}

void Reconciler::pass(const packet::Digested& packet, bool doubtful, bool of_reference) {
  ready_.emplace_back(CapturedPacket{.digested = packet,
                                     .clock = clock_,
                                     .lost_before = std::exchange(lost_, 0) * most_merged_,
                                     .doubtful = doubtful,
                                     .of_entry = of_reference,
                                     .most_merged = static_cast<uint32_t>(most_merged_)});
}

}  // namespace cw::verify
