// A station's sources and records. station_path.cc has what happens to packets on the way.
#include "lab/station/station.h"

#include <algorithm>

#include "lab/traffic/frame.h"
#include "packet/vxlan.h"

namespace cw::lab {
namespace {

constexpr int kMaxBurst = 1024;
constexpr Nanos kLongHoldIfMayDrop = 1100 * kMillisecond;
constexpr Nanos kLongHoldIfOvertaken = 350 * kMillisecond;
constexpr Nanos kShedAfter = 100 * kMillisecond;
constexpr Nanos kOverflowReach =
    2 * kSecond;  // For a packet's way from one stage, through a tap, to the next.
constexpr Nanos kLongestStay = 30 * kSecond;  // At one stage of a starved lab.
constexpr Nanos kOverflowsJoin = 10 * kMillisecond;
constexpr size_t kMaxOverflowNotes = 4096;

Nanos after_seconds(Nanos time, double seconds) {
  return seconds < 1e6 ? time + static_cast<Nanos>(seconds * kSecond) : kForever;
}

}  // namespace

Station::Station(StationSettings settings, Outlet& outlet)
    : settings_(std::move(settings)),
      outlet_(outlet),
      sink_(sink_stage(settings_.path.functions.size())),
      posts_(sink_ + 1),
      random_(settings_.seed),
      strays_(settings_.tamper, settings_.path.functions.size(), scramble(settings_.seed, 1)),
      repeater_(settings_.repeats, scramble(settings_.seed, 2)),
      tamperer_(settings_.tamper, settings_.path.functions.size(), random_.bits()),
      overflows_(sink_ + 2) {
  std::vector<double> rates(sink_);
  for (Route& route : settings_.routes) {
    for (Stage stage = 0; stage < sink_; ++stage) rates[stage] += route.stages[stage] ? route.rate : 0;
    Chain& chain = chains_.emplace_back(std::move(route), *this);
    by_vni_[chain.route.vni] = &chain;
    Way way;
    for (const NextHop& next : chain.route.next) {
      const auto known = std::ranges::find(next_hops_, next);
      way.push_back(known != next_hops_.end() ? &*known : &next_hops_.emplace_back(next));
    }
    chain.next = &*ways_.insert(std::move(way)).first;
    if (chain.route.home) home_chains_.push_back(&chain);
    if (chain.route.home) sources_.emplace(next_packet_time(chain), &chain);
  }
  for (Stage stage = 0; stage < sink_; ++stage) {
    if (is_link(stage)) {
      posts_[stage].link.emplace(settings_.path.links[hop_of(stage)], random_.bits());
    } else {
      posts_[stage].function.emplace(settings_.path.functions[hop_of(stage)], rates[stage], random_.bits());
      if (settings_.path.functions[hop_of(stage)].drop_share > 0)
        posts_[stage].long_hold = kLongHoldIfMayDrop;
    }
  }
  if (!home_chains_.empty()) next_stray_ = after_seconds(settings_.start, strays_.stray_gap());
  follow_chains_of(*this);
}

void Station::follow_chains_of(Station& home) {
  for (Chain* followed : home.home_chains_) {
    const auto here = by_vni_.find(followed->route.vni);
    if (here == by_vni_.end()) continue;
    here->second->home = followed;
    for (Stage stage = 0; stage <= sink_; ++stage) {
      if (here->second->route.stages[stage]) followed->players[stage] = here->second;
    }
  }
}

Nanos Station::next_packet_time(const Chain& chain) const {
  Nanos time = chain.mix.next_time();
  if (const Recording* recording = chain.route.recording.get();
      recording && chain.replayed < recording->packets.size()) {
    time = recording->packets[chain.replayed].time;
  }
  return time < settings_.stop - settings_.start ? settings_.start + time : kForever;
}

Bytes Station::make_datagram(const Chain& chain, const Offer& offer, uint32_t serial,
                             std::vector<uint8_t>& buffer) {
  if (buffer.size() < packet::kVxlanSize + offer.size) buffer.resize(packet::kVxlanSize + offer.size);
  packet::write_vxlan(buffer.data(), chain.route.vni);
  write_frame(offer, serial, &buffer[packet::kVxlanSize]);
  return Bytes(buffer).first(packet::kVxlanSize + offer.size);
}

void Station::send_next(Chain& chain, Nanos now, bool shed) {
  Bytes datagram;
  uint64_t connection = 0;
  bool last = false;
  const size_t copies_due = copies_.size();
  if (chain.route.recording) {
    const Recording::Packet& packet = chain.route.recording->packets[chain.replayed++];
    scratch_.resize(packet::kVxlanSize);
    packet::write_vxlan(scratch_.data(), chain.route.vni);
    scratch_.insert(scratch_.end(), packet.frame.begin(), packet.frame.end());
    datagram = scratch_;
    connection = chain.route.connection_ids.of(packet.connection);
  } else {
    const Offer offer = chain.mix.next();
    if (const auto& flood = chain.route.flood) {
      const bool is_calm = now < settings_.start + flood->first || now >= settings_.start + flood->second;
      if (is_calm && connection_id(offer.connection()) % 16 != 0) return;
    }
    shed_ += shed;
    if (shed) return;
    datagram = make_datagram(chain, offer, chain.recorder.next_serial(), scratch_);
    connection = chain.route.connection_ids.of(offer.connection());
    last = offer.last;
    for (const Nanos delay : repeater_.copies_of(offer)) {
      if (now + delay < settings_.stop)
        copies_.emplace(now + delay, Copy{&chain, offer, chain.recorder.next_serial()});
    }
  }
  chain.recorder.sent(datagram.subspan(packet::kVxlanSize), connection, last, now).truth.has_copies =
      copies_.size() > copies_due;
  outlet_.send(sink_, *(*chain.next)[sink_], datagram, chain.route.recording ? 0 : connection);
}

void Station::send_copies(Nanos now) {
  for (; !copies_.empty() && copies_.begin()->first <= now; copies_.erase(copies_.begin())) {
    const auto& [chain, offer, serial] = copies_.begin()->second;
    const Bytes datagram = make_datagram(*chain, offer, serial, scratch_);
    number_copy(std::span(scratch_).subspan(packet::kVxlanSize), chain->recorder.next_serial());
    const uint64_t connection = chain->route.connection_ids.of(offer.connection());
    chain->recorder.sent(datagram.subspan(packet::kVxlanSize), connection, false, now).truth.has_copies =
        true;
    outlet_.send(sink_, *(*chain->next)[sink_], datagram, connection);
  }
}

void Station::generate(Nanos now) {
  for (int sent = 0; sent < kMaxBurst && !sources_.empty() && sources_.top().first <= now;) {
    const auto [due, chain] = sources_.top();
    sources_.pop();
    const bool shed = now - due > kShedAfter;
    sent += !shed;
    send_next(*chain, now, shed);
    sources_.emplace(next_packet_time(*chain), chain);
  }
  send_copies(now);
  send_strays(now);
}

void Station::send_strays(Nanos now) {
  for (; next_stray_ <= now; next_stray_ = after_seconds(next_stray_, strays_.stray_gap())) {
    Chain& chain = *home_chains_[random_.below(home_chains_.size())];
    if (next_stray_ >= settings_.stop || chain.route.recording) continue;
    const Offer stray{.src = 0xcb007101,   // 203.0.113.1
                      .dest = 0xc6336401,  // 198.51.100.1
                      .src_port = static_cast<uint16_t>(1024 + extras_ % 60'000),
                      .dest_port = 53,
                      .size = 86};
    inject(chain, chain.route.spread ? 0 : strays_.stray_hop(), stray, now);
  }
}

bool Station::Post::kept_long(Nanos since, Nanos now) const {
  return now - since > (since <= late_copy_left ? kLongHoldIfOvertaken : long_hold);
}

void Station::release(Stage stage, Nanos now) {
  if (posts_[stage].has_detours.get()) take_detours(stage);
  Post& post = posts_[stage];
  const auto send = [&](Held held, Bytes datagram, Nanos due) {
    if (Flight* flight = held.flight; flight != nullptr && flight->serial.get() == held.serial) {
      flight->overdue.set(std::min<Nanos>(now - due, UINT32_MAX));
      flight->stay_us.set(std::max<Nanos>(now - flight->seen.get(), 0) / kMicrosecond);
      if (post.kept_long(flight->seen.get(), now)) {
        if (post.function && flight->truth.has_copies) post.late_copy_left = kForever;  // Until note_sent().
        held.chain->home->recorder.slipped({held.serial, only(stage), now});
      } else {
        post.leaving.push_back({&held.chain->home->recorder, held.serial, true, flight->seen.get()});
      }
    } else if (held.chain->home != nullptr && !held.chain->route.recording) {
      const uint32_t serial = own_serial_of(datagram.subspan(packet::kVxlanSize));
      const Nanos since = due - held.wait_us * kMicrosecond;
      const bool is_late = post.kept_long(since, now);
      held.chain->home->recorder.sent_on(serial, stage, now, is_late);
      if (!is_late) post.leaving.push_back({&held.chain->home->recorder, serial, false, since});
    }
    if (stage == sink_ - 1) lateness_.add(now - due);
    outlet_.send(stage, *held.next, datagram, reinterpret_cast<uintptr_t>(held.chain));
  };
  post.line.release(now, send, [](const Held& held) { prefetch_to_write(held.flight); });
}

void Station::note_sent(Stage stage, Nanos now) {
  Post& post = posts_[stage];
  post.late_copy_left = std::min(post.late_copy_left, now);
  for (const Leaving& packet : post.leaving) {
    if (!post.kept_long(packet.since, now)) continue;
    packet.has_flight ? packet.recorder->slipped({packet.serial, only(stage), now})
                      : packet.recorder->sent_on(packet.serial, stage, now, true);
  }
  post.leaving.clear();
}

Nanos Station::next_due(Stage stage) const {
  if (stage != sink_) return posts_[stage].has_detours.get() ? 0 : posts_[stage].line.next_due();
  return std::min({next_stray_, sources_.empty() ? kForever : sources_.top().first,
                   copies_.empty() ? kForever : copies_.begin()->first});
}

void Station::note_overflow(Stage stage, Nanos from, Nanos until) {
  const std::scoped_lock lock(mutex_);
  std::deque<Loss>& notes = overflows_[stage];
  if (!notes.empty() && from < notes.back().until + kOverflowsJoin) {
    notes.back().until = std::max(notes.back().until, until);
    return;
  }
  if (notes.size() == kMaxOverflowNotes) notes.pop_front();
  notes.push_back({from, until});
}

void Station::note_failed_send(Nanos now) { note_overflow(sink_ + 1, now, now); }

// Other machines play a spread chain's functions, so only the trip past them shows how many may have held it.
void Station::note_remote_holds(Chain& chain, Stage stage, Bytes datagram, Nanos time) {
  const uint32_t serial = own_serial_of(datagram.subspan(packet::kVxlanSize));
  const Flight* flight = chain.recorder.flights().find(serial);
  const Nanos since =
      flight != nullptr ? flight->seen.get() : chain.recorder.last_sent_on(serial).value_or(time);
  for (Nanos trip = time - since; trip > kLongHoldIfMayDrop; trip -= kLongHoldIfMayDrop)
    chain.recorder.slipped({serial, stages_between(0, stage), time}, flight != nullptr);
}

bool Station::lost_soon_after(size_t note, Nanos time) const {
  const std::scoped_lock lock(mutex_);
  const auto next = std::ranges::lower_bound(overflows_[note], time, {}, &Loss::until);
  return next != overflows_[note].end() && next->from < time + kOverflowReach;
}

std::optional<Stages> Station::inquest(const Chain& chain, const Flight& flight, Nanos now) const {
  const bool waits = flight.seen.get() > now - kLongestStay;
  const Stage last = flight.stage.get();  // NOLINT(bugprone-signed-char-misuse): it is a number.
  const uint32_t stay_us = flight.stay_us.get();
  if (stay_us == Flight::kStillThere)  // The lab has not sent it on.
    return waits ? std::nullopt : std::optional(only(last));
  const Nanos left = flight.seen.get() + stay_us * kMicrosecond;
  Stage next = last + 1;
  while (next < sink_ && !chain.followed(next)) ++next;
  const auto lost_at = [&](Stage stage, size_t note) {
    return chain.followed(stage) && chain.players[stage]->station.lost_soon_after(note, left);
  };
  // A stage that has yet to read that far has the packet in its own socket, or has lost it there. It came
  // there later than `left`, which the lab read from its clock before it sent the packet.
  const bool unread = chain.followed(next) &&
                      chain.players[next]->station.posts_[next].read_through.get() < left + kOverflowReach;
  if (unread && waits) return std::nullopt;
  if (chain.route.spread && last != kAtSource) return stages_between(last, sink_);
  Stages where;
  if (unread || lost_at(next, next)) where = stages_between(last + 1, next);
  if (last != kAtSource && lost_at(last, sink_ + 1)) where.set(last);
  return where;
}

void Station::take_truth(Nanos now, size_t chains, const std::function<void(uint32_t, Truth)>& take) {
  for (size_t left = std::min(chains, home_chains_.size()); left > 0; --left) {
    Chain* chain = home_chains_[truths_taken_++ % home_chains_.size()];
    const auto vanished = [&](const Flight& flight) { return inquest(*chain, flight, now); };
    take(chain->route.vni, chain->recorder.take(now, vanished));
  }
}

}  // namespace cw::lab
