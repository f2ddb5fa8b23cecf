#include "tap/holdovers.h"

#include <ranges>

namespace cw::tap {

std::pair<packet::Parsed, Digest> Holdovers::Batch::digest(Bytes frame) const {
  packet::Digested then;
  const packet::Parsed parsed = digester.digest(frame, then);
  if (field_code) field_code->restate(digester, parsed, then);
  return {parsed, then.digest};
}

void Holdovers::add(Absentees packets, std::unique_ptr<WitnessTies> ties, const Key& key, bool restated,
                    Nanos now) {
  batches_.emplace_back(std::move(packets), packet::Digester(key),
                        restated ? std::make_unique<packet::FieldCode>(key) : nullptr, std::move(ties), now);
  is_handed_over_ = true;
  forget(now);
  if (batches_.size() > kMostSettings) batches_.pop_front();
}

bool Holdovers::take(Bytes frame, Nanos time) {
  for (Batch& batch : batches_) {
    if (batch.packets.take(batch.digest(frame).second, time)) return true;
  }
  return false;
}

bool Holdovers::has(Bytes frame, Nanos time) {
  return std::ranges::any_of(
      batches_, [&](Batch& batch) { return batch.packets.has(batch.digest(frame).second, time); });
}

// The latest come first, since the earliest may only be able to guess.
std::optional<packet::TieKind> Holdovers::tie(Bytes frame, Nanos time) {
  for (Batch& batch : batches_ | std::views::reverse) {
    if (!batch.ties) continue;
    const auto [parsed, digest] = batch.digest(frame);
    const auto [kind, gone] = batch.ties->leave_late(parsed, digest, time);
    for (const Digest each : gone) batch.packets.take(each, time);
    if (kind == packet::TieKind::kSame || kind == packet::TieKind::kRefused) break;
    if (kind != packet::TieKind::kUnknown) return kind;
  }
  return std::nullopt;
}

void Holdovers::forget(Nanos time) {
  for (Batch& batch : batches_) {
    if (batch.ended + packet::Forgotten::kJoinLimit < time) batch.ties.reset();
    if (batch.ties) batch.ties->forget(time);
  }
  batches_.remove_if([time](const Batch& batch) { return !batch.ties && batch.packets.all_expired(time); });
}

}  // namespace cw::tap
