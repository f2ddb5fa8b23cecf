#include "lab/station/recorder.h"

#include <algorithm>
#include <utility>

#include "lab/traffic/frame.h"

namespace cw::lab {
namespace {

// Whatever became of an altered packet later, its block is not clean.
void conclude(Flight& flight, Fate fate, size_t hop) {
  if (flight.truth.fate != Fate::kModified) return flight.end(fate, hop);
  flight.end(fate == Fate::kUnsure ? Fate::kModifiedThenUnsure : Fate::kModified, flight.truth.hop);
}

}  // namespace

Flight& Recorder::sent(Bytes frame, uint64_t connection, bool last, Nanos now) {
  Flight& flight = flights_.add(connection, fingerprint(frame), last, now);
  if (stamped_) return flight;
  const std::scoped_lock lock(mutex_);
  fingerprints_.emplace(flight.fingerprint, &flight);
  return flight;
}

Flight* Recorder::by_fingerprint(Stage stage, uint32_t print) {
  const std::scoped_lock lock(mutex_);
  for (auto [entry, end] = fingerprints_.equal_range(print); entry != end; ++entry) {
    if (!entry->second->ended.get() && entry->second->stage.get() < stage) return entry->second;
  }
  return nullptr;
}

Flight* Recorder::follow(Stage stage, Bytes frame, Nanos time) {
  Flight* flight = stamped_ ? flights_.find(own_serial_of(frame)) : by_fingerprint(stage, fingerprint(frame));
  if (flight == nullptr || flight->ended.get()) return nullptr;
  const Stage before = flight->stage.get();  // NOLINT(bugprone-signed-char-misuse): it is a number.
  if (before >= stage || (before == kAtSource && stage > 0)) return nullptr;
  flight->seen.set(time);
  flight->stay_us.set(Flight::kStillThere);
  flight->stage.set(static_cast<int8_t>(stage));
  return flight;
}

Flight* Recorder::reached(Stage stage, Bytes frame, Nanos time) {
  Flight* flight = follow(stage, frame, time);
  if (stage == 0) note_departure(frame, flight, time);
  if (stage != sink_) return flight;
  note_delivery(frame, flight, time);
  return nullptr;
}

void Recorder::note_departure(Bytes frame, Flight* flight, Nanos time) {
  const std::scoped_lock lock(mutex_);
  if (flight == nullptr) {
    given_up_ > 0 ? --given_up_ : ++news_.invented;
    return;
  }
  news_.changed += fingerprint(frame) != flight->fingerprint;
  flight->truth.departed = time;
  departed_.push_back(flight);
}

void Recorder::note_delivery(Bytes frame, Flight* flight, Nanos time) {
  const bool changed =
      flight != nullptr && flight->truth.fate != Fate::kModified && fingerprint(frame) != flight->fingerprint;
  if (flight == nullptr || flight->tamper || changed) {
    const std::scoped_lock lock(mutex_);
    news_.changed += changed;
    for (Extra& extra : extras_) extra.copies -= stamped_ && extra.injection.serial == own_serial_of(frame);
  }
  if (flight == nullptr) return;
  flight->truth.transit_us = std::clamp<Nanos>((time - flight->truth.departed) / kMicrosecond, 1, UINT16_MAX);
  conclude(*flight, flight->held ? Fate::kUnsure : flight->truth.fate, flight->truth.hop);
}

void Recorder::injected(const Injection& injection, uint32_t serial, int copies) {
  const std::scoped_lock lock(mutex_);
  extras_.push_back({injection, copies});
  extras_.back().injection.serial = serial;
}

void Recorder::sent_on(uint32_t serial, Stage stage, Nanos now) {
  const std::scoped_lock lock(mutex_);
  for (Extra& extra : extras_) {
    if (extra.injection.serial != serial) continue;
    extra.stage = stage;
    extra.left = now;
  }
}

void Recorder::held_long(uint32_t serial, Stage stage, Nanos until) {
  const std::scoped_lock lock(mutex_);
  news_.long_holds.push_back({serial, static_cast<uint8_t>(hop_of(stage)), !is_link(stage), until});

  // No tap can see an injection before its link lets it go.
  for (Extra& extra : extras_) {
    if (extra.injection.serial == serial && link_stage(extra.injection.hop) == stage)
      extra.injection.time = until;
  }
}

void Recorder::held_unawares(uint32_t serial, Stage stage, Nanos until) {
  held_long(serial, stage, until);
  const std::scoped_lock lock(mutex_);
  held_unawares_.insert(serial);
}

void Recorder::policy_sent() {
  const std::scoped_lock lock(mutex_);
  ++news_.policy_sends;
}

void Recorder::take_departed(Nanos overdue, const Inquest& inquest) {
  for (; !departed_.empty(); departed_.pop_front()) {
    Flight& flight = *departed_.front();
    if (!flight.ended.get()) {
      if (flight.seen.get() > overdue) break;
      const std::optional<Fate> fate = inquest(flight);
      if (!fate) break;
      flight.truth.vanished = fate != Fate::kLostByTap;
      conclude(flight, *fate, hop_of(flight.stage.get()));
    }
    const bool held = !held_unawares_.empty() && held_unawares_.erase(flight.truth.serial) > 0;
    if (held && (flight.truth.fate == Fate::kModified || !must_be_reported(flight.truth.fate)))
      conclude(flight, Fate::kUnsure, flight.truth.hop);
    news_.packets.push_back(flight.truth);
    flight.stage.set(kTold);
  }
}

void Recorder::take_extras(Nanos overdue, const Inquest& inquest) {
  for (; !extras_.empty(); extras_.pop_front()) {
    Extra& extra = extras_.front();
    extra.injection.delivered = extra.copies <= 0;
    if (!extra.injection.delivered && extra.injection.time > overdue) break;
    if (!extra.injection.delivered && extra.stage != kAtSource) {
      Flight flight;
      flight.seen.set(extra.left);
      flight.stage.set(static_cast<int8_t>(extra.stage));
      const std::optional<Fate> fate = inquest(flight);
      if (!fate) break;
      if (fate != Fate::kLostByTap)
        extra.injection.lost = {extra.left, static_cast<uint8_t>(hop_of(extra.stage))};
    }
    news_.injections.push_back(extra.injection);
  }
}

void Recorder::forget_told(Nanos overdue, const Inquest& inquest) {
  for (; !flights_.empty(); flights_.remove_front()) {
    Flight& flight = flights_.front();
    if (flight.stage.get() == kAtSource && flight.seen.get() <= overdue) {
      const std::optional<Fate> fate = inquest(flight);
      if (!fate) break;
      flight.end(*fate, 0);
      news_.unseen.push_back(flight.truth);
      ++given_up_;
    } else if (flight.stage.get() != kTold) {
      break;
    }
    if (!stamped_) fingerprints_.erase(fingerprints_.lower_bound(flight.fingerprint));
  }
}

Truth Recorder::take(Nanos now, const Inquest& inquest) {
  const std::scoped_lock lock(mutex_);
  const Nanos overdue = now - kPatience;
  take_departed(overdue, inquest);
  forget_told(overdue, inquest);
  take_extras(overdue, inquest);
  news_.through = flights_.empty() ? now : flights_.front().truth.sent;
  if (!extras_.empty()) news_.through = std::min(news_.through, extras_.front().injection.time);
  return std::exchange(news_, {});
}

}  // namespace cw::lab
