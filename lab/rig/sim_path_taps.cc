// What befalls a simulated chain's packets at its taps, and what the taps' lapses allow for.
#include "lab/rig/sim_path.h"
#include "lab/traffic/frame.h"
#include "os/udp.h"
#include "packet/vxlan.h"

namespace cw::lab {
namespace {

using tap::Lapse;
using tap::Side;

constexpr size_t kRingPackets = 200;
constexpr double kLoggedLateShare = 0.05;
constexpr Nanos kMostLoggedLate = 500 * kMicrosecond;
constexpr ChainId kNeighbour = 1000;  // Added to a chain's id, gives one that is never simulated.
constexpr uint64_t kFloodPackets = 10'000;

}  // namespace

std::optional<History::Blindness> SimPath::unnoted_blindness(size_t place) const {
  SimTap* program = tap(place).program<SimTap>();
  if (program != nullptr && program->tap().stats().evictions <= taps_[place].evictions) return std::nullopt;
  return History::Blindness{place, taps_[place].looked_at, program != nullptr ? now() : kForever / 2};
}

void SimPath::look_at_log(size_t place) {
  SimTap* program = tap(place).program<SimTap>();
  if (program == nullptr) return;
  if (const auto overrun = unnoted_blindness(place)) history_.blindness.push_back(*overrun);
  taps_[place].evictions = program->tap().stats().evictions;
  taps_[place].looked_at = now();
}

History SimPath::history() const {
  History history = history_;
  for (size_t place = 0; place < taps_.size(); ++place) {
    if (const auto blindness = unnoted_blindness(place)) history.blindness.push_back(*blindness);
  }
  return history;
}

void SimPath::on_start(const sim::Process& process) {
  const auto place = std::ranges::find(taps_, &process, &Place::process);
  if (place == taps_.end()) return;
  place->inside.clear();
  place->evictions = 0;
  history_.blindness.push_back({static_cast<size_t>(place - taps_.begin()), place->looked_at, now(), true});
}

void SimPath::note_new_log(const sim::Process& process) {
  const auto place = std::ranges::find(taps_, &process, &Place::process);
  if (place != taps_.end())
    history_.blindness.push_back({static_cast<size_t>(place - taps_.begin()), now(), now()});
}

void SimPath::note_pause(const sim::Process& process, Nanos time) {
  const auto place = std::ranges::find(taps_, &process, &Place::process);
  if (place != taps_.end())
    history_.pauses.push_back({static_cast<size_t>(place - taps_.begin()), now(), now() + time});
}

// A packet counts as lost by the tap until it comes out.
void SimPath::enter_tap(size_t place, Side side, Flight flight) {
  look_at_log(place);
  if (flight.packet != Flight::kForeign) {
    history_.packets[flight.packet].lost_by_tap = true;
    history_.packets[flight.packet].last_seen = now();
    history_.packets[flight.packet].last_place = place;
  }
  if (flight.reroute) note_reappearance(flight);
  if (passive(place)) {
    watch(place, side, flight);
    return leave_tap(place, side, place + 1, std::move(flight));
  }
  SimTap* program = tap(place).program<SimTap>();
  if (program == nullptr) return;
  if (!program->has_room(side)) {
    // The kernel counts a batch as one, and cannot say whose it was.
    note_full_socket(tap(place), io::UdpSocket::kMaxSegments - flight.honest);
    for (SimPath* neighbour : neighbours_)
      neighbour->note_full_socket(tap(place), io::UdpSocket::kMaxSegments);
    return;
  }
  if (place > 0 && flight.honest && random_.chance(overflow_)) return program->overflow(side);
  const std::vector<uint8_t> datagram = flight.datagram;
  // A tap discards the packets of a chain that it has yet to learn of. No later copy may be taken for those.
  if (program->tap().owner_of(datagram))
    taps_[place].inside.emplace(std::pair(side, fingerprint(datagram)), std::move(flight));
  program->receive(side, datagram);
}

void SimPath::on_sent(const sim::Process& process, const SimTap::Sent& sent) {
  const size_t place = std::ranges::find(taps_, &process, &Place::process) - taps_.begin();
  if (passive(place)) return;
  auto& inside = taps_[place].inside;
  Flight flight =
      std::move(inside.extract(inside.lower_bound({sent.side, fingerprint(sent.datagram)})).mapped());
  if (place == 0) history_.packets[flight.packet].departed = now() - (process.now() - sent.logged);
  note_logged(flight);
  if (flight.honest && place < places() - 1 && mishaps_.chance(settings_.mishaps.failed_sends)) {
    history_.allowances.push_back({.place = place, .from = now(), .to = now(), .unsent = flight.packet});
    return add_lapse(place, {Lapse::Kind::kSendFailed, sent.side, sent.logged, process.now(), 1, vni_},
                     false);
  }
  const size_t next = std::ranges::find(taps_, sent.address, &Place::packet_address) - taps_.begin();
  if (place > 0 || (jam_ == 0 && jammed_until_ < world_.now()))
    return leave_tap(place, sent.side, next, std::move(flight));
  jammed_until_ = std::max(jammed_until_, world_.now() + static_cast<Nanos>(random_.below(jam_ + 1)));
  world_.after(jammed_until_ - world_.now(),
               [this, next, flight = std::move(flight)] { leave_tap(0, Side::kIn, next, flight); });
}

void SimPath::watch(size_t place, Side side, const Flight& flight) {
  const auto log = [=, this] {
    sim::Process& process = tap(place);
    size_t& unread = taps_[place].unread;
    unread = process.paused() ? unread + 1 : 0;
    const double missed = place >= settings_.mishaps.unlogged_from ? settings_.mishaps.unlogged : 0;
    if (process.up() && unread <= kRingPackets && !mishaps_.chance(missed)) {
      note_logged(flight);
      return process.program<SimTap>()->receive(side, flight.datagram);
    }
    if (flight.packet != Flight::kForeign) history_.packets[flight.packet].unlogged = true;
    if (flight.injection)
      history_.acts[*flight.injection].unlogged |=
          side == Side::kIn && place == history_.acts[*flight.injection].to;
    add_lapse(place, {Lapse::Kind::kUnlogged, side, process.now(), process.now(), 1, vni_}, true);
    if (flight.injection && process.up() && side == Side::kOut)
      history_.allowances.back().forgery = *flight.injection;
  };
  // A tie needs a packet to be logged before it leaves, as one ring sees to. So does the check of its flags,
  // and of those of its later copies.
  std::set<uint32_t>& flagged = taps_[place].flagged;
  if (packet::vxlan_flags(flight.datagram) != 0) flagged.insert(serial_of(flight.datagram));
  const bool is_tied =
      side == Side::kIn && place <= functions_.size() &&
      (taps_[place].is_tied || layout_.functions[place - 1].translation != Translation::kNone ||
       flagged.contains(serial_of(flight.datagram)));
  mishaps_.chance(kLoggedLateShare) && !is_tied
      ? world_.after(static_cast<Nanos>(mishaps_.below(kMostLoggedLate)), log)
      : log();
}

void SimPath::note_logged(const Flight& flight) {
  if (flight.injection) history_.acts[*flight.injection].logged = true;
}

void SimPath::add_lapse(size_t place, Lapse lapse, bool allowed) {
  if (!tap(place).up()) return;
  tap(place).program<SimTap>()->tap().add_lapse(lapse);
  if (allowed)
    history_.allowances.push_back({place, now(), now(), lapse.packets, lapse.kind == Lapse::Kind::kUnlogged});
}

// The lapse lasts for as long as the tap sleeps.
void SimPath::note_full_socket(sim::Process& process, uint64_t packets) {
  const size_t place = std::ranges::find(taps_, &process, &Place::process) - taps_.begin();
  if (place == places()) return;
  const size_t index = history_.allowances.size();
  history_.allowances.push_back({place, now() - process.paused_for(), kForever, packets});
  process.after(0, [=, this] { history_.allowances[index].to = now(); });
}

// Only the junk that bears the chain's own VNI buys an excuse, and only for as many packets.
void SimPath::provoke(Leg leg) {
  const auto lapse = [&](size_t place, Lapse::Kind kind, uint64_t packets, ChainId chain) {
    const Side side = place == leg.from && place > 0 ? Side::kOut : Side::kIn;
    add_lapse(place, {kind, side, tap(place).now(), tap(place).now(), packets, chain}, chain == vni_);
  };
  lapse(leg.from, Lapse::Kind::kSendFailed, kFloodPackets, vni_ + kNeighbour);
  lapse(leg.to, passive(leg.to) ? Lapse::Kind::kUnlogged : Lapse::Kind::kOverflow, kFloodPackets,
        vni_ + kNeighbour);
  if (mishaps_.chance(0.3)) lapse(leg.to, Lapse::Kind::kOverflow, 1, vni_);
}

}  // namespace cw::lab
