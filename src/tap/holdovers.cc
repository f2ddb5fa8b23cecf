#include "tap/holdovers.h"

namespace cw::tap {

void Holdovers::add(Absentees packets, const Key& key, bool restated, Nanos now) {
  batches_.emplace_back(std::move(packets), packet::Digester(key),
                        restated ? std::make_unique<packet::FieldCode>(key) : nullptr);
  forget(now);
  if (batches_.size() > kMostSettings) batches_.pop_front();
}

bool Holdovers::take(Bytes frame, Nanos time) {
  for (Batch& batch : batches_) {
    packet::Digested then;
    const packet::Parsed parsed = batch.digester.digest(frame, then);
    if (batch.field_code) batch.field_code->restate(batch.digester, parsed, then);
    if (batch.packets.take(then.digest, time)) return true;
  }
  return false;
}

void Holdovers::forget(Nanos time) {
  batches_.remove_if([time](const Batch& batch) { return batch.packets.all_expired(time); });
}

}  // namespace cw::tap
