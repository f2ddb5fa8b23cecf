#include <ranges>

#include "captures/reconciler.h"

// The part of a Reconciler that stands in for a witness's ties.
namespace cw::verify {
namespace {

using packet::Interior;
using packet::TieKind;

// How many packets in a row a function may drop before the clock is needed to find the next.
constexpr uint64_t kFarReach = 1 << 14;

constexpr size_t kLateGlance = 32;      // So many of the unshown are looked at for every frame.
constexpr size_t kNumbersGlance = 256;  // And so many of those outside, for every SYN.

constexpr size_t kMostSegmentSizes = 256;
constexpr uint32_t kMostSegments = 128;  // In one merged frame.

// A packet may cross a function this much faster than those before it, and still seem due.
constexpr Nanos kLeastEarly = kMillisecond;

bool has_tcp_data(const Dissected& frame) {
  return frame.inner.connection.proto == packet::kTcp && frame.inner.payload < frame.inner.body.size();
}

uint32_t tcp_size_of(const Dissected& frame) {
  return has_tcp_data(frame) && !frame.inner.fragment ? stated_size(frame.inner) - frame.inner.payload : 0;
}

Original& original_of(const Interior::Packet& packet) { return *Given::of(packet).original; }

}  // namespace

// Segments that were only merged go in as they were, since any function may give them back in other frames.
void Reconciler::keep_for_function(Dissected frame, std::vector<Original::Part> parts) {
  const auto is_whole = [](const Original::Part& part) {
    return part.to - part.from == part.size && !part.of->packet.inner.fragment;
  };
  const bool shows_more = std::ranges::any_of(
      parts, [](const Original::Part& part) { return part.of->packet.origin.has_value(); });
  if (frame.inner.connection.proto == packet::kTcp && !shows_more && std::ranges::all_of(parts, is_whole))
    return;
  for (const Original::Part& part : parts) {
    if (part.of->point == place_.point) part.of->covers.push_back({.point = place_.point, .settled = true});
    part.of->cover_at(place_.point)->as_frames = true;
  }
  const Original& first = *parts.front().of;
  frame.identity = first.packet.identity;
  recut_frames_.push_back(std::make_shared<Original>(Original{.packet = std::move(frame),
                                                              .time = first.time,
                                                              .number = first.number,
                                                              .point = place_.point,
                                                              .parts = std::move(parts)}));
}

// A packet that came to the function recut is inside only as those frames.
bool Reconciler::is_gone(Original& given) const {
  if (given.parts.empty()) {
    const Original::Cover* before = given.cover_at(place_.point - 1);
    return !given.awaited_at(place_.point) || (before != nullptr && before->as_frames);
  }
  return std::ranges::any_of(given.parts, [&](const Original::Part& part) {
    const Original::Cover* cover = part.of->cover_at(place_.point);
    return !part.of->awaited_at(place_.point) || (cover != nullptr && cover->overlaps(part.from, part.to));
  });
}

void Reconciler::enter(const std::shared_ptr<Original>& original) {
  if (is_gone(*original)) return;
  const auto given = std::make_shared<Given>(Given{original, original});
  const Dissected& packet = original->packet;
  interior_.enter({given, packet.inner, packet.digest, packet.identity, original->time});
  twins_.add(given);
  if (tcp_size_of(packet) != 0 && !is_oversized(packet.inner)) segment_sizes_.insert(tcp_size_of(packet));
  if (segment_sizes_.size() > kMostSegmentSizes) segment_sizes_.erase(segment_sizes_.begin());
}

// Whether the capture before the function, which lacks nothing, has so far shown nothing of it.
bool Reconciler::is_unshown(Original& given) const {
  const size_t input = place_.point - 1;
  return !place_.earlier.empty() && place_.earlier.back()->survey_.lost == 0 &&
         !place_.earlier.back()->survey_.gaps.cut_off && given.awaited_at(input) &&
         given.cover_at(input) == nullptr;
}

void Reconciler::note_outside() {
  for (const std::shared_ptr<Original>& original : originals_.since(noted_)) {
    if (original->awaited_at(place_.point)) outside_.emplace_hint(outside_.end(), original->time, original);
    noted_ = original->serial + 1;
  }
}

void Reconciler::enter_shown(size_t newest) {
  const auto from = unshown_.end() - static_cast<ptrdiff_t>(std::min(newest, unshown_.size()));
  const auto enters = [&](const std::shared_ptr<Original>& original) {
    if (is_unshown(*original)) return false;
    enter(original);
    return true;
  };
  unshown_.erase(std::remove_if(from, unshown_.end(), enters), unshown_.end());
  for (; unshown_.size() > kFarReach; unshown_.pop_front()) enter(unshown_.front());
  while (!unshown_.empty() && unshown_.front()->time + kKeptBehind < reached_) unshown_.pop_front();
}

// A packet goes in when it is due, and once the capture before the function has shown it.
void Reconciler::enter_until(Nanos time) {
  const auto enter_frames_until = [&](Nanos until) {
    if (place_.earlier.empty()) return;
    for (auto& frames = place_.earlier.back()->recut_frames_;
         !frames.empty() && frames.front()->time <= until; frames.pop_front())
      enter(frames.front());
  };
  note_outside();
  enter_shown(kLateGlance);
  for (; !outside_.empty() && outside_.begin()->first <= time; outside_.erase(outside_.begin())) {
    enter_frames_until(outside_.begin()->first);
    unshown_.push_back(outside_.begin()->second);
    enter_shown(1);
  }
  enter_frames_until(time);
}

// The packets that the frame holds or answers, whatever the clock says. Nothing can be taken out of an
// Interior again, so this asks a second one. That allows cuts, which a link may have made.
void Reconciler::enter_those_of(const Dissected& frame) {
  if (!all_read_) {
    all_read_.emplace(digester_,
                      Interior::Settings{.allowed = static_cast<Permissions>(place_.allowed | kNormalize),
                                         .is_gone = [this](const Interior::Packet& packet) {
                                           return !original_of(packet).awaited_at(place_.point);
                                         }});
    next_read_ = 0;
  }
  for (const std::shared_ptr<Original>& original : originals_.since(next_read_)) {
    const Dissected& packet = original->packet;
    if (original->awaited_at(place_.point))
      all_read_->enter({std::make_shared<Given>(Given{original, original}), packet.inner, packet.digest,
                        packet.identity, original->time});
    next_read_ = original->serial + 1;
  }
  const Interior::Tie tied = all_read_->leave(frame.inner, frame.digest, std::max<Nanos>(reached_, 0));
  const packet::Shape left(frame.inner);
  Nanos latest = tied.rejected != nullptr ? tied.rejected->time : kLongAgo;
  for (const auto& packets : {tied.entered, tied.unfinished}) {
    for (const Interior::Packet* packet : packets) {
      // Any bare segment fits any other, so once there is a clock, only the next to enter is believed.
      const bool is_next = !outside_.empty() && packet->time <= outside_.begin()->first;
      if (is_next || !sure_offsets_.full() || !packet::Shape(packet->parsed).is_mere_lookalike(left))
        latest = std::max(latest, packet->time);
    }
  }
  if (latest == kLongAgo) return;
  all_read_.reset();  // What it has learned from that would go out of date.
  enter_until(latest);
}

// For a frame that is of nothing that is due. A packet that is inside before its time may be taken for a
// lookalike, or for a segment that it sends again. So only what cannot be goes in unasked.
void Reconciler::enter_all_for(const Dissected& frame) {
  const packet::Shape left(frame.inner);
  const bool may_answer = (place_.allowed & kReject) != 0 && left.may_be_answer();
  const bool normalizes = (place_.allowed & kNormalize) != 0;
  const bool lacks_number = normalizes || may_answer || (left.fragment && left.ends.proto == packet::kTcp);
  note_outside();
  if (lacks_number) enter_those_of(frame);
  for (auto next = outside_.begin(); !normalizes && next != outside_.end();) {
    if (has_tcp_data(next->second->packet)) {
      ++next;
      continue;
    }
    unshown_.push_back(next->second);
    next = outside_.erase(next);
  }
  if (lacks_number || !has_tcp_data(frame)) return;
  for (const auto& [time, original] : outside_) {
    const packet::Shape given(original->packet.inner);
    if (left.seq + left.size - 1 - given.seq >= given.size) continue;
    // Another connection may have the same numbers.
    const uint32_t size = std::min(left.size, left.seq + left.size - given.seq);
    const bool is_whole = left.data.size() == left.size && given.data.size() == given.size;
    if (!is_whole || std::ranges::equal(left.data.last(size),
                                        given.data.first(left.seq + left.size - given.seq).last(size)))
      return enter_until(time);
  }
}

Interior::Timing Reconciler::timing_of(const Interior::Packet& packet) const {
  const Nanos ahead = packet.time - latest_due_;
  if (packet.time < last_taken_ - kOvertakenLimit) return Interior::Timing::kStale;
  // As a stalled path drains, each packet comes sooner than the last.
  const Nanos spread =
      sure_offsets_.empty() ? 0 : std::ranges::max(sure_offsets_) - std::ranges::min(sure_offsets_);
  const Nanos slack = spread > Aligner::kTolerance ? std::min(spread, kOvertakenLimit) : 0;
  if (ahead > Aligner::kTolerance + slack) return Interior::Timing::kFarAhead;
  if (ahead < -kClockError) return Interior::Timing::kLate;
  return ahead > kLeastEarly ? Interior::Timing::kEarly : Interior::Timing::kDue;
}

void Reconciler::note_sure_tie(const Dissected& frame, const Original& original) {
  const Nanos offset = original.time - frame.clock;
  // The clock has stepped, or the path has stalled.
  if (original.time >= last_taken_ && !sure_offsets_.empty() &&
      offset < sure_offsets_.back() - kOvertakenLimit)
    sure_offsets_.clear();
  sure_offsets_.push_back(offset);
}

// A tie needs whole packets, in the same sizes. So a frame that has none proves nothing against a function
// that rewrites, if an earlier capture holds more or less of it, or may hold it merged or in parts.
void Reconciler::excuse_if_untiable(const Dissected& frame, Interior::Tie& tie) const {
  if ((place_.allowed & (kNat | kNormalize)) == 0) return;
  const auto is_cut_otherwise = [&](const Pair& pair) {
    const size_t kept = pair.earlier.shortest_snapped;
    return (frame.snapped ? kept != survey_.shortest_snapped : kept < frame.inner.body.size()) &&
           pair.earlier.may_hold(frame);
  };
  if (may_recut_datagrams_ && frame.inner.connection.proto == packet::kUdp) {
    tie = {.kind = TieKind::kForgotten, .stands_for = UINT32_MAX};
  } else if (std::ranges::any_of(pairs_, is_cut_otherwise)) {
    tie = {.kind = TieKind::kForgotten, .stands_for = looks_merged(frame) ? UINT32_MAX : 1};
  }
}

// A segment with other numbers seems to be cut from its neighbours, and what was not captured cannot say
// otherwise. So one that cannot be tied is believed only if it goes on where the stream has come to.
bool Reconciler::may_be_shifted(const Dissected& frame, const std::vector<Piece>& pieces) const {
  if (pieces.empty() || (place_.allowed & kNormalize) == 0 || frame.inner.connection.proto != packet::kTcp)
    return false;
  Interior::Tie tie;
  excuse_if_untiable(frame, tie);
  return tie.kind == TieKind::kForgotten && std::ranges::any_of(pieces, [&](const Piece& piece) {
           if (piece.original == nullptr || piece.altered) return true;
           const Original::Cover* cover = piece.original->cover_at(place_.point);
           return piece.from != (cover != nullptr ? cover->size : 0);
         });
}

// The frame was last passed on, and may be any of them.
void Reconciler::doubt_lookalikes(const Dissected& frame) {
  CapturedPacket& passed = *ready_.back();
  passed.fixed_contents = fixed_contents(frame, place_.of_chain, digester_);
  passed.may_be_lookalike = true;
}

// At kLongAgo an Interior allows for packets from before the captures began. That would excuse any altered
// segment, but only keeps a datagram's first tie, which no clock has yet borne out, from teaching a
// translation.
Nanos Reconciler::leaving_time(const Dissected& frame) const {
  return frame.inner.connection.proto == packet::kTcp ? std::max<Nanos>(reached_, 0) : reached_;
}

// No segment is given another's sequence number by chance, so that outweighs the clock. Until there is a
// clock, so does an IP id. Returns when the first such packet was sent, if it has yet to enter.
Nanos Reconciler::time_by_numbers(const Dissected& frame) {
  const packet::Shape left(frame.inner);
  const auto is_named = [&](const packet::Parsed& packet) {
    if (packet.connection.proto != packet::kTcp || packet.body.size() - packet.payload != left.data.size())
      return false;
    const packet::Shape given(packet);
    return given.flags == left.flags &&
           ((given.seq != 0 && given.same_numbers(left)) || (!offset_ && keeps_id(given, left)));
  };
  const Interior::Packet* its = interior_.foresee(frame.inner, frame.digest, leaving_time(frame));
  if (its != nullptr && is_named(its->parsed)) return kLongAgo;
  for (const auto& [time, original] : outside_ | std::views::take(offset_ ? kNumbersGlance : kFarReach)) {
    if (is_named(original->packet.inner)) return time;
  }
  return kLongAgo;
}

bool Reconciler::has_timely_packet(const Dissected& frame) {
  const Interior::Packet* its = interior_.foresee(frame.inner, frame.digest, leaving_time(frame));
  return its != nullptr && timing_of(*its) >= Interior::Timing::kDue;
}

Interior::Tie Reconciler::tie(const Dissected& frame) {
  if (frame.inner.connection.family == 0 && (place_.allowed & kRewrites) != 0) return tie_carried(frame);
  Interior::Tie tied = interior_.leave(frame.inner, frame.digest, leaving_time(frame));
  for (const Interior::Packet* entered : tied.entered)
    twins_.put_likeliest_in(Given::of(*entered), whereabouts_of(frame),
                            std::bind_front(&Reconciler::is_gone, this));
  return tied;
}

// A live witness has only what has entered so far. So more is put inside only as the frame needs it.
Interior::Tie Reconciler::tie_in_reach(const Dissected& frame) {
  const bool is_tcp = frame.inner.connection.proto == packet::kTcp;
  Reconciler* input = place_.earlier.empty() ? nullptr : place_.earlier.back();
  // Until the clock is known, the frame is likeliest to be of the first packet that came.
  if (input != nullptr) input->run_just_until(kLongAgo);
  note_outside();
  const auto came =
      offset_ ? outside_.end()
              : std::ranges::find_if(outside_, [&](const auto& each) { return !is_unshown(*each.second); });
  const Nanos first = came == outside_.end() ? originals_.read_time() : came->first;
  const auto by_last_tie = [&] { return std::max(reached_, offset_ ? frame.clock + *offset_ : first); };
  // The last tie may have been a wrong guess, which must not hide a datagram's own packet.
  latest_due_ = std::max(by_last_tie(),
                         sure_offsets_.empty() ? kLongAgo : frame.clock + std::ranges::max(sure_offsets_));
  const auto due = [&] { return std::max(by_last_tie(), is_tcp ? kLongAgo : latest_due_); };
  // A datagram, or a normalizer's bare segment, would be tied to a lookalike if its own were not inside yet.
  // But a piece of TCP would be tied to a later segment that sends its bytes again.
  const bool may_be_any = (place_.allowed & kNormalize) != 0 && !has_tcp_data(frame);
  const bool is_new = may_be_any && is_tcp && (!offset_ || packet::Shape(frame.inner).opens());
  const Nanos least_ahead = is_tcp && !may_be_any ? 0 : Aligner::kTolerance;
  for (const Nanos ahead : {Nanos{0}, kMillisecond, Aligner::kTolerance, kOvertakenLimit}) {
    if (ahead < least_ahead) continue;
    if (input != nullptr)
      input->run_just_until(due() + (may_be_any ? kOvertakenLimit : ahead) + Aligner::kTolerance);
    enter_until(due() + ahead);
    if (const Nanos sent = is_new && ahead == least_ahead ? time_by_numbers(frame) : kLongAgo;
        sent != kLongAgo) {
      if (input != nullptr) input->run_just_until(sent + Aligner::kTolerance);
      enter_until(sent);
    }
    if (may_be_any && ahead < kOvertakenLimit && !has_timely_packet(frame)) continue;
    if (Interior::Tie tied = tie(frame); tied.kind != TieKind::kUnknown) return tied;
  }
  read_through(reached_number_ + kFarReach);
  // It may be a packet that an earlier capture was the first to hold.
  for (Reconciler* earlier : place_.earlier) earlier->run_until(due());
  enter_all_for(frame);
  if (input != nullptr && !unshown_.empty()) input->run_until(unshown_.back()->time);
  enter_shown(SIZE_MAX);
  return tie(frame);
}

// One odd segment keeps a merged frame from being tied. If some other can be, this has each judged alone.
bool Reconciler::cut_first_frame() {
  const Dissected& frame = waiting_.front();
  if ((place_.allowed & kRewrites) == 0 || frame.origin || frame.inner.cut || !looks_merged(frame))
    return false;
  const uint32_t total = tcp_size_of(frame);
  for (const uint32_t size : segment_sizes_ | std::views::reverse) {
    if (size >= total || total / size > kMostSegments) continue;
    const auto segment = [&](uint32_t nth) {
      Dissected part = frame.cut_out(nth * size, std::min(size, total - nth * size), nth, digester_);
      part.identity.digest = other_than(frame.digest, nth + 1);
      if (nth != 0) part.lost_before = 0;
      return part;
    };
    const auto has_tie = [&](const Dissected& part) {
      return interior_.foresee(part.inner, part.digest, leaving_time(part)) != nullptr;
    };
    if (!has_tie(segment(0)) && !has_tie(segment(1))) continue;
    std::vector<Dissected> parts;
    while (parts.size() * size < total) parts.push_back(segment(parts.size()));
    waiting_bytes_ -= sizeof frame + frame.bytes.size();
    waiting_.pop_front();
    for (Dissected& part : parts | std::views::reverse) {
      waiting_bytes_ += sizeof part + part.bytes.size();
      waiting_.push_front(std::move(part));
    }
    return true;
  }
  return false;
}

// Whether it is a frame that left as it entered, of packets that the function has not changed.
bool Reconciler::is_only_recut(const Interior::Tie& tie) const {
  if (tie.kind != TieKind::kSame || tie.entered.empty() || (place_.allowed & kNormalize) != 0) return false;
  const std::vector<Original::Part>& parts = original_of(*tie.entered.front()).parts;
  return !parts.empty() && std::ranges::none_of(parts, [&](const Original::Part& part) {
    const Original::Cover* cover = part.of->cover_at(place_.point);
    return cover != nullptr && cover->changed;
  });
}

// `given` is a frame with parts. It adds the packets that this completes.
void Reconciler::note_left(const Original& given, const Original::Cover& seen, std::vector<Left>& left) {
  for (const Original::Part& part : given.parts) {
    Original& original = *part.of;
    const Original::Cover before = *cover_before(original);
    if (original.cover_at(place_.point) == nullptr)
      original.covers.push_back({.point = place_.point, .settled = true});
    Original::Cover& cover = *original.cover_at(place_.point);
    cover.ranges.emplace_back(part.from, part.to);
    cover.size += part.to - part.from;
    cover.changed = true;
    cover.add_harm(seen);
    cover.add_harm(before);
    // If only some of it came this far, that was passed on as a packet of its own.
    if (original.awaited_at(given.point)) cover.told = before.told;
    if (cover.size == (cover.told ? cover.told->size : part.size)) left.emplace_back(&original, cover);
  }
}

// False if it completes none of the packets that entered. `tie` then says what it is instead.
bool Reconciler::take_tied(Dissected& frame, Interior::Tie& tie) {
  if (tie.kind == TieKind::kUnknown || tie.entered.empty()) return false;
  for (const Interior::Packet* entered : tie.entered) pass_unheard(original_of(*entered).number);
  bool same = tie.kind == TieKind::kSame;
  const Original& chosen = original_of(*tie.entered.front());
  if (chosen.of_reference && (!tie.guess || sure_offsets_.empty())) note_sure_tie(frame, chosen);
  std::vector<Left> left;
  for (const Interior::Packet* entered : tie.entered) {
    Original& given = original_of(*entered);
    Likeness around = fit(frame, given, same);
    if (around != Likeness::kSame || (same && (place_.allowed & kNat) != 0))
      tie_tunnel(frame, *entered, around, same);
    same &= around != Likeness::kChanged;  // The next link is held to what has left.
    if (is_odd_around(frame, given)) around = std::max(around, Likeness::kDoubtful);
    Original::Cover seen{.altered = entered->altered || around == Likeness::kChanged,
                         .doubtful = entered->doubtful || frame.snapped || around == Likeness::kDoubtful};
    using enum Offloads::Cut;
    note_health(frame, given, same ? kAsItWas : tie.entered.size() > 1 ? kMerged : kOther, seen);
    if (given.parts.empty()) {
      note_uncovered(frame, given, same);
      left.emplace_back(&given, seen);
    } else {
      note_left(given, seen, left);
      tie.unfinished.push_back(entered);
    }
  }
  if (left.empty()) {
    tie.kind = TieKind::kPiece;
    tie.like = &tie.entered.front()->identity;
    return false;
  }
  const size_t first_taken = ready_.size();
  // One guess far ahead does not move the clock, or the next packets would all seem stale. Two in a row do.
  const bool leaps = tie.guess && timing_of(*tie.entered.front()) == Interior::Timing::kFarAhead;
  const bool keeps_clock = !std::exchange(leapt_, leaps) && leaps;
  const std::pair clock(offset_, last_taken_);
  for (const auto& [original, seen] : left) {
    const size_t taken = ready_.size();
    take(frame, *original, seen);
    if (!seen.told) continue;
    // Only a part of it came this far, which stands for none of the packets that it joins.
    ready_.resize(taken + 1);
    ready_[taken]->digested.digest = seen.told->digest;
  }
  if (keeps_clock) std::tie(offset_, last_taken_) = clock;
  if (same && tie.unfinished.empty()) return true;

  for (size_t passed = first_taken; passed < ready_.size(); ++passed) ready_[passed]->tie = TieKind::kChanged;
  note_unfinished(tie);
  const uint64_t contents =
      (place_.allowed & kNat) != 0 ? fixed_contents(frame, place_.of_chain, digester_) : 0;
  if (contents != 0 &&
      (guessed_ends_.is_one_too_many({contents, chosen.packet.tag, frame.tag, chosen.time}) ||
       tie.entered.front()->doubtful))
    doubt_lookalikes(frame);
  const Original& first = *left.front().first;
  frame.identity = ready_[first_taken]->digested;
  frame.identity.health = first.packet.identity.health;
  Original successor{.packet = std::move(frame),
                     .time = first.time,
                     .number = first.number,
                     .point = place_.point,
                     .of_reference = first.of_reference};
  for (const auto& [original, seen] : left) originals_.succeed(*original, place_.point);
  for (size_t passed = first_taken + 1; passed < ready_.size(); ++passed)
    successor.merged.push_back(ready_[passed]->digested);
  if (tie.unfinished.empty()) successor.members = members_of(successor, left);
  originals_.add(std::move(successor));
  return true;
}

std::vector<Original::Member> Reconciler::members_of(const Original& successor, std::span<const Left> left) {
  if (successor.merged.empty()) return {};
  std::vector<Original::Member> members;
  for (const auto& [original, seen] : left) {
    members.insert(members.end(), original->members.begin(), original->members.end());
    if (original->members.empty())
      members.push_back({{}, tcp_size_of(original->packet), original->of_reference});
  }
  if (members.size() != 1 + successor.merged.size()) return {};
  uint32_t total = 0;
  for (size_t nth = 0; nth < members.size(); ++nth) {
    if (members[nth].size == 0) return {};
    total += members[nth].size;
    members[nth].identity = nth == 0 ? successor.packet.identity : successor.merged[nth - 1];
  }
  if (total != tcp_size_of(successor.packet)) return {};
  return members;
}

// On the packet that was last passed on.
void Reconciler::note_unfinished(const Interior::Tie& tie) {
  std::optional<CapturedPacket>& passed = ready_.back();
  for (const Interior::Packet* entered : tie.unfinished) {
    const std::vector<Original::Part>& parts = original_of(*entered).parts;
    original_of(*entered).cut_at = place_.point;
    if (parts.empty()) passed->unfinished.push_back(original_of(*entered).packet.identity.digest);
    for (const Original::Part& part : parts) {
      part.of->cut_at = place_.point;
      if (part.of->awaited_at(place_.point)) passed->unfinished.push_back(part.of->packet.identity.digest);
    }
  }
}

void Reconciler::name_as_sent(Dissected& frame, const Interior::Tie& tie) {
  const auto alias_in = [&](const Reconciler& point) {
    const auto alias = point.known_as_.find(frame.identity.tag);
    return alias == point.known_as_.end() ? nullptr : &alias->second;
  };
  const packet::Digested* like = tie.like != nullptr ? tie.like : alias_in(*this);
  for (const Reconciler* earlier : place_.earlier) {
    if (like == nullptr && earlier->place_.allowed != 0) like = alias_in(*earlier);
  }
  if (like == nullptr) return;
  frame.identity.tag = like->tag;
  frame.identity.connection = like->connection;
}

}  // namespace cw::verify
