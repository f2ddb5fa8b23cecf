// How a CoarseVerifier goes by the taps' marks. A frame takes its mark through a hop in its name's note.
#include "base/stages.h"
#include "tap/marking.h"
#include "verify/coarse_verifier.h"

namespace cw::verify {
namespace {

using decide::Excuse;
using Loss = recover::MarkedFrames::Loss;

// Above a packet's Marks, an entry's note has its Loss. An exit's may have one of these in its place.
constexpr int kLossAt = std::countr_zero(unsigned{2 * kBackMark});
constexpr uint8_t kUnlisted = 7;  // There was no room for its mark.
constexpr uint8_t kHasLabel = 6;
constexpr uint8_t kCopied = 5;  // Another instance of the exit has had it.
// And an entry's this, if its link is switched and has not lately passed that client's use of its service.
constexpr uint8_t kRefusable = 5;
constexpr Nanos kPassesKept = kSecond;  // Or up to twice that.
static_assert(kLossAt == 5 && static_cast<uint8_t>(Loss::kTalk) < kCopied);

}  // namespace

void CoarseVerifier::add_marks(const Source& source, tap::Tally& tally, Nanos offset, Nanos error) {
  boost::unordered_flat_map<Digest, uint64_t> notes;
  for (const tap::Marked& frame : tally.marked) {
    // A witness's entry must not be dated after its exit.
    const Nanos skew = source.id.point % 2 == 1 ? kSidesSkew : 0;
    const bool is_listed =
        marked_.add(source.id, frame, {frame.time + offset - error - skew, frame.time + offset + error});
    const auto loss = static_cast<uint8_t>(recover::MarkedFrames::loss_of(frame.kind));
    notes[frame.own.digest] = is_listed || source.id.point % 2 == 0 || loss != 0 ? loss : kUnlisted;
    if (!is_listed && source.id.point % 2 == 1)
      unlisted_until_ = std::max(unlisted_until_, frame.time + offset + error);
  }
  for (uint64_t& name : tally.names) {
    if (const auto note = notes.find(name & kDigestMask); note != notes.end())
      name |= note->second << (decide::Transit::kNoteAt + kLossAt);
  }
}

// A tap of edition 5 cannot say which service a packet is of, so no drop earns a label then.
void CoarseVerifier::watch_switched_links(const pb::Chain& chain, size_t bytes) {
  constexpr size_t kBytesForAWord = 256;
  constexpr size_t kFewestWords = 1 << 11;
  if (stated_edition(chain.edition()) < tap::kMarkingEdition) return;
  for (Source& source : sources_) {
    for (int marks = 0; source.id.point % 2 == 0 && marks <= source.wanted.marks; ++marks) {
      const uint32_t hops = (marks & ~source.wanted.marks) == 0 ? hops_after(source, marks) : 0;
      const int link = std::bit_width(hops) - 1;  // The others lead to mirrors.
      const bool back = (marks & kBackMark) != 0;
      if (hops == 0 || !layout_.faces(source.id, back) || !layout_.is_switched(link, source.id.point, back))
        continue;
      source.wanted.accesses = true;
      hops_[link].passed.emplace(kPassesKept, std::max(bytes / kBytesForAWord, kFewestWords));
    }
  }
  for (Source& source : sources_)
    source.wanted.accesses |= source.id.point % 2 == 1 && hops_[source.id.point - 1].passed;
}

// A count has no names of what is missing, so it must decide as a packet enters.
void CoarseVerifier::note_refusable(const Source& source, Stretch& stretch) {
  constexpr uint64_t kNote = uint64_t{kRefusable} << (decide::Transit::kNoteAt + kLossAt);
  if (source.id.point % 2 == 1) return;
  std::optional<uint8_t> last_note;
  const RecentNames* passed = nullptr;
  for (size_t each = 0; each < stretch.accesses.size(); ++each) {
    uint64_t& name = stretch.own.packets.names[each];
    const auto note = static_cast<uint8_t>(name >> decide::Transit::kNoteAt);
    if (note >> kLossAt != 0) continue;
    if (std::exchange(last_note, note) != note) {
      const int link = std::bit_width(hops_after(source, note)) - 1;
      const bool is_switched = link >= 0 && hops_[link].passed &&
                               layout_.is_switched(link, source.id.point, (note & kBackMark) != 0);
      passed = is_switched ? &*hops_[link].passed : nullptr;
    }
    if (passed == nullptr || passed->may_have(stretch.accesses[each])) continue;
    name |= kNote;
    if (stretch.former.key != 0) stretch.former.packets.names[each] |= kNote;
  }
}

void CoarseVerifier::note_copies(const Source& exit, const Stretch& stretch) {
  for (const Tallied* packets : {&stretch.own.packets, &stretch.former.packets}) {
    for (auto name = packets->names.begin(); const tap::Tally::Alike& alike : packets->envelopes) {
      for (const auto end = name + alike.packets; name != end; ++name) {
        exit_copies_.add(exit.id.instance, {*name & kDigestMask, alike.envelope, alike.health},
                         {stretch.time.lo, stretch.time.hi});
      }
    }
  }
}

// It is used up under both keys.
bool CoarseVerifier::take_copy(const Source& exit, const Stretch& stretch, size_t place) {
  const Digest own = stretch.own.packets.names[place] & kDigestMask;
  bool is_copy = exit_copies_.take(own, now_);
  if (stretch.former.key != 0)
    is_copy |= exit_copies_.take(stretch.former.packets.names[place] & kDigestMask, now_);
  return is_copy && !marked_.allows_copies(exit.id, own, now_);
}

bool CoarseVerifier::are_copies(const Deeds& deeds) {
  return deeds.kind == Kind::kInject && deeds.note >> kLossAt == kCopied;
}

std::optional<uint8_t> CoarseVerifier::note_of_extra(const Source& source, Time time, uint64_t name,
                                                     bool is_copy) {
  const auto note = static_cast<uint8_t>(name >> decide::Transit::kNoteAt);
  const int hop = source.id.point - 1;
  if (note >> kLossAt != 0 && !Layout::is_function(hop) && time.lo <= unlisted_until_) return std::nullopt;
  if (is_copy) return (note & (2 * kBackMark - 1)) | kCopied << kLossAt;
  const Excuse excuse = marked_.for_extra(hop, {source.id, 0, time.lo, time.hi}, name & kDigestMask, now_);
  if (excuse.kind == Excuse::kFree || excuse.kind == Excuse::kDoubted) return std::nullopt;
  return (note & (2 * kBackMark - 1)) | (excuse.kind == Excuse::kNone ? 0 : kHasLabel << kLossAt);
}

// Takes off the drops that marks excuse. Returns whether the rest have a label.
bool CoarseVerifier::weigh_marks(size_t index, Deeds& deeds) {
  const uint8_t mark = deeds.note >> kLossAt;
  if (deeds.kind != Kind::kDrop) return deeds.kind == Kind::kInject && (mark == kHasLabel || mark == kCopied);
  const Loss loss = mark == kUnlisted || mark == kRefusable ? Loss::kUnexcused : Loss{mark};
  if (!Layout::is_function(index) && marked_.may_be_answered(loss))
    marked_.answers().lose_any({deeds.time.lo, deeds.time.hi}, deeds.packets);
  if (mark == kRefusable) return hops_[index].passed.has_value();
  const Excuse excuse = marked_.for_loss(static_cast<int>(index), {}, loss);
  if (excuse.kind == Excuse::kFree || excuse.kind == Excuse::kDoubted) deeds.packets = 0;
  return excuse.kind == Excuse::kLabelled;
}

// Those before the checkpoint are for its core to tell.
void CoarseVerifier::tell_unanswered() {
  for (const decide::Finding& found : marked_.advance(now_)) {
    if (found.seen.hi <= told_until_) continue;
    const Deeds deeds{Kind::kInject, 0, std::max(found.counted, 1U), {found.seen.lo, found.seen.hi}};
    found_.push_back({static_cast<size_t>(found.hop), deeds, 0, found.seen.lo, found.label.has_value()});
  }
}

}  // namespace cw::verify
