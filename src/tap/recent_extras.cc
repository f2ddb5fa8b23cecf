#include "tap/recent_extras.h"

#include "packet/enveloper.h"
#include "permit/change.h"

namespace cw::tap {

// With the packet's data, which no permission lets change, so that it cannot be moved to another.
uint64_t RecentExtras::key_of_trailer(Bytes frame) const {
  const packet::Parsed parsed = packet::parse(frame);
  const Bytes data = parsed.connection.family != 0 ? packet::Shape(parsed).data : parsed.body;
  return packet::combined(hash_(data), hash_(packet::trailer_of(frame, parsed)));
}

void RecentExtras::add_trailer(Bytes frame, Nanos time) {
  add(key_of_trailer(frame), time);
  trailers_.put(hash_(packet::trailer_of(frame, packet::parse(frame))), time, time);
}

bool RecentExtras::has_trailer_of_any(Bytes frame) const {
  return trailers_.find(hash_(packet::trailer_of(frame, packet::parse(frame)))) != nullptr;
}

uint64_t RecentExtras::key_of_chatter(Bytes frame) const { return hash_(packet::parse(frame)); }

void RecentExtras::add(uint64_t key, Nanos time) {
  entered_.put(key, time, time, [&](Nanos entered) { pushed_out_ = std::max(pushed_out_, entered); });
}

RecentExtras::Entered RecentExtras::has(uint64_t key, Nanos time, Nanos hold) const {
  if (const Nanos* entered = entered_.find(key); entered != nullptr && time <= *entered + kMemory)
    return Entered::kYes;
  return time <= pushed_out_ + hold ? Entered::kMaybe : Entered::kNo;
}

}  // namespace cw::tap
