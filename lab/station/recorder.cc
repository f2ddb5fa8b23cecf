#include "lab/station/recorder.h"

#include <algorithm>
#include <utility>

#include "lab/traffic/frame.h"

namespace cw::lab {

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

// The kernel carries a packet from one stage to the next, and a CPU that stalls keeps it meanwhile. The time
// that it spends in an inline tap is no slip, and must never read as a drop.
void Recorder::note_transit(const Flight& flight, Stages where, Nanos arrived) {
  const uint32_t stay_us = flight.stay_us.get();
  if (stay_us == Flight::kStillThere || arrived - flight.seen.get() - stay_us * kMicrosecond <= kLongTransit)
    return;
  const std::scoped_lock lock(mutex_);
  news_.slips.push_back({flight.truth.serial, where, arrived});
  ++news_.late_in_transit;
}

Flight* Recorder::follow(Stage stage, Bytes frame, Nanos time) {
  Flight* flight = stamped_ ? flights_.find(own_serial_of(frame)) : by_fingerprint(stage, fingerprint(frame));
  if (flight == nullptr || flight->ended.get()) return nullptr;
  const Stage before = flight->stage.get();  // NOLINT(bugprone-signed-char-misuse): it is a number.
  if (before >= stage || (before == kAtSource && stage > 0)) return nullptr;
  if (before != kAtSource && !spread_ && taps_only_watch_)
    note_transit(*flight, stages_between(before, stage), time);
  flight->seen.set(time);
  flight->stay_us.set(Flight::kStillThere);
  flight->stage.set(static_cast<int8_t>(stage));
  return flight;
}

Flight* Recorder::reached(Stage stage, Bytes frame, Nanos time, Nanos read) {
  Flight* flight = follow(stage, frame, time);
  if (stage == 0) note_departure(frame, flight, time, read);
  if (stage != sink_) return flight;
  note_delivery(frame, flight, time);
  return nullptr;
}

void Recorder::note_departure(Bytes frame, Flight* flight, Nanos time, Nanos read) {
  const std::scoped_lock lock(mutex_);
  if (flight == nullptr) {
    ++(given_up_ > 0 ? news_.turned_up : news_.invented);
    given_up_ -= given_up_ > 0;
    return;
  }
  news_.changed += fingerprint(frame) != flight->fingerprint;
  flight->truth.departed = time;
  departed_.emplace_back(flight, std::clamp<Nanos>(read - time, 0, kMostUnread) / kMicrosecond);
}

void Recorder::note_delivery(Bytes frame, Flight* flight, Nanos time) {
  const bool changed = flight != nullptr && flight->truth.change != Change::kModified &&
                       fingerprint(frame) != flight->fingerprint;
  if (flight == nullptr || flight->tamper || changed) {
    const std::scoped_lock lock(mutex_);
    news_.changed += changed;
    const auto extra = stamped_ ? extra_by_serial_.find(own_serial_of(frame)) : extra_by_serial_.end();
    if (extra != extra_by_serial_.end()) --extra->second->awaited;
  }
  if (flight == nullptr) return;
  flight->truth.transit_us = std::clamp<Nanos>((time - flight->truth.departed) / kMicrosecond, 1, UINT16_MAX);
  flight->end(Fate::kDelivered);
}

void Recorder::injected(const Injection& injection, uint32_t serial) {
  const std::scoped_lock lock(mutex_);
  news_.policy_sends += injection.by_policy;
  extra_by_serial_[serial] = &extras_.emplace_back(Extra{injection, serial, injection.replay ? 2 : 1});
}

void Recorder::sent_on(uint32_t serial, Stage stage, Nanos now, bool held) {
  const std::scoped_lock lock(mutex_);
  const Slip slip{serial, only(stage), now};
  const auto entry = extra_by_serial_.find(serial);
  if (entry == extra_by_serial_.end()) {
    if (held) news_.slips.push_back(slip);
    return;
  }
  Extra& extra = *entry->second;
  if (held && extra.stage == kAtSource) {
    extra.injection.time = now;  // No tap could see it before.
  } else if (held) {
    extra.injection.slips.push_back(slip);
  }
  extra.stage = std::max(extra.stage, stage);
  extra.left = now;
}

std::optional<Nanos> Recorder::last_sent_on(uint32_t serial) {
  const std::scoped_lock lock(mutex_);
  const auto entry = extra_by_serial_.find(serial);
  if (entry == extra_by_serial_.end() || entry->second->stage == kAtSource) return std::nullopt;
  return entry->second->left;
}

void Recorder::slipped(const Slip& slip, bool has_flight) {
  const std::scoped_lock lock(mutex_);
  if (has_flight) return news_.slips.push_back(slip);
  if (const auto entry = extra_by_serial_.find(slip.serial); entry != extra_by_serial_.end())
    entry->second->injection.slips.push_back(slip);
}

void Recorder::may_be_lost(const Slip& loss) {
  const std::scoped_lock lock(mutex_);
  add_loss(loss, news_.slips);
}

// No trip shows what other machines did to a packet that never came back. Each of their stages may have kept
// it past its limit before a later one lost it.
void Recorder::add_loss(const Slip& loss, std::vector<Slip>& slips) const {
  if (!spread_) return slips.push_back(loss);
  for (Stage stage = 0; stage <= sink_; ++stage) {
    if (loss.where[stage]) slips.push_back({loss.serial, only(stage), loss.time});
  }
}

// Returns false if the packet may still get further.
bool Recorder::give_up(Flight& flight, Nanos overdue, const Inquest& inquest) {
  const std::optional<Stages> where = flight.seen.get() > overdue ? std::nullopt : inquest(flight);
  if (!where) return false;
  if (where->any()) add_loss({flight.truth.serial, *where, flight.seen.get()}, news_.slips);
  flight.end(where->any() ? Fate::kLostByLab : Fate::kLostByTap);
  return true;
}

void Recorder::take_departed(Nanos overdue, const Inquest& inquest) {
  for (; !departed_.empty(); departed_.pop_front()) {
    Flight& flight = *departed_.front().first;
    if (!flight.ended.get() && !give_up(flight, overdue, inquest)) break;
    news_.packets.push_back(flight.truth);
    news_.unread_us.push_back(departed_.front().second);
    flight.stage.set(kTold);
  }
}

void Recorder::take_extras(Nanos overdue, const Inquest& inquest) {
  for (; !extras_.empty(); extras_.pop_front()) {
    Extra& extra = extras_.front();
    Injection& injection = extra.injection;
    injection.delivered = extra.awaited <= 0;
    if (!injection.delivered && std::max(injection.time, extra.left) > overdue) break;
    if (!injection.delivered && extra.stage != kAtSource) {
      Flight flight;
      flight.seen.set(extra.left);
      flight.stage.set(static_cast<int8_t>(extra.stage));
      const std::optional<Stages> where = inquest(flight);
      if (!where) break;
      if (where->any()) add_loss({extra.serial, *where, extra.left}, injection.slips);
    }
    if (!injection.by_policy || !injection.slips.empty()) news_.injections.push_back(std::move(injection));
    extra_by_serial_.erase(extra.serial);
  }
}

void Recorder::forget_told(Nanos overdue, const Inquest& inquest) {
  for (; !flights_.empty(); flights_.remove_front()) {
    Flight& flight = flights_.front();
    if (flight.stage.get() == kAtSource && give_up(flight, overdue, inquest)) {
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
