#include "tap/witness_ties.h"

#include <algorithm>

namespace cw::tap {

using packet::TieKind;

void WitnessTies::enter(Bytes frame, const packet::Digested& packet, Nanos time) {
  packet::Parsed parsed = packet::parse(frame);
  if (parsed.connection.family == 0) return;
  const auto copy =
      std::make_shared_for_overwrite<uint8_t[]>(parsed.body.size());  // NOLINT(*-avoid-c-arrays)
  std::ranges::copy(parsed.body, copy.get());
  parsed.body = {copy.get(), parsed.body.size()};
  parsed.link_source = nullptr;
  interior_.forget(time);
  interior_.enter({{copy, copy.get()}, parsed, packet.digest, packet, time});
}

WitnessTies::Tied WitnessTies::leave(Bytes frame, const packet::Digested& packet, Nanos time) {
  using packet::operator-;
  const packet::Parsed parsed = packet::parse(frame);
  const packet::Interior::Tie tie = interior_.leave(parsed, packet.digest, time);
  Tied tied{.is_unknown = tie.kind == TieKind::kUnknown && tie.entered.empty(),
            .is_likened = tie.kind == TieKind::kUnknown && !tie.entered.empty(),
            .surely_rejected = tie.surely_rejected,
            .untied = tie.stands_for};
  if (tie.rejected != nullptr) tied.rejected = tie.rejected->digest;
  if (tie.entered.empty() && (tie.kind == TieKind::kUnknown || tie.kind == TieKind::kForgotten))
    tied.entered = {packet.digest};

  const packet::Digested* like = tie.like;
  for (const packet::Interior::Packet* entered : tie.entered) {
    if (entered->doubtful && !entered->altered) {
      ++tied.untied;
      like = &entered->identity;
      continue;
    }
    tied.entered.push_back(entered->digest);
    if (tie.kind != TieKind::kChanged) continue;
    const packet::Fields difference =
        fields_of(entered->parsed, entered->identity.connection) - fields_of(parsed, packet.connection);
    packet::Digested stands_for = entered->identity;
    if (entered->altered) stands_for.digest = packet::FieldCode::shifted_digest(stands_for.digest, 1);
    tied.edits.push_back({tie.kind, 0, difference, code_.rest_of(packet, stands_for, difference)});
  }
  if (tie.kind == TieKind::kSame) return tied;
  if (tie.kind == TieKind::kUnknown || tie.kind == TieKind::kRefused) {
    tied.forged = like != nullptr ? like->tag : packet.tag;
    tied.may_be_anybodys = like == nullptr && rewrites_ != 0 && parsed.connection.family != 0 &&
                           packet.chatter == packet::Chatter::kNone;
  }

  Edit edit{tie.kind == TieKind::kChanged ? TieKind::kForgotten : tie.kind, tie.lacks};
  if (like != nullptr) {
    edit.difference = packet::fields_of(like->connection) - packet::fields_of(packet.connection);
    edit.rest.tag = code_.rest_of(packet, *like, edit.difference).tag;
  }
  if (tie.stays_in_doubt) edit.rest.digest = 1;
  const bool is_piece = tie.kind == TieKind::kPiece && !tie.unfinished.empty();
  if (tied.edits.empty() && !is_piece && edit != Edit()) tied.edits.push_back(edit);
  edit.kind = TieKind::kPiece;
  for (const packet::Interior::Packet* whole : tie.unfinished) {
    edit.rest.digest = whole->identity.digest;
    tied.edits.push_back(edit);
  }
  return tied;
}

// No log that is still kept has the packet that entered, so a change can be excused and not undone.
WitnessTies::Late WitnessTies::leave_late(const packet::Parsed& parsed, Digest digest, Nanos time) {
  const packet::Interior::Tie tie = interior_.leave(parsed, digest, time);
  if (tie.kind == TieKind::kRefused) return {tie.kind, {digest}};
  if (tie.kind == TieKind::kSame || tie.kind == TieKind::kAnswer) return {tie.kind};
  if (tie.kind == TieKind::kUnknown || std::ranges::any_of(tie.entered, &packet::Interior::Packet::altered))
    return {TieKind::kUnknown};
  Late late{TieKind::kForgotten};
  for (const packet::Interior::Packet* entered : tie.entered) {
    if (!entered->doubtful) late.gone.push_back(entered->digest);
  }
  return late;
}

}  // namespace cw::tap
