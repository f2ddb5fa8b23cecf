// What a station's links and functions do to packets. Each is tampered with at most once.
#include "base/prefetch.h"
#include "lab/station/station.h"
#include "lab/traffic/frame.h"
#include "packet/parser.h"
#include "packet/vxlan.h"

namespace cw::lab {
namespace {

constexpr Nanos kReplayAfter = 5 * kMillisecond;
constexpr size_t kLeastStampedFrame = 66;

Bytes frame_of(Bytes datagram) { return datagram.subspan(packet::kVxlanSize); }

Offer reset_for(Offer blocked) {
  std::swap(blocked.src, blocked.dest);
  std::swap(blocked.src_port, blocked.dest_port);
  blocked.application = Application::kTcp;
  blocked.size = kLeastStampedFrame;
  blocked.last = true;
  return blocked;
}

}  // namespace

bool Station::Chain::takes(Stage stage, Bytes datagram) const {
  return route.stages[stage] && (frame_of(datagram).size() >= kLeastStampedFrame || route.recording);
}

void Station::receive(Stage stage, std::span<const io::Datagram> datagrams, Nanos offset, Nanos now) {
  // Each pass starts the cache misses of the next.
  std::vector<Chain*>& chains = posts_[stage].arrived;
  chains.clear();
  for (const io::Datagram& datagram : datagrams) {
    const auto known = by_vni_.find(packet::read_vxlan(datagram.bytes).value_or(0));
    if (chains.emplace_back(known != by_vni_.end() ? known->second : nullptr) == nullptr) continue;
    prefetch<2 * kCacheLine>(chains.back());
  }
  for (const Chain* chain : chains) {
    if (chain != nullptr && chain->home != nullptr) prefetch<2 * kCacheLine>(&chain->home->recorder);
  }
  for (size_t i = 0; i < chains.size(); ++i) {
    if (chains[i] != nullptr && !chains[i]->takes(stage, datagrams[i].bytes)) chains[i] = nullptr;
    if (chains[i] != nullptr && chains[i]->home != nullptr)
      chains[i]->home->recorder.flights().prefetch(serial_of(datagrams[i].bytes));
  }
  for (size_t i = 0; i < chains.size(); ++i) {
    if (chains[i] != nullptr) admit(*chains[i], stage, datagrams[i].bytes, datagrams[i].time + offset, now);
  }
}

void Station::receive(Stage stage, std::span<uint8_t> datagram, Nanos time) {
  receive(stage, std::array{io::Datagram{datagram, time}}, 0, time);
}

void Station::admit(Chain& chain, Stage stage, std::span<uint8_t> datagram, Nanos time, Nanos now) {
  if (stage > 0 && chain.route.spread && chain.route.home) note_remote_holds(chain, stage, datagram, time);
  Flight* flight =
      chain.home != nullptr ? chain.home->recorder.reached(stage, frame_of(datagram), time, now) : nullptr;
  if (stage == 0 && flight != nullptr) plan_tampering(chain, *flight);
  if (flight != nullptr) time -= flight->overdue.get();
  if (is_link(stage)) {
    enter_link(chain, hop_of(stage), datagram, flight, time);
  } else if (stage != sink_) {
    enter_function(chain, hop_of(stage), datagram, flight, time);
  }
}

bool Station::blocks(const Chain& chain, size_t function, uint32_t serial) const {
  return blocked(settings_.path.functions[function], function, chain.route.vni, serial);
}

void Station::plan_tampering(Chain& chain, Flight& flight) {
  const auto& script = chain.route.script;
  const bool scripted =
      chain.scripted < script.size() && flight.seen.get() >= settings_.start + script[chain.scripted].first;
  std::optional<Tamper> plan =
      scripted ? script[chain.scripted].second : tamperer_.choose(flight.truth.connection >> 32, flight.last);
  if (!plan) return;
  const bool drop = plan->attack == Attack::kDrop;
  const bool reroute = plan->attack == Attack::kReroute;
  if (chain.route.spread && reroute) return;

  // A copy that appears from elsewhere may make up for another that is lost, which the checker cannot follow.
  if (flight.truth.has_copies && (reroute || plan->attack == Attack::kReplay)) return;
  if (chain.route.spread) plan->hop = 0;
  if (chain.route.recording && !drop && !reroute) return;
  for (size_t function = 0; function < settings_.path.functions.size(); ++function) {
    const bool spared = (drop && plan->hop <= function) || (reroute && plan->hop == function);
    if (!spared && blocks(chain, function, flight.truth.serial)) return;
  }
  flight.tamper = plan;
  chain.scripted += scripted;
}

// Returns whether the flight goes on along this link.
bool Station::tamper(Chain& chain, Flight& flight, std::span<uint8_t> datagram, size_t link) {
  const Nanos time = flight.seen.get() - flight.overdue.get();
  flight.truth.hop = link;
  switch (flight.tamper->attack) {
    case Attack::kDrop:
      flight.end(Fate::kDropped);
      return false;
    case Attack::kModify:
    case Attack::kEnvelope:
      flight.tamper->attack == Attack::kModify
          ? alter_frame(datagram.subspan(packet::kVxlanSize))
          : alter_envelope(datagram, scramble(flight.truth.serial, link));
      flight.truth.change = Change::kModified;
      return true;
    case Attack::kReroute:
      flight.truth.change = Change::kRerouted;
      flight.stage.set(static_cast<int8_t>(link_stage(link + 1)));
      divert(chain, link + 1, datagram, &flight, time);
      return false;
    case Attack::kInject:
      inject(chain, link, offer_of(frame_of(datagram)), time);
      return true;
    case Attack::kReplay:
      chain.home->recorder.injected({.time = flight.seen.get(),
                                     .connection = offer_of(frame_of(datagram)).connection(),
                                     .hop = static_cast<uint8_t>(link),
                                     .replay = true,
                                     .departed = flight.truth.departed},
                                    flight.truth.serial);
      hold(chain, link_stage(link), datagram, nullptr, time, link_at(link).arrival(time) + kReplayAfter);
      return true;
  }
  return true;
}

void Station::inject(Chain& chain, size_t link, const Offer& offer, Nanos time) {
  const uint32_t serial = kExtraSerial | chain.home->station.extras_++;
  chain.home->recorder.injected({time, offer.connection(), static_cast<uint8_t>(link)}, serial);
  std::vector<uint8_t> buffer;
  divert(chain, link, make_datagram(chain, offer, serial, buffer), nullptr, time);
}

void Station::divert(Chain& chain, size_t link, Bytes datagram, Flight* flight, Nanos time) {
  Chain& there = *chain.home->players[link_stage(link)];
  Post& post = there.station.posts_[link_stage(link)];
  const std::scoped_lock lock(there.station.mutex_);
  post.detours.push_back({&there, flight, time, {datagram.begin(), datagram.end()}});
  post.has_detours.set(true);
}

void Station::take_detours(Stage stage) {
  Post& post = posts_[stage];
  std::unique_lock lock(mutex_);
  const std::vector<Detour> detours = std::exchange(post.detours, {});
  post.has_detours.set(false);
  lock.unlock();
  for (const auto& [chain, flight, time, datagram] : detours)
    hold(*chain, stage, datagram, flight, time, post.link->arrival(time));
}

// Another process may play the functions ahead, but their policies are known.
bool Station::ends_ahead(const Chain& chain, Flight& flight, size_t link) const {
  for (size_t next = link; next < settings_.path.functions.size() && !chain.followed(function_stage(next));
       ++next) {
    if (blocks(chain, next, flight.truth.serial)) {
      if (chain.route.spread) {  // The network may lose it first.
        chain.home->recorder.may_be_lost(
            {flight.truth.serial, stages_between(link_stage(link), function_stage(next)), flight.seen.get()});
      }
      flight.end(Fate::kBlocked);
      return true;
    }
    if (chain.followed(link_stage(next + 1))) break;
  }
  return false;
}

void Station::enter_link(Chain& chain, size_t link, std::span<uint8_t> datagram, Flight* flight, Nanos time) {
  if (flight != nullptr) {
    if (flight->tamper && flight->tamper->hop == link && !tamper(chain, *flight, datagram, link)) return;
    if (!flight->tamper && link_at(link).loses()) {
      flight->truth.hop = link;
      return flight->end(Fate::kDropped);
    }
    if (const Nanos restamp = settings_.path.links[link].restamp; restamp > 0) {
      chain.restamped = std::max(chain.restamped + 1, flight->truth.sent + restamp);
      return hold(chain, link_stage(link), datagram, flight, time, chain.restamped);
    }
    if (ends_ahead(chain, *flight, link)) flight = nullptr;
  } else if (chain.home == nullptr && !chain.route.spread && link_at(link).loses()) {
    return;
  }
  hold(chain, link_stage(link), datagram, flight, time,
       link_at(link).arrival(time, flight != nullptr ? flight->truth.connection : 0));
}

void Station::enter_function(Chain& chain, size_t function, Bytes datagram, Flight* flight, Nanos time) {
  const Stage stage = function_stage(function);
  const Nanos due = posts_[stage].function->serve(time);
  const bool stamped = !chain.route.recording;
  const uint32_t serial = flight != nullptr ? flight->truth.serial
                          : stamped         ? own_serial_of(frame_of(datagram))
                                            : kExtraSerial;
  if (!blocks(chain, function, serial)) return hold(chain, stage, datagram, flight, time, due);

  if (flight != nullptr) flight->end(Fate::kBlocked);
  if (settings_.path.functions[function].resets && stamped && chain.home != nullptr) {
    const Offer reset = reset_for(offer_of(frame_of(datagram)));
    const uint32_t own_serial = kExtraSerial | chain.home->station.extras_++;
    chain.home->recorder.injected({.time = time, .connection = reset.connection(), .by_policy = true},
                                  own_serial);
    std::vector<uint8_t> buffer;
    hold(chain, stage, make_datagram(chain, reset, own_serial, buffer), nullptr, time, due);
  }
}

void Station::hold(Chain& chain, Stage stage, Bytes datagram, Flight* flight, Nanos since, Nanos due) {
  if (posts_[stage].line.full()) return note_failed_send(due);
  const uint32_t serial = flight != nullptr ? flight->truth.serial : kExtraSerial;
  const auto wait_us = static_cast<uint32_t>(std::max<Nanos>(due - since, 0) / kMicrosecond);
  posts_[stage].line.add(due, {&chain, (*chain.next)[stage], flight, serial, wait_us}, datagram);
}

}  // namespace cw::lab
