#include "verify/gap_balance.h"

namespace cw::verify {
namespace {

// The core has put out both halves of a packet within this long.
constexpr Nanos kSettledAfter = decide::kStallLimit + kSecond;

// Of identical packets that are inside as a gap begins, one that passed may be doubted only below the
// witness.
constexpr int64_t kMostTwins = 8;

}  // namespace

void GapBalance::add(const decide::Output& output, int64_t vanished, const decide::Core& core,
                     Strays& strays) {
  for (const decide::Doubt& doubt : output.doubts) {
    if (doubt.fate == decide::Fate::kGap) note(doubt.cause, doubt.hop, false, doubt.packet.label, core.now());
  }
  for (const decide::Extra& extra : output.excused)
    note(extra.cause, extra.hop, true, extra.seen.connection, core.now());
  for (const decide::Doubt& doubt : output.doubts) {
    if (spell_ && doubt.fate == decide::Fate::kCopies) spell_->has_copies.set(doubt.packet.label % kPlaces);
  }
  if (spell_) spell_->deficit += vanished - std::ssize(output.excused);
  if (!spell_ ||
      core.now() < std::max(spell_->last, recovery_.troubled_until(spell_->blind.point)) + kSettledAfter)
    return;
  if (is_suspect(*spell_)) {
    strays.with_doubt(spell_->first, spell_->last, Reason::kTapBlind, layout_.source_name(spell_->blind))
        .is_suspect = true;
  }
  spell_.reset();
}

void GapBalance::note(decide::Cause cause, int hop, bool is_extra, Tag connection, Nanos now) {
  const auto [source, reason] = recover::Cause::unpack(cause);
  const bool is_of_witness = reason == Reason::kTapBlind && source.point > 0 && source.point < layout_.exit();
  if (!spell_) spell_ = std::make_unique<Spell>(is_of_witness ? source : decide::Source(), now);
  spell_->last = now;
  spell_->is_mixed |= !is_of_witness || (source.point + 1) / 2 != (spell_->blind.point + 1) / 2;
  if (!is_extra && hop >= source.point) {
    ++spell_->shadowed[connection % kPlaces];
  } else {
    spell_->surplus[connection % kPlaces] += is_extra ? 1 : -1;
  }
}

// The doubts show no deficit, since the core also gives up packets that the witness may yet log.
bool GapBalance::has_surplus(const Spell& spell) const {
  const bool is_translated = layout_.is_behind_nat(layout_.exit());
  if (spell.has_copies.any() && is_translated) return false;
  int64_t surplus = 0;
  int64_t twins = 0;
  for (size_t place = 0; place < kPlaces; ++place) {
    if (spell.has_copies[place]) continue;
    surplus += spell.surplus[place];
    twins += is_translated ? spell.shadowed[place]
                           : std::clamp<int64_t>(spell.surplus[place], 0, spell.shadowed[place]);
  }
  if (surplus <= std::min(twins, kMostTwins)) return false;
  // Only a tagger's packets are doubted.
  const size_t hop = (spell.blind.point - 1) | 1;
  const auto makes_packets = [](const decide::Hop& each) {
    return each.rules.may_send || each.rules.may_answer || each.rules.recuts;
  };
  return std::ranges::none_of(shape_ | std::views::take(hop + 1), makes_packets);
}

bool GapBalance::is_suspect(const Spell& spell) const {
  const Nanos since = spell.first - 2 * kSettledAfter;
  if (spell.is_mixed || distrusted_ > since || layout_.has_mirror() ||
      (spell.deficit <= 0 && !has_surplus(spell)))
    return false;
  const std::string function = layout_.tap_name(spell.blind.point);
  for (size_t point = 0; point < layout_.points(); ++point) {
    const bool is_own = point > 0 && point < layout_.exit() && layout_.tap_name(point) == function;
    if (!is_own && recovery_.troubled_until(point) > since) return false;
  }
  return true;
}

}  // namespace cw::verify
