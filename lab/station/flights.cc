#include "lab/station/flights.h"

namespace cw::lab {

Flight& Flights::add(uint64_t connection, uint32_t fingerprint, bool last, Nanos now) {
  if (end_ % kChunkFlights == 0) begin_chunk();
  Flight& flight = *slot(end_);
  flight.truth = {.sent = now, .connection = connection, .serial = next_serial()};
  flight.fingerprint = fingerprint;
  flight.last = last;
  flight.tamper.reset();
  flight.seen.set(now);
  flight.stay_us.set(0);
  flight.overdue.set(0);
  flight.stage.set(kAtSource);
  flight.ended.set(false);
  flight.serial.set(next_serial());
  prefetch(++end_);
  return flight;
}

void Flights::begin_chunk() {
  Ring& ring = *ring_.get();
  const uint32_t oldest = first_ - first_ % kChunkFlights;
  if ((end_ - oldest) / kChunkFlights == ring.size()) {
    Ring& larger = rings_.emplace_back(2 * ring.size());
    for (uint32_t number = oldest; number != end_; number += kChunkFlights) {
      place(larger, number).set(place(ring, number).get());
    }
    ring_.set(&larger);
  }
  if (slot(end_) == nullptr) place(*ring_.get(), end_).set(&chunks_.emplace_back());
}

}  // namespace cw::lab
