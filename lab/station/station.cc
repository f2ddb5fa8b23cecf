// A station's sources and records. station_path.cc has what happens to packets on the way.
#include "lab/station/station.h"

#include <algorithm>

#include "lab/traffic/frame.h"
#include "packet/vxlan.h"

namespace cw::lab {
namespace {

constexpr int kMaxBurst = 1024;
constexpr Nanos kShedAfter = 100 * kMillisecond;
constexpr Nanos kOverflowReach = 2 * kSecond;
constexpr size_t kMaxOverflowNotes = 4096;

Nanos after_seconds(Nanos time, double seconds) {
  return seconds < 1e6 ? time + static_cast<Nanos>(seconds * kSecond) : kForever;
}

void note(std::deque<Nanos>& notes, Nanos now) {
  if (notes.size() == kMaxOverflowNotes) notes.pop_front();
  notes.push_back(now);
}

bool noted_soon_after(const std::deque<Nanos>& notes, Nanos time) {
  const auto next = std::ranges::lower_bound(notes, time);
  return next != notes.end() && *next < time + kOverflowReach;
}

}  // namespace

Station::Station(StationSettings settings, Outlet& outlet)
    : settings_(std::move(settings)),
      outlet_(outlet),
      sink_(sink_stage(settings_.path.functions.size())),
      random_(settings_.seed),
      tamperer_(settings_.tamper, settings_.path.functions.size(), random_.bits()),
      lines_(sink_),
      overflows_(sink_ + 2) {
  std::vector<double> rates(sink_);
  for (Route& route : settings_.routes) {
    for (Stage stage = 0; stage < sink_; ++stage) rates[stage] += route.stages[stage] ? route.rate : 0;
    Mix mix(route.home && !route.recording ? route.rate : 0, route.seed, route.shares);
    Recorder recorder(!route.recording, sink_);
    Chain& chain = chains_.emplace_back(
        Chain{.route = std::move(route), .mix = std::move(mix), .recorder = std::move(recorder)});
    by_vni_[chain.route.vni] = &chain;
    if (chain.route.home) home_chains_.push_back(&chain);
    if (chain.route.home) sources_.emplace(next_packet_time(chain), &chain);
  }
  for (const LinkSettings& link : settings_.path.links) links_.emplace_back(link, random_.bits());
  for (const FunctionSettings& function : settings_.path.functions) {
    functions_.emplace_back(function, rates[function_stage(functions_.size())], random_.bits());
  }
  if (!home_chains_.empty()) next_stray_ = after_seconds(settings_.start, tamperer_.stray_gap());
}

Nanos Station::next_packet_time(const Chain& chain) const {
  Nanos time = chain.mix.next_time();
  if (const Recording* recording = chain.route.recording.get();
      recording && chain.replayed < recording->packets.size()) {
    time = recording->packets[chain.replayed].time;
  }
  return time < settings_.stop - settings_.start ? settings_.start + time : kForever;
}

Bytes Station::make_datagram(const Chain& chain, const Offer& offer, uint32_t serial) {
  if (scratch_.size() < packet::kVxlanSize + offer.size) scratch_.resize(packet::kVxlanSize + offer.size);
  packet::write_vxlan(scratch_.data(), chain.route.vni);
  write_frame(offer, serial, &scratch_[packet::kVxlanSize]);
  return Bytes(scratch_).first(packet::kVxlanSize + offer.size);
}

void Station::send_next(Chain& chain, Nanos now, bool shed) {
  Bytes datagram;
  uint64_t connection = 0;
  bool last = false;
  if (chain.route.recording) {
    const Recording::Packet& packet = chain.route.recording->packets[chain.replayed++];
    scratch_.resize(packet::kVxlanSize);
    packet::write_vxlan(scratch_.data(), chain.route.vni);
    scratch_.insert(scratch_.end(), packet.frame.begin(), packet.frame.end());
    datagram = scratch_;
    connection = connection_id(packet.connection);
  } else {
    const Offer offer = chain.mix.next();
    shed_ += shed;
    if (shed) return;
    datagram = make_datagram(chain, offer, chain.recorder.next_serial());
    connection = connection_id(offer.connection());
    last = offer.last;
  }
  chain.recorder.sent(datagram.subspan(packet::kVxlanSize), connection, last, now);
  outlet_.send(sink_, chain.route.next[sink_], datagram, chain.route.recording ? 0 : connection);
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
  send_strays(now);
}

void Station::send_strays(Nanos now) {
  for (; next_stray_ <= now; next_stray_ = after_seconds(next_stray_, tamperer_.stray_gap())) {
    Chain& chain = *home_chains_[random_.below(home_chains_.size())];
    if (next_stray_ >= settings_.stop || chain.route.recording) continue;
    const Offer stray{.src = 0xcb007101,   // 203.0.113.1
                      .dest = 0xc6336401,  // 198.51.100.1
                      .src_port = static_cast<uint16_t>(1024 + extras_ % 60'000),
                      .dest_port = 53,
                      .size = 86};
    inject(chain, chain.route.spread ? 0 : tamperer_.stray_hop(), stray, now);
  }
}

void Station::release(Stage stage, Nanos now) {
  lines_[stage].release(now, [&](Held held, Bytes datagram, Nanos due) {
    if (Flight* flight = held.chain->recorder.by_serial(held.serial)) flight->overdue = now - due;
    if (stage == sink_ - 1) lateness_.add(now - due);
    const Route& route = held.chain->route;
    outlet_.send(stage, route.next[stage], datagram, route.vni);
  });
}

Nanos Station::next_due(Stage stage) const {
  if (stage != sink_) return lines_[stage].next_due();
  return std::min(next_stray_, sources_.empty() ? kForever : sources_.top().first);
}

void Station::note_overflow(Stage stage, Nanos now) { note(overflows_[stage], now); }
void Station::note_failed_send(Nanos now) { note(overflows_.back(), now); }

Fate Station::inquest(const Chain& chain, const Flight& flight) const {
  Stage next = flight.stage + 1;
  while (!chain.route.stages[next]) ++next;
  const bool overflowed = noted_soon_after(overflows_[next], flight.seen);
  if (flight.stage == kAtSource) return overflowed ? Fate::kLost : Fate::kLostByTap;
  if (chain.route.spread || flight.held || noted_soon_after(overflows_.back(), flight.seen))
    return Fate::kUnsure;
  if (!overflowed) return Fate::kLostByTap;
  const bool unnoticed =
      next == sink_ || (!is_link(next) && settings_.path.functions[hop_of(next)].drop_share > 0);
  return unnoticed ? Fate::kUnsure : Fate::kLost;
}

void Station::take_truth(Nanos now, size_t chains, const std::function<void(uint32_t, Truth)>& take) {
  for (size_t left = std::min(chains, home_chains_.size()); left > 0; --left) {
    Chain* chain = home_chains_[truths_taken_++ % home_chains_.size()];
    const auto vanished = [this, chain](const Flight& flight) { return inquest(*chain, flight); };
    take(chain->route.vni, chain->recorder.take(now, vanished));
  }
}

}  // namespace cw::lab
