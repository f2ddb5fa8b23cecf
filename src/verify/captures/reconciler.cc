#include "verify/captures/reconciler.h"

#include <algorithm>

namespace cw::verify {
namespace {

using packet::Chatter;

constexpr uint64_t kMinReach = 512;
constexpr uint64_t kMaxByClock = 1 << 16;  // Originals read on the word of the clock alone.
constexpr Nanos kOvertaken = 400 * kMillisecond;
constexpr Nanos kKeptBehind = 10 * kSecond;
constexpr size_t kMaxLooks = 4096;
constexpr size_t kMaxAliases = 1 << 16;

// For what is left over of a frame, or differs. No original has it but by chance, since `seed` is keyed.
Digest other_than(Digest seed, uint64_t which) { return hash_of(seed, which) & kDigestMask; }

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
      interior_(digester,
                {.allowed = place_.allowed,
                 .segments_free = true,
                 .is_gone = [this](const packet::Interior::Packet& packet) {
                   return !static_cast<const Original*>(packet.owner.get())->awaited_at(place_.point);
                 }}) {
  originals_.on_read([this](const Original& original) {
    const Dissected& packet = original.packet;
    if (packet.chatter != Chatter::kNone && !survey_.hears(packet))
      unheard_.push_back({original.number, packet.identity, packet.chatter});
  });
}

std::optional<CapturedPacket> Reconciler::next() {
  while (ready_.empty() && step()) {
  }
  if (ready_.empty()) return std::nullopt;
  const CapturedPacket packet = ready_.front();
  ready_.pop_front();
  return packet;
}

// Deals with one frame. False once there are none.
bool Reconciler::step() {
  if (ended_) return false;
  if (!have_frame(0)) {
    // What a file that was cut off would have held next is unknown.
    if (survey_.gaps.cut_off) unheard_.clear();
    if (!survey_.gaps.cut_off) originals_.read_through(reached_number_ + kMinReach);
    pass_unheard(UINT64_MAX);
    originals_.forget_now(place_.point, kForever);
    ended_ = true;
    return false;
  }
  read_ahead(waiting_.front());
  packet::Interior::Tie tied;
  if (place_.allowed != 0) tied = tie_in_reach(waiting_.front());
  const bool is_tied = tied.kind != packet::TieKind::kUnknown && tied.kind != packet::TieKind::kForgotten;
  Original* original = is_tied ? nullptr : find(waiting_.front());
  std::vector<Piece> pieces;
  if (!is_tied && original == nullptr) pieces = pieces_of(waiting_.front());
  if (place_.allowed == 0 && original == nullptr && pieces.empty()) {
    if (searched_ == 0) searched_ = search();
    // It may be a packet that an earlier capture was the first to hold.
    for (Reconciler* earlier : place_.earlier)
      earlier->run_until(std::max(reached_, waiting_.front().clock + offset_.value_or(0)) + kSecond);
    original = find(waiting_.front());
    if (original == nullptr) pieces = pieces_of(waiting_.front());
  }
  Dissected frame = std::move(waiting_.front());
  waiting_.pop_front();
  waiting_bytes_ -= sizeof frame + frame.bytes.size();
  if (searched_ > 0) --searched_;
  clock_ = frame.clock;
  lost_ += frame.lost_before;

  if (original != nullptr) {
    // It has come whole, so the pieces of it that came before were extra.
    if (std::ranges::count(original->covers, place_.point, &Original::Cover::point) != 0)
      pass_left_over(frame, 0);
    const bool doubtful = frame.snapped || fit(frame, original->packet, true) == Fit::kDoubtful;
    take(frame, *original, {.doubtful = doubtful, .health = health_of(frame, original->packet)});
  } else if (!pieces.empty()) {
    take_pieces(frame, pieces);
  } else if (!is_tied || !take_tied(frame, tied)) {
    // Only to say what the function would need.
    if (place_.after_function && place_.allowed == 0) {
      tied = tie(frame);
      if (tied.lacks == 0) tied = {};
    }
    pass_unknown(std::move(frame), std::move(tied));
  }
  originals_.forget(place_.point, reached_ - kKeptBehind);
  return true;
}

void Reconciler::run_until(Nanos time) {
  while (clock_ + offset_.value_or(0) < time || !offset_) {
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
      if (frame.chatter == Chatter::kNone) routed_ = frame.inner.ttl < original->packet.inner.ttl;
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

// A tunnel that both captures have is covered like the rest of the packet. One that ends or begins between
// them is a link's own, provided that the whole capture bears this out.
Reconciler::Fit Reconciler::fit(const Dissected& frame, const Dissected& original, bool whole) const {
  whole = whole && !frame.snapped && !original.snapped;
  bool one_end_moved = false;
  const size_t shared = std::min(frame.tunnels.size(), original.tunnels.size());
  for (size_t depth = 1; depth <= shared; ++depth) {
    const Tunnel& ours = *(frame.tunnels.end() - depth);
    const Tunnel& theirs = *(original.tunnels.end() - depth);
    if (ours.src != theirs.src || ours.dest != theirs.dest) {
      one_end_moved |= ours.src == theirs.src || ours.dest == theirs.dest;
    } else if (whole ? ours.whole != theirs.whole : ours.header != theirs.header) {
      return Fit::kChanged;
    }
  }
  if (frame.wrapping == original.wrapping) return Fit::kSame;
  const bool habit = survey_.wrapped(frame.wrapping) >= Survey::kHabit;
  if (survey_.wrapped(original.wrapping) == 0 && reference_.wrapped(frame.wrapping) == 0)
    return habit || !one_end_moved ? Fit::kSame : Fit::kChanged;
  // Some packets kept this wrapping and some did not, which a link may have chosen.
  const bool many_changed =
      survey_.wrapped(frame.wrapping) >= reference_.wrapped(frame.wrapping) + Survey::kHabit;
  return many_changed ? Fit::kDoubtful : Fit::kChanged;
}

// Of several copies: the one on time, in the same VLAN if there is one; else the first that has not been
// overtaken, else the last that has.
Original* Reconciler::find(const Dissected& frame) const {
  const std::span<Original* const> like = originals_.like(frame);
  bool any_vlan = true;
  const auto fits = [&](const Original* original) {
    return (any_vlan || original->packet.inner.connection.vlans == frame.inner.connection.vlans) &&
           original->awaited_at(place_.point) && same_packet(frame, original->packet) &&
           fit(frame, original->packet, true) != Fit::kChanged;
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
  for (const bool any : {false, true}) {
    any_vlan = any;
    if (found == nullptr)
      found = first_that_fits(from(due - Aligner::kTolerance), from(due + Aligner::kTolerance));
  }
  const auto overtaken = from(reached_ - kOvertaken);
  if (found == nullptr) found = first_that_fits(overtaken, like.end());
  return found != nullptr ? found : first_that_fits(std::reverse_iterator(overtaken), like.rend());
}

std::vector<Piece> Reconciler::pieces_of(const Dissected& frame) const {
  std::vector<Piece> pieces = recut_.pieces_of(frame, reached_ - kOvertaken);
  for (Piece& piece : pieces) {
    if (piece.original == nullptr) continue;
    const Dissected& original = piece.original->packet;
    // A fragment of a tunnel's packet has that tunnel's headers among its bytes, which were compared.
    const bool tunnel_is_cut = frame.inner.fragment != original.inner.fragment &&
                               (frame.inner.fragment ? frame : original).inner.connection.src ==
                                   (frame.inner.fragment ? original : frame).outer.connection.src;
    const Fit tunnels = tunnel_is_cut ? Fit::kSame : fit(frame, original, false);
    piece.altered |= tunnels == Fit::kChanged;
    piece.doubtful = tunnels == Fit::kDoubtful;
  }
  return pieces;
}

// The verifier compares health with that of the original's identity, which may be of one layer only.
Health Reconciler::health_of(const Dissected& frame, const Dissected& original) const {
  const bool offloaded = frame.unfinished && (survey_.offloads(frame) || is_oversized(frame));
  const auto compared = [&](Health ours, Health theirs) {
    return theirs == Health::kHealthy || original.identity.health != Health::kHealthy ? ours
                                                                                      : Health::kHealthy;
  };
  return std::max(compared(offloaded ? Health::kWeak : frame.health, original.health),
                  compared(frame.tunnel_health, original.tunnel_health));
}

void Reconciler::take_pieces(const Dissected& frame, const std::vector<Piece>& pieces) {
  most_merged_ = std::max(most_merged_, pieces.size());
  for (const Piece& piece : pieces) {
    if (piece.original == nullptr) {
      pass_left_over(frame, &piece - pieces.data());
      continue;
    }
    Original& original = *piece.original;
    auto cover = std::ranges::find(original.covers, place_.point, &Original::Cover::point);
    if (cover == original.covers.end())
      cover = original.covers.insert(cover, {.point = place_.point, .fragment_id = piece.fragment_id});
    cover->ranges.emplace_back(piece.from, piece.to);
    cover->size += piece.to - piece.from;
    cover->altered |= piece.altered;
    cover->doubtful |= piece.doubtful || frame.snapped;
    // Merging keeps the first segment's checksum, or none.
    const bool merged = pieces.size() > 1 && frame.inner.ttl > 1 && !frame.inner.fragment;
    const Health health = health_of(frame, original.packet);
    cover->health = std::max(cover->health, merged && (frame.unfinished || is_oversized(frame))
                                                ? std::min(health, Health::kWeak)
                                                : health);
    if (cover->size == piece.size) take(frame, original, *cover);
  }
}

void Reconciler::take(const Dissected& frame, Original& original, const Original::Cover& seen) {
  original.taken |= uint32_t{1} << place_.point;
  const Dissected& first = original.packet;
  if (frame.chatter == Chatter::kNone) routed_ = frame.inner.ttl < first.inner.ttl;
  if (original.of_reference) {
    offset_ = original.time - frame.clock;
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
  for (packet::Digested other : original.merged) {
    other.health = seen.health;
    if (seen.altered) other.digest = other_than(other.digest, 0);
    pass(other, seen.doubtful || first.snapped, original.of_reference);
  }
}

void Reconciler::pass_left_over(const Dissected& frame, size_t part) {
  packet::Digested packet = frame.identity;
  packet.digest = other_than(frame.digest, part + 1);
  pass(packet, false, false);
}

bool Reconciler::stays_on_its_link(Chatter chatter) const {
  return chatter == Chatter::kOneLink || (chatter == Chatter::kOneSubnet && (routed_ || other_subnet_));
}

void Reconciler::pass_unknown(Dissected frame, packet::Interior::Tie tie) {
  // A function's own chatter is no injection unless it leaves the chain.
  if (frame.chatter != Chatter::kNone && !reference_.hears(frame) &&
      (!place_.is_exit || stays_on_its_link(frame.chatter)))
    return;
  name_as_sent(frame, tie);
  // A link that undoes a function's change has changed the packet too.
  if (std::ranges::any_of(originals_.like(frame), &Original::succeeded))
    frame.identity.digest = other_than(frame.identity.digest, 0);
  pass(frame.identity, frame.snapped, false);
  if (tie.kind != packet::TieKind::kUnknown || tie.lacks != 0) {
    ready_.back().tie = tie.kind;
    ready_.back().lacks = tie.lacks;
    ready_.back().untied = tie.stands_for;
  }
  if (place_.is_exit) return;
  const Nanos time = std::max(reached_, frame.clock + offset_.value_or(0));
  originals_.add(
      {.packet = std::move(frame), .time = time, .number = reached_number_, .point = place_.point});
}

// The manifest counts the reference's chatter, so what was never meant to come this far is made up for.
// Without a router between them, two captures are on different subnets only by the look of it.
void Reconciler::pass_unheard(uint64_t before) {
  for (; !unheard_.empty() && unheard_.front().number < before; unheard_.pop_front()) {
    const Unheard& unheard = unheard_.front();
    if (stays_on_its_link(unheard.chatter))
      pass(unheard.identity, unheard.chatter == Chatter::kOneSubnet && !routed_, true);
  }
}

void Reconciler::pass(const packet::Digested& packet, bool doubtful, bool of_reference) {
  ready_.push_back({.digested = packet,
                    .clock = clock_,
                    .lost_before = std::exchange(lost_, 0) * most_merged_,
                    .doubtful = doubtful,
                    .of_entry = of_reference});
}

}  // namespace cw::verify
