#include "lab/station/recorder.h"

#include <algorithm>
#include <utility>

#include "lab/traffic/frame.h"

namespace cw::lab {

void Recorder::sent(Bytes frame, uint64_t connection, bool last, Nanos now) {
  flights_.push_back({.truth = {.sent = now, .connection = connection, .serial = next_serial()},
                      .seen = now,
                      .fingerprint = fingerprint(frame),
                      .last = last});
  if (!stamped_) fingerprints_.emplace(flights_.back().fingerprint, &flights_.back());
}

Flight* Recorder::by_serial(uint32_t serial) {
  const uint32_t place = (serial - first_serial_) & ~kExtraSerial;
  return serial < kExtraSerial && place < flights_.size() ? &flights_[place] : nullptr;
}

Flight* Recorder::by_fingerprint(Stage stage, uint32_t print) {
  for (auto [entry, end] = fingerprints_.equal_range(print); entry != end; ++entry) {
    if (!entry->second->ended && entry->second->stage < stage) return entry->second;
  }
  return nullptr;
}

Flight* Recorder::reached(Stage stage, Bytes frame, Nanos time) {
  if (stamped_ && stage == sink_) {
    for (Extra& extra : extras_) extra.copies -= extra.serial == serial_of(frame);
  }
  Flight* flight = stamped_ ? by_serial(serial_of(frame)) : by_fingerprint(stage, fingerprint(frame));
  if (flight == nullptr || flight->ended || flight->stage >= stage) {
    if (stage == 0) given_up_ > 0 ? --given_up_ : ++news_.invented;
    return nullptr;
  }
  if (stage == 0) {
    flight->truth.departed = time;
    departed_.push_back(flight);
  } else if (flight->stage == kAtSource) {
    return nullptr;
  }
  flight->stage = static_cast<int8_t>(stage);
  flight->seen = time;
  if (stage == 0 || stage == sink_) news_.changed += fingerprint(frame) != flight->fingerprint;
  if (stage != sink_) return flight;
  flight->truth.transit_us = std::clamp<Nanos>((time - flight->truth.departed) / kMicrosecond, 1, UINT16_MAX);
  flight->end(flight->held ? Fate::kUnsure : Fate::kDelivered, 0);
  return flight;
}

void Recorder::injected(const Injection& injection, uint32_t serial, int copies) {
  extras_.push_back({injection, serial, copies});
}

void Recorder::take_departed(Nanos overdue, const Inquest& inquest) {
  for (; !departed_.empty(); departed_.pop_front()) {
    Flight& flight = *departed_.front();
    if (!flight.ended && flight.seen > overdue) break;
    if (!flight.ended) flight.end(inquest(flight), hop_of(flight.stage));
    news_.packets.push_back(flight.truth);
    flight.stage = kTold;
  }
}

void Recorder::forget_told(Nanos overdue, const Inquest& inquest) {
  for (; !flights_.empty(); flights_.pop_front(), ++first_serial_) {
    Flight& flight = flights_.front();
    if (flight.stage == kAtSource && flight.seen <= overdue) {
      flight.end(inquest(flight), 0);
      news_.unseen.push_back(flight.truth);
      ++given_up_;
    } else if (flight.stage != kTold) {
      break;
    }
    if (!stamped_) fingerprints_.erase(fingerprints_.lower_bound(flight.fingerprint));
  }
}

Truth Recorder::take(Nanos now, const Inquest& inquest) {
  const Nanos overdue = now - kPatience;
  take_departed(overdue, inquest);
  forget_told(overdue, inquest);
  for (; !extras_.empty(); extras_.pop_front()) {
    Extra& extra = extras_.front();
    extra.injection.delivered = extra.copies <= 0;
    if (!extra.injection.delivered && extra.injection.time > overdue) break;
    news_.injections.push_back(extra.injection);
  }
  news_.through = flights_.empty() ? now : flights_.front().truth.sent;
  if (!extras_.empty()) news_.through = std::min(news_.through, extras_.front().injection.time);
  return std::exchange(news_, {});
}

}  // namespace cw::lab
