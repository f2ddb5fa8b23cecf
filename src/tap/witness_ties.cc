#include "tap/witness_ties.h"

#include <algorithm>

namespace cw::tap {

using packet::TieKind;

namespace {

// No log that is still kept has the packet that entered, so a change can be excused and not undone.
WitnessTies::Late as_late(const packet::Interior::Tie& tie) {
  if (tie.kind == TieKind::kRefused || tie.kind == TieKind::kSame || tie.kind == TieKind::kAnswer)
    return {tie.kind};
  if (tie.kind == TieKind::kUnknown || std::ranges::any_of(tie.entered, &packet::Interior::Packet::altered))
    return {TieKind::kUnknown};
  WitnessTies::Late late{TieKind::kForgotten};
  for (const packet::Interior::Packet* entered : tie.entered) {
    if (!entered->doubtful) late.gone.push_back(entered->identity.digest);
  }
  return late;
}

}  // namespace

void WitnessTies::resume(const Key& chain_key, bool restated) {
  code_ = packet::FieldCode(chain_key);
  plain_tags_ = restated ? std::nullopt : std::optional(packet::Digester(chain_key));
  earlier_until_ = last_entered_;
  is_resumed_ = true;
}

// A packet that a tie is named after may have had its tag under an earlier key.
Tag WitnessTies::tag_of(const packet::Digested& packet) const {
  if (!is_resumed_) return packet.tag;
  return plain_tags_ ? plain_tags_->tag(packet.connection) : code_.tag(packet.connection);
}

void WitnessTies::enter(Bytes frame, const packet::Digested& packet, Nanos time) {
  packet::Parsed parsed = packet::parse(frame);
  if (parsed.connection.family == 0) return;
  const auto copy =
      std::make_shared_for_overwrite<uint8_t[]>(parsed.body.size());  // NOLINT(*-avoid-c-arrays)
  std::ranges::copy(parsed.body, copy.get());
  parsed.body = {copy.get(), parsed.body.size()};
  parsed.link_source = nullptr;
  interior_.forget(time);
  time = std::max(time, earlier_until_ + 1);
  last_entered_ = std::max(last_entered_, time);
  interior_.enter({{copy, copy.get()}, parsed, digester_.digest(parsed).digest, packet, time});
}

packet::Interior::Tie WitnessTies::tie_of(const packet::Parsed& parsed, Nanos time) {
  return interior_.leave(parsed, digester_.digest(parsed).digest, time);
}

// The logs of these settings lack the packets of earlier ones, so no edit may lead to those.
void WitnessTies::part_from_earlier(packet::Interior::Tie& tie, Tied& tied) const {
  const auto earlier = [&](const packet::Interior::Packet* each) { return is_earlier(each); };
  if (tie.rejected != nullptr && is_earlier(tie.rejected)) {
    if (tie.kind == TieKind::kAnswer) tied.late = as_late(tie);
    tie.rejected = nullptr;
  }
  if (std::ranges::none_of(tie.entered, earlier) && std::ranges::none_of(tie.unfinished, earlier)) return;
  const Late late = as_late(tie);
  if (late.kind == TieKind::kForgotten) {
    tied.late = late;
    tied.untied = std::ranges::count_if(tie.entered, std::not_fn(earlier));
  }
  tie = {.kind = late.kind, .lacks = tie.lacks, .like = tie.like};
}

WitnessTies::Tied WitnessTies::leave(Bytes frame, const packet::Digested& packet, Nanos time) {
  using packet::operator-;
  const packet::Parsed parsed = packet::parse(frame);
  packet::Interior::Tie tie = tie_of(parsed, time);
  Tied tied;
  part_from_earlier(tie, tied);
  if (tied.late) return tied;
  tied.is_unknown = tie.kind == TieKind::kUnknown && tie.entered.empty();
  tied.is_likened = tie.kind == TieKind::kUnknown && !tie.entered.empty();
  tied.surely_rejected = tie.surely_rejected;
  tied.untied = tie.stands_for;
  if (tie.rejected != nullptr) tied.rejected = tie.rejected->identity.digest;
  if (tie.entered.empty() &&
      (tie.kind == TieKind::kUnknown || tie.kind == TieKind::kForgotten || tie.kind == TieKind::kSame))
    tied.entered = {packet.digest};

  const packet::Digested* like = tie.like;
  for (const packet::Interior::Packet* entered : tie.entered) {
    if (entered->doubtful && !entered->altered) {
      ++tied.untied;
      like = &entered->identity;
      continue;
    }
    tied.entered.push_back(entered->identity.digest);
    if (tie.kind != TieKind::kChanged) continue;
    const packet::Fields difference =
        fields_of(entered->parsed, entered->identity.connection) - fields_of(parsed, packet.connection);
    packet::Digested stands_for = entered->identity;
    if (entered->altered) stands_for.digest = packet::FieldCode::shifted_digest(stands_for.digest, 1);
    tied.edits.push_back({tie.kind, 0, difference, code_.rest_of(packet, stands_for, difference)});
  }
  if (tie.kind == TieKind::kSame) return tied;
  if (tie.kind == TieKind::kUnknown || tie.kind == TieKind::kRefused) {
    tied.forged = like != nullptr ? tag_of(*like) : packet.tag;
    tied.may_be_anybodys = like == nullptr && rewrites_ != 0 && parsed.connection.family != 0 &&
                           packet.chatter == packet::Chatter::kNone;
  }

  Edit edit{tie.kind == TieKind::kChanged ? TieKind::kForgotten : tie.kind, tie.lacks};
  if (like != nullptr) {
    edit.difference = packet::fields_of(like->connection) - packet::fields_of(packet.connection);
    edit.rest.tag =
        code_.rest_of(packet, {.digest = like->digest, .tag = tag_of(*like)}, edit.difference).tag;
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

WitnessTies::Late WitnessTies::leave_late(const packet::Parsed& parsed, Nanos time) {
  return as_late(tie_of(parsed, time));
}

}  // namespace cw::tap
