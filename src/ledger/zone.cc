#include "ledger/zone.h"

#include <algorithm>

namespace cw::ledger {

bool Zone::may_hold_flow(uint64_t flow) const {
  if (flow == kPoolFlow) return (holds & kPool) != 0;
  if (flow == kStrayFlow) return (holds & kStrays) != 0;
  return least_flow <= flow && flow <= greatest_flow;
}

void Zone::add(const Verdict& verdict) {
  ++end;
  holds |= bit_of(verdict.outcome);
  if (verdict.flow >= kFirstOwnFlow) {
    least_flow = std::min(least_flow, verdict.flow);
    greatest_flow = std::max(greatest_flow, verdict.flow);
    if (is_shared(verdict)) holds |= kPool;
  } else {
    holds |= verdict.flow == kPoolFlow ? kPool : kStrays;
    if (closes_log(verdict)) holds |= kLogClosed;
  }
  // Readers are shown when its first packet came, and search by that. The difference may wrap.
  const auto came = static_cast<Nanos>(verdict.first_time - verdict.waits.first * kMicrosecond);
  earliest = std::min({earliest, verdict.first_time, came});
  latest = std::max(latest, verdict.last_time);
}

void Zone::add(const Zone& next) {
  end = next.end;
  holds |= next.holds;
  least_flow = std::min(least_flow, next.least_flow);
  greatest_flow = std::max(greatest_flow, next.greatest_flow);
  earliest = std::min(earliest, next.earliest);
  latest = std::max(latest, next.latest);
}

// Sums and differences wrap, so that the limits of an empty range take one byte each.
void write(Writer& out, const Zone& zone) {
  out.varint(zone.first);
  out.varint(zone.size());
  if (zone.size() == 0) return;
  out.fixed(zone.holds, 1);
  out.varint(zone.least_flow + 1);
  out.varint(zone.greatest_flow - zone.least_flow);
  out.fixed(zone.earliest, sizeof(Nanos));
  out.varint(static_cast<uint64_t>(zone.latest) - static_cast<uint64_t>(zone.earliest));
}

Zone read_zone(Reader& in) {
  Zone zone = Zone::at(in.varint());
  zone.end += in.varint();
  if (zone.size() == 0) return zone;
  zone.holds = in.fixed(1);
  zone.least_flow = in.varint() - 1;
  zone.greatest_flow = zone.least_flow + in.varint();
  zone.earliest = static_cast<Nanos>(in.fixed(sizeof(Nanos)));
  zone.latest = static_cast<Nanos>(static_cast<uint64_t>(zone.earliest) + in.varint());
  return zone;
}

std::string pack(const Zone& zone) {
  std::string bytes;
  Writer out(bytes);
  write(out, zone);
  return bytes;
}

}  // namespace cw::ledger
