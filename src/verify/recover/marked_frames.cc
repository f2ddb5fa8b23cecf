#include "verify/recover/marked_frames.h"

#include "base/stages.h"
#include "tap/link_talk.h"
#include "tap/receivers.h"
#include "verify/recover/gaps.h"
#include "verify/recover/shape.h"

namespace cw::recover {
namespace {

using decide::Excuse;
using enum tap::Marked::Kind;

Excuse excuse_of(Excuse::Kind kind, decide::Source source, Reason reason = Reason::kMisaddressed) {
  return {kind, Cause{source, reason}.packed()};
}

}  // namespace

MarkedFrames::Loss MarkedFrames::loss_of(tap::Marked::Kind kind) {
  switch (kind) {
    case kGroup:
    case kSwitchs:
      return Loss::kOfGroup;
    case kElsewhere:
      return Loss::kMisaddressed;
    case kUnforwardable:
      return Loss::kUnforwardable;
    case kTalk:
      return Loss::kTalk;
    case kAnswer:
    case kExpiry:
      break;
  }
  return Loss::kUnexcused;
}

MarkedFrames::MarkedFrames(const pb::Chain& chain, size_t most_bytes)
    : most_bytes_(most_bytes),
      is_wanted_(tap::has_plain_point(chain)),
      is_one_way_(
          !has_way_back(chain) &&
          std::ranges::all_of(taps_at(chain, 0), [](const pb::Tap* tap) { return tap->points_size() <= 1; })),
      leaves_some_out_(is_one_way_ || !chain.select().empty()),
      answers_(most_bytes / 2 / kBytesAPacket) {
  const auto add_link = [&](int stage, bool back) {
    const std::unique_ptr<tap::Receivers> receivers = is_wanted_ ? tap::Receivers::of(chain, stage) : nullptr;
    links_.push_back({is_routed_to(chain, stage), receivers && !receivers->is_bridge(back), stage});
  };
  for (const Leg& leg : legs_of(chain)) add_link(leg.function + 1, leg.back);
  add_link(exit_stage(chain), false);
}

bool MarkedFrames::add(decide::Source source, const tap::Marked& frame, Bounds time) {
  if (frame.kind == kElsewhere && (frame.own.about >> links_.back().stage & 1) != 0)
    to_exit_.add(time.lo, time.hi + kSecond);
  if (bytes() - answers_.bytes() < most_bytes_ / 2) {
    queues_[source].frames.push_back({frame, time});
    ++queued_;
    return true;
  }
  if (source.point % 2 == 1) return false;
  if (frame.kind == kGroup || frame.kind == kElsewhere) add_unlogged(time, Troubles::kAny);
  if (frame.kind == kElsewhere) {
    ++unlisted_;
    unlisted_until_ = std::max(unlisted_until_, time.hi + decide::kStallLimit);
  }
  return false;
}

// As in a core, all that may have been sent by now is counted before any arrival is weighed.
void MarkedFrames::catch_up(Nanos now) {
  if (now <= now_ || queued_ == 0) return;
  now_ = now;
  for (auto& [source, queue] : queues_) {
    for (; queue.counted < queue.frames.size() && queue.frames[queue.counted].time.lo <= now; ++queue.counted)
      count(source, queue.frames[queue.counted]);
  }
  for (auto& [source, queue] : queues_) {
    for (; queue.counted > 0 && queue.frames.front().time.hi <= now; --queue.counted, --queued_) {
      if (source.point % 2 == 1) weigh_arrival(source, queue.frames.front());
      queue.frames.pop_front();
    }
  }
}

// Around a new key, one tap may know a packet only by the name that another has as its former one.
MarkedFrames::Packet& MarkedFrames::packet_of(uint64_t name, uint64_t former, Nanos time) {
  auto found = packets_.find(name);
  if (found == packets_.end() && former != 0) found = packets_.find(former);
  const std::shared_ptr<Packet> packet = found != packets_.end() ? found->second : std::make_shared<Packet>();
  for (const uint64_t each : {name, former}) {
    if (each != 0 && packets_.try_emplace(each, packet).second) expiry_.emplace_back(time, each);
  }
  packet->seen = std::max(packet->seen, time);
  return *packet;
}

MarkedFrames::Passes& MarkedFrames::passes_of(Packet& packet, decide::Source source,
                                              const tap::Marked& frame) {
  for (Passes& each : packet.passes) {
    if (each.source == source && each.kind == frame.kind && each.point == frame.point &&
        each.about[0] == frame.own.about)
      return each;
  }
  const uint64_t former = frame.former.digest != 0 ? frame.former.about : frame.own.about;
  return packet.passes.emplace_back(Passes{source, frame.kind, frame.point, 0, {frame.own.about, former}});
}

void MarkedFrames::count(decide::Source source, const Queued& queued) {
  const auto& [frame, time] = queued;
  Packet& packet = packet_of(frame.own.digest, frame.former.digest, time.hi);
  ++passes_of(packet, source, frame).frames;
  if (source.point % 2 == 1) return;
  packet.sent = std::max(packet.sent, time.hi);
}

// A function that only passes on what a link has forged does not make that a sender's.
bool MarkedFrames::has_origin(const Packet& packet) {
  const auto frames_at = [&](decide::Source source) {
    uint64_t frames = 0;
    for (const Passes& each : packet.passes) frames += each.source == source ? each.frames : 0;
    return frames;
  };
  return packet.unlogged > 0 || std::ranges::any_of(packet.passes, [&](const Passes& each) {
           const auto [point, instance] = each.source;
           return point == 0 ||
                  (each.is_departure() &&
                   frames_at(each.source) > frames_at({static_cast<uint8_t>(point - 1), instance}));
         });
}

decide::Source MarkedFrames::sender_of(const Packet& packet) {
  const auto first = std::ranges::find_if(packet.passes, &Passes::is_departure);
  return first != packet.passes.end() ? first->source : decide::Source();
}

// A switch gives each point one copy of each frame that it gets. Where a function passes a frame on
// unchanged, a second copy may be that, or a replay.
void MarkedFrames::weigh_arrival(decide::Source source, const Queued& queued) {
  const auto& [frame, time] = queued;
  if (frame.kind != kGroup && frame.kind != kElsewhere) return;
  Packet& packet = packet_of(frame.own.digest, frame.former.digest, time.hi);
  Passes& own = passes_of(packet, source, frame);
  uint64_t sent = packet.unlogged;
  uint64_t sent_alike = packet.unlogged;
  uint64_t had = 0;
  for (const Passes& each : packet.passes) {
    if (each.source == source && each.point == own.point) had += each.explained;
    if (!each.is_departure() || each.kind != own.kind) continue;
    sent += each.frames;
    if (each.about == own.about) sent_alike = std::max<uint64_t>(sent_alike, packet.unlogged + each.frames);
  }
  const bool is_explained = had < sent && time.lo <= packet.sent + decide::kStallLimit && has_origin(packet);
  if (time.hi < asked_from_) {
    own.explained += is_explained ? 1 : 0;
  } else if (is_explained) {
    ++(++own.explained <= sent_alike && frame.kind == kGroup ? own.doubted : own.labelled);
  } else if (unlogged_.take({time.lo - decide::kStallLimit, time.hi})) {
    ++packet.unlogged;
    packet.sent = std::max(packet.sent, time.hi);
    ++own.explained;
    ++own.doubted;
  } else {
    ++own.unexcused;
  }
}

// Nothing says which of identical arrivals is the extra one, so it is taken for the worst.
Excuse MarkedFrames::for_copy(Packet& packet, const decide::Seen& exit) {
  for (const auto& [left, kind] : {std::pair(&Passes::unexcused, Excuse::kNone),
                                   {&Passes::labelled, Excuse::kLabelled},
                                   {&Passes::doubted, Excuse::kDoubted}}) {
    for (Passes& each : packet.passes) {
      if (each.source != exit.source || each.*left == 0) continue;
      --(each.*left);
      return excuse_of(kind, sender_of(packet));
    }
  }
  return {};
}

Excuse MarkedFrames::for_switchs(Packet& packet, const decide::Seen& exit) {
  for (Passes& each : packet.passes) {
    if (each.source != exit.source || each.kind != kSwitchs || each.explained == each.frames) continue;
    ++each.explained;
    return excuse_of(Excuse::kLabelledCopy, exit.source);
  }
  return {};
}

// A frame that was addressed to this stage bears no mark here. It may come once for each that was sent.
Excuse MarkedFrames::for_unmarked(Packet& packet, int hop, const decide::Seen& exit) {
  for (Passes& each : packet.passes) {
    if (each.is_departure() && each.kind == kElsewhere && (each.about[0] >> links_[hop / 2].stage & 1) != 0 &&
        each.explained < each.frames && exit.lo <= packet.sent + decide::kStallLimit) {
      ++each.explained;
      return excuse_of(Excuse::kLabelled, each.source);
    }
  }
  return {};
}

// Its mark may have been lost. Where guests have lately sent to each other, they did so while their tap was
// blind.
Excuse MarkedFrames::for_unknown(const decide::Seen& exit) {
  const bool is_usual =
      exit.source.point + 1U == 2 * links_.size() && to_exit_.overlap(exit.lo - kMemory, exit.hi + kMemory);
  const Nanos sent = exit.lo - decide::kOvertakenLimit;
  if (is_usual && (sent <= unread_until_ || unlogged_.take({sent, exit.hi})))
    return excuse_of(Excuse::kLabelled, {});
  if (unlisted_ == 0) return {};
  --unlisted_;
  return excuse_of(Excuse::kLabelled, {});
}

Excuse MarkedFrames::await(const Answers::Answer& answer) {
  answers_.add(answer);
  return excuse_of(Excuse::kDoubted, answer.seen.source, Reason::kUncheckedChange);
}

Excuse MarkedFrames::for_extra(int hop, const decide::Seen& exit, uint64_t digest, Nanos now) {
  if (hop % 2 == 1 || (!is_wanted_ && empty())) return {};
  catch_up(now);
  const auto found = packets_.find(digest);
  // A marked frame may be a flood's copy of one that is lost.
  if (found == packets_.end()) answers_.turn_up(hop, exit, digest);
  if (found == packets_.end()) return for_unknown(exit);
  Packet& packet = *found->second;
  const auto own = std::ranges::find(packet.passes, exit.source, &Passes::source);
  if (own == packet.passes.end()) return for_unmarked(packet, hop, exit);
  switch (own->kind) {
    case kGroup:
    case kElsewhere:
      return for_copy(packet, exit);
    case kUnforwardable:
      return {};
    case kSwitchs:
      return for_switchs(packet, exit);
    case kTalk:
      ++link_talk_;
      return {Excuse::kFree};
    case kAnswer:
    case kExpiry:
      break;
  }
  // What a tap above has logged is not the link's own, but replayed or led round.
  const auto is_above = [&](const Passes& each) { return each.is_departure() && each.source.point <= hop; };
  if (std::ranges::any_of(packet.passes, is_above)) return {};
  // A traceroute from the far side. Of all answers, only this changes nothing at its receiver.
  if (own->kind == kExpiry && is_one_way_ && links_[hop / 2].is_routed)
    return excuse_of(Excuse::kDoubted, exit.source, Reason::kUncheckedChange);
  return await({hop, exit, own->about});
}

Excuse MarkedFrames::for_loss(int hop, decide::Source entry, Loss loss) const {
  if (loss == Loss::kUnexcused) return {};
  if (hop % 2 == 0) return loss == Loss::kTalk ? Excuse{Excuse::kFree} : excuse_of(Excuse::kLabelled, entry);
  if (loss == Loss::kUnforwardable) return excuse_of(Excuse::kLabelled, {});
  return loss == Loss::kOfGroup && links_[hop / 2].leads_to_router ? excuse_of(Excuse::kDoubted, entry)
                                                                   : Excuse();
}

// Only a router answers a frame for a group. Nothing answers ARP, or a frame that no bridge forwards.
bool MarkedFrames::may_be_answered(Loss loss) const {
  if (loss == Loss::kOfGroup)
    return std::ranges::any_of(links_, [](const auto& link) { return link.is_routed; });
  return loss == Loss::kUnexcused || loss == Loss::kMisaddressed;
}

const MarkedFrames::Passes* MarkedFrames::passes_at(decide::Source source, uint64_t digest) const {
  const auto found = packets_.find(digest);
  if (found == packets_.end()) return nullptr;
  const auto at = std::ranges::find(found->second->passes, source, &Passes::source);
  return at != found->second->passes.end() ? &*at : nullptr;
}

bool MarkedFrames::allows_copies(decide::Source exit, uint64_t digest, Nanos now) {
  catch_up(now);
  const Passes* own = passes_at(exit, digest);
  return own != nullptr && (own->kind == kGroup || own->kind == kElsewhere || own->kind == kTalk);
}

bool MarkedFrames::would_excuse(int hop, decide::Source entry, uint64_t digest) const {
  const Passes* own = passes_at(entry, digest);
  return own != nullptr && for_loss(hop, entry, loss_of(own->kind)).kind != Excuse::kNone;
}

void MarkedFrames::note_hidden(int hop, const decide::Seen& entry, uint64_t digest) {
  if (is_wanted_) answers_.lose(hop, entry, digest, true);
}

// It goes by no digest, since a twin that turns up may be another of them.
void MarkedFrames::note_copy(int hop, const decide::Seen& entry) {
  if (is_wanted_) answers_.lose(hop, entry, 0, false);
}

void MarkedFrames::lose_unnamed(int hop, const decide::Seen& entries, uint32_t packets) {
  if (is_wanted_ && hop % 2 == 0) add_hidden({entries.lo, entries.hi}, packets);
}

Excuse MarkedFrames::for_missing(int hop, const decide::Seen& entry, uint64_t digest, Nanos now) {
  if (!is_wanted_) return {};
  catch_up(now);
  const Passes* own = passes_at(entry.source, digest);
  const Loss loss = own != nullptr ? loss_of(own->kind) : Loss::kUnexcused;
  if (may_be_answered(loss)) answers_.lose(hop, entry, digest, false);
  const Excuse excuse = for_loss(hop, entry.source, loss);
  link_talk_ += excuse.kind == Excuse::kFree ? 1 : 0;
  return excuse;
}

// A flood of answers is counted, as a core's is.
std::vector<decide::Finding> MarkedFrames::advance(Nanos now) {
  constexpr size_t kMostNamed = 16;
  std::vector<decide::Finding> findings;
  if (!is_wanted_) return findings;
  catch_up(now);
  for (; !expiry_.empty() && expiry_.front().first + kMemory < now; expiry_.pop_front()) {
    const auto found = packets_.find(expiry_.front().second);
    if (found->second->seen + kMemory >= now) {
      expiry_.emplace_back(found->second->seen, found->first);
    } else {
      packets_.erase(found);
    }
  }
  if (packets_.empty()) packets_ = {};
  if (now > unlisted_until_) unlisted_ = 0;
  unlogged_.forget_before(now - kMemory);
  to_exit_.forget_before(now - 2 * kMemory);

  std::map<decide::Source, size_t> counted;
  for (const Answers::Answer& answer : answers_.take_unanswered(now)) {
    const auto& [hop, seen, about] = answer;
    decide::Finding finding{.kind = Kind::kInject,
                            .hop = hop,
                            .last_hop = hop,
                            .named = true,
                            .seen = seen,
                            .from = seen.lo,
                            .to = now};
    // It may answer a packet that the chain does not watch.
    if (leaves_some_out_) finding.label = Cause{seen.source, Reason::kMisaddressed}.packed();
    if (findings.size() < kMostNamed) {
      findings.push_back(std::move(finding));
      continue;
    }
    const auto [place, is_new] = counted.try_emplace(seen.source, findings.size());
    decide::Finding& all = is_new ? findings.emplace_back(std::move(finding)) : findings[place->second];
    all.named = false;
    all.seen.hi = std::max(all.seen.hi, seen.hi);
    ++all.counted;
  }
  return findings;
}

}  // namespace cw::recover
