#include "tap/witness_ties.h"

#include <algorithm>

namespace cw::tap {

using packet::TieKind;

void WitnessTies::enter(Bytes frame, const packet::Digested& packet, Nanos time) {
  const auto copy = std::make_shared_for_overwrite<uint8_t[]>(frame.size());  // NOLINT(*-avoid-c-arrays)
  std::ranges::copy(frame, copy.get());
  interior_.forget(time);
  interior_.enter(
      {{copy, copy.get()}, packet::parse({copy.get(), frame.size()}), packet.digest, packet, time});
}

WitnessTies::Tied WitnessTies::leave(Bytes frame, const packet::Digested& packet, Nanos time) {
  using packet::operator-;
  const packet::Parsed parsed = packet::parse(frame);
  const packet::Interior::Tie tie = interior_.leave(parsed, packet.digest, time);
  Tied tied;
  if (tie.rejected != nullptr) tied.rejected = tie.rejected->digest;
  for (const packet::Interior::Packet* entered : tie.entered) tied.entered.push_back(entered->digest);
  if (tied.entered.empty() && (tie.kind == TieKind::kUnknown || tie.kind == TieKind::kForgotten))
    tied.entered = {packet.digest};
  if (tie.kind == TieKind::kSame) return tied;

  for (const packet::Interior::Packet* entered : tie.entered) {
    if (tie.kind != TieKind::kChanged) break;
    const packet::Fields difference =
        fields_of(entered->parsed, entered->identity.connection) - fields_of(parsed, packet.connection);
    packet::Digested stands_for = entered->identity;
    if (entered->altered) stands_for.digest = packet::FieldCode::shifted_digest(stands_for.digest, 1);
    tied.edits.push_back({tie.kind, 0, difference, code_.rest_of(packet, stands_for, difference)});
  }
  if (tie.kind == TieKind::kChanged) return tied;

  Edit edit{tie.kind, tie.lacks};
  if (tie.like != nullptr) {
    edit.difference = packet::fields_of(tie.like->connection) - packet::fields_of(packet.connection);
    edit.rest.tag = code_.rest_of(packet, *tie.like, edit.difference).tag;
  }
  if (edit != Edit()) tied.edits.push_back(edit);
  return tied;
}

}  // namespace cw::tap
