// A simulated chain's traffic, links and functions. sim_path_taps.cc has what befalls packets at its taps.
#include "lab/rig/sim_path.h"

#include "lab/check/truth.h"
#include "lab/rig/copy_groups.h"
#include "lab/rig/sim_chain.h"
#include "lab/traffic/frame.h"
#include "lab/traffic/rewrite.h"
#include "packet/vxlan.h"

namespace cw::lab {
namespace {

// No two connections become one.
void translate(Translation translation, std::vector<uint8_t>& datagram, History& history) {
  if (translation == Translation::kNone) return;
  const std::span<uint8_t> frame = std::span(datagram).subspan(packet::kVxlanSize);
  const Connection sent = packet::parse(frame).connection;
  Connection ends = sent;
  if (translation == Translation::kEverything) {
    ends.src_port ^= scramble(packet::load_be32(ends.src.data()), ends.dest_port);
    packet::store_be16(&frame[kIpAt + 4], fingerprint(datagram));
  }
  ends.src[0] += 5;
  history.sent_as.try_emplace(ends, sent);
  set_ends(&frame[kIpAt], ends);
  fix_checksums(frame);
}

}  // namespace

constexpr Nanos kMayBeOvertaken = 300 * kMillisecond;  // The limit of 400 ms, less what clocks may be off by.

SimPath::SimPath(sim::World& world, const Settings& settings, uint32_t vni)
    : world_(world),
      settings_(settings),
      layout_(reference_path(settings.path)),
      vni_(vni),
      digester_(*Key::from_bytes(sim_chain(vni, layout_, settings.flows, settings.seed).key())),
      random_(scramble(settings.seed, 1)),
      mix_(settings.rate, scramble(settings.seed, 2), settings.shares),
      tamperer_(settings.tamper, layout_.functions.size(), scramble(settings.seed, 3)),
      repeater_(settings.repeat_patterns, scramble(settings.seed, 4)),
      mishaps_(scramble(settings.seed, 5)) {
  for (const LinkSettings& link : layout_.links) links_.emplace_back(link, random_.bits());
  for (const FunctionSettings& function : layout_.functions)
    functions_.emplace_back(function, settings.rate, random_.bits());
}

void SimPath::add_tap(sim::Process& process, const std::string& packet_address) {
  taps_.push_back({&process, packet_address});
}

// A verifier counts by a permission for as long as the function may hold a packet that entered under it.
void SimPath::note_permissions(const sim::Process& witness, Permissions permissions) {
  for (Place& place : taps_) {
    if (place.process != &witness) continue;
    place.normalizes_until = (permissions & kNormalize) != 0
                                 ? kForever
                                 : std::min(place.normalizes_until, world_.now() + kLongestWait);
  }
}

void SimPath::begin_traffic(Nanos end) {
  traffic_end_ = end;
  mix_start_ = world_.now();
  next_stray_ = mix_start_ + static_cast<Nanos>(std::min(tamperer_.stray_gap(), 1e6) * kSecond);
}

void SimPath::offer() {
  if (next_offer() == next_stray_) return inject_stray();
  const Offer offer = mix_.next();
  const uint32_t serial = ++serial_;
  const uint64_t connection = connection_id(offer.connection());
  send(offer, serial, tamperer_.choose(connection, offer.last));
  if (random_.chance(settings_.repeats))
    send_again(offer, serial, static_cast<Nanos>(std::pow(10, random_.between(4, 9))));
  for (const Nanos delay : repeater_.copies_of(offer)) send_again(offer, serial, delay);
}

void SimPath::send_again(const Offer& offer, uint32_t serial, Nanos after) {
  if (world_.now() + after >= traffic_end_) return;
  world_.after(after, [=, this] {
    send(offer, serial, tamperer_.choose(connection_id(offer.connection()), false), true);
  });
}

SimPath::Flight SimPath::make_flight(const Offer& offer, uint32_t serial) const {
  Flight flight{std::vector<uint8_t>(packet::kVxlanSize + offer.size), offer};
  packet::write_vxlan(flight.datagram.data(), vni_);
  write_frame(offer, serial, flight.datagram.data() + packet::kVxlanSize);
  return flight;
}

void SimPath::send(const Offer& offer, uint32_t serial, std::optional<Tamper> tamper, bool repeat) {
  const bool bypasses = !tap(0).up();
  if (bypasses && !settings_.passive) return;
  if (bypasses) tamper.reset();
  Flight flight = make_flight(offer, serial);
  flight.packet = history_.packets.size();
  flight.tamper = tamper;
  flight.repeat = repeat;
  flight.honest = !tamper;
  const Tag tag = digester_.digest(Bytes(flight.datagram).subspan(packet::kVxlanSize)).tag;
  history_.packets.push_back({offer.connection(), tag, serial});
  history_.packets.back().unlogged = bypasses;
  history_.packets.back().renumbered =
      (std::ranges::count(layout_.functions, Translation::kEverything, &FunctionSettings::translation) > 0 ||
       std::ranges::any_of(taps_,
                           [&](const Place& each) { return world_.now() <= each.normalizes_until; })) &&
      packet::Shape(packet::parse(Bytes(flight.datagram).subspan(packet::kVxlanSize))).size == 0;
  if (bypasses) return enter_link({0, 1}, std::move(flight));
  enter_tap(0, tap::Side::kIn, std::move(flight));
}

void SimPath::inject_stray() {
  next_stray_ += static_cast<Nanos>(tamperer_.stray_gap() * kSecond);
  const Offer offer{.src = 0xc6130001,
                    .dest = 0xc6130002,
                    .src_port = static_cast<uint16_t>(random_.bits()),
                    .dest_port = 53,
                    .size = 90};
  inject(offer, ++serial_, tamperer_.stray_hop());
}

void SimPath::inject(const Offer& offer, uint32_t serial, size_t from) {
  Flight stray = make_flight(offer, serial);
  stray.honest = false;
  record_injection({from, from + 1}, stray);
  enter_link({from, from + 1}, std::move(stray));
}

void SimPath::leave_tap(size_t place, tap::Side side, size_t next_place, Flight flight) {
  if (flight.packet != Flight::kForeign) history_.packets[flight.packet].lost_by_tap = false;
  if (flight.injection) {
    history_.acts[*flight.injection].last_passed = now();
    history_.acts[*flight.injection].delivered = place == places() - 1;
  }
  if (place == places() - 1) return;
  if (place > 0 && side == tap::Side::kIn) return enter_function(place - 1, std::move(flight));
  enter_link({place, next_place}, std::move(flight));
}

void SimPath::enter_link(Leg leg, Flight flight) {
  Link& link = links_[leg.to - 1];
  const Nanos at = link.arrival(world_.now());
  if (flight.honest && link.loses()) return record(Kind::kDrop, leg, flight);
  if (flight.honest && leg.from == 0 && congestion_ > 0 && mishaps_.chance(congestion_)) {
    ++lost_in_queue_;
    add_lapse(0, {tap::Lapse::Kind::kCongested, tap::Side::kIn, tap(0).now(), tap(0).now(), 1, vni_}, false);
    return record(Kind::kDrop, leg, flight);
  }
  if (flight.tamper && flight.tamper->hop == leg.to - 1) return tamper(leg, at, std::move(flight));
  deliver(at, leg.to, tap::Side::kIn, std::move(flight));
}

void SimPath::tamper(Leg leg, Nanos at, Flight flight) {
  if (mishaps_.chance(settings_.mishaps.provoked)) provoke(leg);
  const Attack attack = std::exchange(flight.tamper, std::nullopt)->attack;
  if (attack == Attack::kDrop) return record(Kind::kDrop, leg, flight);
  if (attack == Attack::kReroute) {
    record(Kind::kReroute, leg, flight);
    flight.reroute = history_.acts.size() - 1;
    return world_.after(at - world_.now(), [=, this] { enter_link({leg.to, leg.to + 1}, flight); });
  }
  if (attack == Attack::kModify || attack == Attack::kEnvelope) {
    record(Kind::kModify, leg, flight);
    attack == Attack::kModify ? alter_frame(flight.datagram)
                              : alter_envelope(flight.datagram, mishaps_.bits());
    return deliver(at, leg.to, tap::Side::kIn, std::move(flight));
  }
  Flight extra = attack == Attack::kReplay ? flight : make_flight(flight.offer, ++serial_);
  extra.honest = false;
  record_injection(leg, extra);
  deliver(at, leg.to, tap::Side::kIn, std::move(flight));
  deliver(links_[leg.to - 1].arrival(world_.now()), leg.to, tap::Side::kIn, std::move(extra));
}

void SimPath::enter_function(size_t function, Flight flight) {
  const Nanos at = functions_[function].serve(std::max(world_.now(), function == 0 ? firewall_wakes_ : 0));
  // A function may block one copy and pass the next, as a rate limit does.
  const uint64_t lot = fingerprint(flight.datagram) + (flight.repeat ? flight.packet << 32 : 0);
  if (flight.honest && policy_blocks(layout_.functions[function], function, lot)) {
    history_.packets[flight.packet].blocked = true;
    if (!layout_.functions[function].resets) return;
    ++history_.policy_sends;
    Offer reset = flight.offer;
    std::swap(reset.src, reset.dest);
    flight = make_flight(reset, ++serial_);
    flight.honest = false;
  }
  translate(layout_.functions[function].translation, flight.datagram, history_);
  deliver(at, function + 1, tap::Side::kOut, std::move(flight));
}

void SimPath::deliver(Nanos at, size_t place, tap::Side side, Flight flight) {
  world_.after(at - world_.now(), [=, this, flight = std::move(flight)]() mutable {
    enter_tap(place, side, std::move(flight));
  });
}

void SimPath::note_reappearance(Flight& flight) {
  History::Act drop = history_.acts[*std::exchange(flight.reroute, std::nullopt)];
  if (now() - drop.time < kMayBeOvertaken) return;
  drop.kind = Kind::kDrop;
  drop.where = layout_.link_name(drop.from);
  drop.optional = true;
  history_.acts.push_back(drop);
}

void SimPath::record_injection(Leg leg, Flight& flight) {
  flight.injection = history_.acts.size();
  record(Kind::kInject, leg, flight);
  flight.packet = Flight::kForeign;
}

void SimPath::record(Kind kind, Leg leg, const Flight& flight) {
  const auto name = [&](size_t place) {
    return place == 0 ? "tagger" : place == places() - 1 ? "exit" : layout_.functions[place - 1].name;
  };
  history_.acts.push_back({kind, kind == Kind::kReroute ? name(leg.to) : name(leg.from) + ">" + name(leg.to),
                           flight.offer.connection(), now(), flight.packet, tap(0).paused_for(), leg.from,
                           leg.to + (kind == Kind::kReroute)});
}

}  // namespace cw::lab
