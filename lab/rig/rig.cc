#include "lab/rig/rig.h"

#include "lab/check/truth.h"
#include "lab/traffic/frame.h"
#include "packet/vxlan.h"

namespace cw::lab {
namespace {

constexpr Nanos kWindDown = 20 * kSecond;

}  // namespace

Rig::Rig(const Settings& settings)
    : settings_(settings),
      path_(reference_path(settings.path)),
      chain_(sim_chain(1, path_, settings.flows, settings.seed)),
      digester_(*Key::from_bytes(chain_.key())),
      world_(settings.seed),
      random_(scramble(settings.seed, 1)),
      mix_(settings.rate, scramble(settings.seed, 2), settings.shares),
      tamperer_(settings.tamper, path_.functions.size(), scramble(settings.seed, 3)) {
  for (const LinkSettings& link : path_.links) links_.emplace_back(link, random_.bits());
  for (const FunctionSettings& function : path_.functions)
    functions_.emplace_back(function, settings.rate, random_.bits());
  while (taps_.size() < functions_.size() + 2) add_tap(taps_.size());

  ledger_.now = [this] { return tap(0).wall(); };
  verifier_ = &world_.add("verifier:1", [this](sim::Process& process) {
    auto program = std::make_shared<SimVerifier>(process, ledger_);
    program->service.assign(chain_, 1, 1);
    return program;
  });
  world_.run_for(settings.start_up);
  mix_start_ = world_.now();
  next_stray_ = mix_start_ + static_cast<Nanos>(std::min(tamperer_.stray_gap(), 1e6) * kSecond);
}

void Rig::add_tap(size_t place) {
  taps_.push_back(&world_.add(sim_tap_address(place), [=, this](sim::Process& process) {
    if (place == 0) in_tagger_.clear();
    auto program = std::make_shared<SimTap>(
        process, sim_tap_role(place, path_), sim_tap_name(place),
        [=, this](tap::Side side, const std::string&, Bytes datagram) { on_sent(place, side, datagram); });
    program->set_chain(chain_);
    return program;
  }));
  if (place > 0) taps_.back()->set_drift(random_.between(-100, 100));
}

void Rig::run_traffic(Nanos time) {
  const Nanos end = world_.now() + time;
  for (;;) {
    const Nanos next_offer = std::min(mix_.next_time(), kForever / 2) + mix_start_;
    const Nanos next = std::min({next_offer, next_stray_, end});
    world_.run_for(std::max<Nanos>(0, next - world_.now()));
    if (next == end) return;
    if (next == next_stray_) {
      inject_stray();
      continue;
    }
    const Offer offer = mix_.next();
    const uint32_t serial = ++serial_;
    const uint64_t connection = connection_id(offer.connection());
    send(offer, serial, tamperer_.choose(connection, offer.last));
    if (random_.chance(settings_.repeats)) {
      const auto gap = static_cast<Nanos>(std::pow(10, random_.between(4, 9)));
      world_.after(gap, [=, this] { send(offer, serial, tamperer_.choose(connection, false)); });
    }
  }
}

Rig::Flight Rig::make_flight(const Offer& offer, uint32_t serial) const {
  Flight flight{std::vector<uint8_t>(packet::kVxlanSize + offer.size), offer};
  packet::write_vxlan(flight.datagram.data(), chain_.vni());
  write_frame(offer, serial, flight.datagram.data() + packet::kVxlanSize);
  return flight;
}

void Rig::send(const Offer& offer, uint32_t serial, std::optional<Tamper> tamper) {
  SimTap* tagger = tap(0).program<SimTap>();
  if (tagger == nullptr) return;
  Flight flight = make_flight(offer, serial);
  flight.packet = history_.packets.size();
  flight.tamper = tamper;
  flight.honest = !tamper;
  const Tag tag = digester_.digest(Bytes(flight.datagram).subspan(packet::kVxlanSize)).tag;
  history_.packets.push_back({offer.connection(), tag});
  const std::vector<uint8_t> datagram = flight.datagram;
  in_tagger_[fingerprint(datagram)].push_back(std::move(flight));
  tagger->receive(tap::Side::kIn, datagram);
}

void Rig::inject_stray() {
  next_stray_ += static_cast<Nanos>(tamperer_.stray_gap() * kSecond);
  const Offer offer{.src = 0xc6130001,
                    .dest = 0xc6130002,
                    .src_port = static_cast<uint16_t>(random_.bits()),
                    .dest_port = 53,
                    .size = 90};
  Flight stray = make_flight(offer, ++serial_);
  stray.honest = false;
  const size_t link = tamperer_.stray_hop();
  record(Kind::kInject, link, stray);
  enter_link(link, std::move(stray));
}

void Rig::on_sent(size_t place, tap::Side side, Bytes datagram) {
  if (place == 0) {
    const auto waiting = in_tagger_.find(fingerprint(datagram));
    Flight flight = std::move(waiting->second.front());
    waiting->second.pop_front();
    if (waiting->second.empty()) in_tagger_.erase(waiting);
    history_.packets[flight.packet].departed = tap(0).wall();
    enter_link(0, std::move(flight));
  } else if (place <= functions_.size()) {
    side == tap::Side::kIn ? enter_function(place - 1, in_tap_) : enter_link(place, in_tap_);
  }
}

void Rig::enter_link(size_t link, Flight flight) {
  const Nanos at = links_[link].arrival(world_.now());
  if (flight.honest && links_[link].loses()) return record(Kind::kDrop, link, flight);
  if (!flight.tamper || flight.tamper->hop != link)
    return deliver(at, link + 1, tap::Side::kIn, std::move(flight));

  const Attack attack = std::exchange(flight.tamper, std::nullopt)->attack;
  if (attack == Attack::kDrop) return record(Kind::kDrop, link, flight);
  if (attack == Attack::kReroute) {
    record(Kind::kReroute, link, flight);
    return world_.after(at - world_.now(), [=, this] { enter_link(link + 1, flight); });
  }
  if (attack == Attack::kModify) {
    record(Kind::kModify, link, flight);
    alter_frame(flight.datagram);
    return deliver(at, link + 1, tap::Side::kIn, std::move(flight));
  }
  Flight extra = attack == Attack::kReplay ? flight : make_flight(flight.offer, ++serial_);
  extra.packet = Flight::kForeign;
  extra.honest = false;
  record(Kind::kInject, link, extra);
  deliver(at, link + 1, tap::Side::kIn, std::move(flight));
  deliver(links_[link].arrival(world_.now()), link + 1, tap::Side::kIn, std::move(extra));
}

void Rig::enter_function(size_t function, Flight flight) {
  const Nanos at = functions_[function].serve(world_.now());
  if (flight.honest && policy_blocks(path_.functions[function], function, fingerprint(flight.datagram))) {
    history_.packets[flight.packet].blocked = true;
    if (!path_.functions[function].resets) return;
    Offer reset = flight.offer;
    std::swap(reset.src, reset.dest);
    flight = make_flight(reset, ++serial_);
    flight.honest = false;
  }
  deliver(at, function + 1, tap::Side::kOut, std::move(flight));
}

void Rig::deliver(Nanos at, size_t place, tap::Side side, Flight flight) {
  world_.after(at - world_.now(), [=, this, flight = std::move(flight)]() mutable {
    SimTap* program = tap(place).program<SimTap>();
    if (program == nullptr || (flight.honest && random_.chance(overflow))) {
      if (program != nullptr) program->overflow(side);
      if (flight.packet != Flight::kForeign) history_.packets[flight.packet].lost_by_tap = true;
      return;
    }
    in_tap_ = std::move(flight);
    program->receive(side, in_tap_.datagram);
  });
}

void Rig::record(Kind kind, size_t link, const Flight& flight) {
  history_.acts.push_back({kind, kind == Kind::kReroute ? path_.functions[link].name : path_.link_name(link),
                           flight.offer.connection(), tap(0).wall(), flight.packet});
}

void Rig::change_key(Nanos spread) {
  chain_.set_version(chain_.version() + 1);
  chain_.set_key(sim_chain(1, path_, settings_.flows, random_.bits()).key());
  const auto soon = [&] { return static_cast<Nanos>(random_.below(spread)); };
  for (sim::Process* process : taps_) {
    process->after(soon(), [=, this] { process->program<SimTap>()->set_chain(chain_); });
  }
  verifier_->after(soon(), [this] { verifier_->program<SimVerifier>()->service.assign(chain_, 1, 1); });
}

verify::VerifierStats Rig::verifier_stats() const {
  return verifier_->program<SimVerifier>()->service.stats();
}

Nanos Rig::lag() {
  const VerdictSink::Completeness& completeness = ledger_.chains[chain_.id()].completeness;
  return completeness ? verifier_->now() - completeness() : kForever;
}

Audit Rig::finish() {
  world_.run_for(kWindDown);
  return audit(history_, ledger_.chains[chain_.id()]);
}

}  // namespace cw::lab
