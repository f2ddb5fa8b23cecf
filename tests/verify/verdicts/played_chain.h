#pragma once

#include <gmock/gmock.h>

#include "base/stages.h"
#include "kernel/addressing.h"
#include "lab/rig/audit.h"
#include "lab/rig/sim_chain.h"
#include "lab/rig/sim_tap.h"
#include "lab/sim/world.h"
#include "lab/traffic/frame.h"
#include "lab/traffic/random.h"
#include "packet/vxlan.h"

namespace cw::lab {

// Real taps and a real verifier around a firewall, an IDS and a DPI, where the test plays each link and
// function. Hops are numbered as the verifier does: 0 is the first link, 1 the firewall, and 6 the last link.
class PlayedChain {
 public:
  static constexpr size_t kFirewall = 1;
  static constexpr size_t kLastLink = 6;
  static constexpr size_t kExit = 4;  // As a tap's place.
  static constexpr Nanos kHopTime = 50 * kMicrosecond;

  using Datagram = std::vector<uint8_t>;
  using Counts = std::map<std::string, uint64_t>;

  // The firewall has these permissions.
  explicit PlayedChain(
      uint64_t seed = 1, const std::vector<std::string>& allowed = {},
      const std::function<void(pb::Chain&)>& edit = [](pb::Chain&) {})
      : world(seed), chain_(sim_chain(1, path_, pb::FLOWS_AUTO, seed)) {
    for (const std::string& permission : allowed) chain_.mutable_functions(0)->add_allow(permission);
    edit(chain_);
    for (size_t place = 0; place <= kExit; ++place) add_tap(place);
    chain_.set_added_at(tap(0).steady_wall());
    *record_.mutable_chain() = chain_;
    ledger_.now = [this] { return tap(0).steady_wall(); };
    verifier = &world.add("verifier:1", [this](sim::Process& process) {
      auto program = std::make_shared<SimVerifier>(process, ledger_);
      program->assign(record_);
      return program;
    });
    world.run_for(6 * kSecond);  // Until the taps' start excuses nothing.
  }

  // Those with the same port and serial are identical.
  static Datagram packet(uint32_t serial, uint16_t port = 20000) {
    const Offer offer{.src = 0xc6120001, .dest = 0xc6120002, .src_port = 9, .dest_port = port, .size = 90};
    Datagram datagram(packet::kVxlanSize + offer.size);
    packet::write_vxlan(datagram.data(), 1);
    write_frame(offer, serial, datagram.data() + packet::kVxlanSize);
    return datagram;
  }

  static uint32_t serial(const Datagram& datagram) { return serial_of(datagram); }

  void send(const Datagram& datagram) { arrive(0, datagram); }

  // Sends make(0), make(1) and so on, evenly.
  void send(const std::function<Datagram(uint32_t)>& make, Nanos gap, Nanos time) {
    for (uint32_t nth = 0; nth < time / gap; ++nth) {
      send(make(nth));
      world.run_for(gap);
    }
  }

  // Has a datagram come out of a hop, at one of the next tap's ports.
  void deliver(size_t hop, Datagram datagram, Nanos delay = kHopTime, uint16_t port = 0) {
    world.after(delay, [=, this, datagram = std::move(datagram)] { arrive(hop + 1, datagram, port); });
  }

  // Does `task` again and again until `time` has passed.
  void every(Nanos gap, Nanos time, const std::function<void()>& task) {
    if (time < gap) return;
    world.after(gap, [=, this] {
      task();
      every(gap, time - gap, task);
    });
  }

  // Each tap and the verifier hear of it at some time in the 100 ms that follow `unheard`.
  void rotate_key(Random& random, Nanos unheard = 0) {
    chain_.set_key(sim_chain(1, path_, pb::FLOWS_AUTO, random.bits()).key());
    publish(random, unheard);
  }

  // The same with no new key.
  void publish(Random& random, Nanos unheard = 0) {
    chain_.set_version(chain_.version() + 1);
    record_change(record_, chain_, tap(0).steady_wall());
    const auto soon = [&] { return unheard + static_cast<Nanos>(random.below(100 * kMillisecond)); };
    for (sim::Process* each : taps_) {
      if (deaf && each == taps_[*deaf]) continue;
      each->after(soon(), [=, this] { each->program<SimTap>()->set_chain(chain_); });
    }
    verifier->after(soon(), [this] { verifier->program<SimVerifier>()->assign(record_); });
  }

  // A tap that was deaf hears.
  void catch_up(size_t place) {
    deaf.reset();
    tap(place).after(0, [=, this] { tap(place).program<SimTap>()->set_chain(chain_); });
  }

  // The firewall gets one more permission with the next key.
  void allow(const std::string& permission) { chain_.mutable_functions(0)->add_allow(permission); }
  void set_name(const std::string& name) { chain_.mutable_functions(0)->set_name(name); }
  void set_max_delay(Nanos delay) { chain_.set_max_delay_us(delay / kMicrosecond); }
  void set_may_drop(bool may) { chain_.mutable_functions(0)->set_may_drop(may); }
  void set_allowed(const std::vector<std::string>& all) {
    chain_.mutable_functions(0)->mutable_allow()->Assign(all.begin(), all.end());
  }

  const pb::Chain& settings() const { return chain_; }
  sim::Process& tap(size_t place) { return *taps_[place]; }
  bool is_in_kernel(size_t place) const { return in_kernel(settings_at(place)); }
  MemoryLedger& ledger() { return ledger_; }
  MemoryLedger::Chain& saved() { return ledger_.chains[1]; }

  // The verdict of the block that holds a packet which was sent to that port at that time on the tagger's
  // wall.
  Verdict block_of(uint16_t port, Nanos sent) {
    std::optional<uint64_t> own;
    std::optional<Verdict> found;
    for (const Verdict& verdict : saved().verdicts) {
      if (verdict.connection && verdict.connection->dest_port == port) own = verdict.flow;
      if (sent + 900 * kMicrosecond < verdict.first_time || sent > verdict.last_time + 900 * kMicrosecond)
        continue;
      if (verdict.flow == own) return verdict;
      if (verdict.flow == kPoolFlow && !found) found = verdict;
    }
    return found.value();
  }

  // How far the verifier says that the saved verdicts trail the present.
  Nanos lag() { return saved().completeness ? verifier->now() - saved().completeness() : kForever; }

  // Lets every verdict come, and counts the packets of each kind and place, such as "drop dpi>exit".
  // Sequels are counted apart, as "sequel drop dpi>exit".
  Counts findings() {
    world.run_for(20 * kSecond);
    print_if_asked({}, saved().verdicts);
    constexpr std::array kKinds{"drop ", "modify ", "inject ", "reroute "};
    Counts counts;
    for (const Verdict& verdict : saved().verdicts) {
      for (const Finding& finding : verdict.findings) {
        const std::string name = kKinds[static_cast<size_t>(finding.kind)] + finding.where;
        if (finding.packets > 0) counts[name] += finding.packets;
        if (finding.sequels > 0) counts["sequel " + name] += finding.sequels;
      }
    }
    return counts;
  }

  // Is given each datagram that enters a hop, and returns whether it has dealt with it.
  std::function<bool(size_t hop, const Datagram&)> play = [](size_t, const Datagram&) { return false; };

  std::optional<size_t> deaf;  // The place of a tap that hears of no new key.

  bool passive = false;  // Packets pass a tap that is down.

  // If the firewall's witness has points: whether it misses the next packet.
  std::function<bool()> misses = [] { return false; };
  std::function<bool(size_t place, const Datagram&)> overflows;  // The same for any tap that has points.

 private:
  MemoryLedger ledger_;

 public:
  sim::World world;
  sim::Process* verifier = nullptr;

 private:
  void add_tap(size_t place) {
    taps_.push_back(&world.add(sim_tap_address(place), [=, this](sim::Process& process) {
      auto program = std::make_shared<SimTap>(
          process, sim_tap_role(place, path_), sim_tap_name(place), [=, this](const SimTap::Sent& sent) {
            const size_t point = place == 0 ? 0 : 2 * place - (sent.side == tap::Side::kIn ? 1 : 0);
            leave(point, {sent.datagram.begin(), sent.datagram.end()});
          });
      pb::Chain settings = chain_;
      settings.set_remembered(verifier != nullptr);
      program->set_chain(settings);
      return program;
    }));
  }

  void arrive(size_t point, const Datagram& datagram, uint16_t port = 0) {
    const tap::Side side = point > 0 && point % 2 == 0 ? tap::Side::kOut : tap::Side::kIn;
    SimTap* program = tap((point + 1) / 2).program<SimTap>();
    if (is_in_kernel((point + 1) / 2)) {
      if (program != nullptr) watch((point + 1) / 2, side, datagram, port);
      leave(point, datagram);
    } else if (program != nullptr) {
      if (program->has_room(side)) program->receive(side, datagram);
    } else if (passive) {
      leave(point, datagram);
    }
  }

  const pb::Tap& settings_at(size_t place) const { return *taps_at(chain_, static_cast<int>(place)).front(); }

  void watch(size_t place, tap::Side side, const Datagram& datagram, uint16_t port) {
    tap::Tap& witness = tap(place).program<SimTap>()->tap();
    const Ends ends = side == tap::Side::kIn ? parse_point(settings_at(place).points(0))->ends : Ends();
    tap::Arrival arrival{datagram, tap(place).now(),
                         !kernel::reaches_plainly(ends, Bytes(datagram).subspan(packet::kVxlanSize))};
    arrival.point = port;
    const bool is_missed = (place == kFirewall && misses()) || (overflows && overflows(place, datagram));
    if (!is_missed) return witness.watch(side, {&arrival, 1}, arrival.time);
    const bool may_answer = side == tap::Side::kIn && (permissions_of(chain_.functions(0)) & kReject) != 0;
    witness.add_lapse(
        {tap::Lapse::Kind::kUnlogged, side, arrival.time, arrival.time, may_answer ? 2U : 1U, 1});
  }

  void leave(size_t point, const Datagram& datagram) {
    if (point <= kLastLink && !play(point, datagram)) deliver(point, datagram);
  }

  PathSettings path_ = reference_path();
  pb::Chain chain_;
  pb::ChainRecord record_;
  std::vector<sim::Process*> taps_;
};

}  // namespace cw::lab
