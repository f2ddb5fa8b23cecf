#pragma once

#include "tap/namer.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab {

// A chain whose taps are all in the kernel, and shed the shares that the test asks for.
class SharingChain : public PlayedChain {
 public:
  static constexpr Nanos kTendEvery = 66 * kMillisecond;

  explicit SharingChain(uint64_t seed = 1, const std::vector<std::string>& allowed = {})
      : PlayedChain(seed, allowed, watch_in_kernel) {
    tend();
    world.run_for(30 * kSecond);  // Until the firewall can have no packet from before the chain began.
  }

  // The tap logs only that part of the packets. With a high `rate` it may name a huge connection.
  void keep(size_t place, double part, double rate = 1000) {
    parts_.at(place) = part;
    tap_at(place).keep(1, part, rate);
  }

  tap::Tap& tap_at(size_t place) { return tap(place).program<SimTap>()->tap(); }
  ShedShare share(size_t place) { return tap_at(place).shed_plan(1).share; }

  // By the key that the tap has.
  Tag tag(size_t place, const Datagram& datagram) {
    const Key key = *Key::from_bytes(settings().key());
    hashes_.try_emplace(tap::Namer::key_print_of(packet::Digester(key)), key);
    const packet::Parsed parsed = packet::parse(Bytes(datagram).subspan(packet::kVxlanSize));
    return hashes_.at(tap_at(place).shed_plan(1).key_print)(packet::Digester::connection_of(parsed));
  }
  bool sheds(size_t place, const Datagram& datagram) { return share(place).has(tag(place, datagram)); }

  void give_up_backlog() {
    verifier->after(0, [this] { verifier->program<SimVerifier>()->service.give_up_backlog(1); });
  }

 private:
  static void watch_in_kernel(pb::Chain& settings) {
    settings.set_edition(tap::kSheddingEdition);
    settings.mutable_tagger()->add_points("a:rx");
    for (pb::Function& function : *settings.mutable_functions()) {
      function.mutable_witness()->add_points("b:tx");
      function.mutable_witness()->add_points("b:rx");
    }
    settings.mutable_exit()->add_points("c:tx");
  }

  // As a KernelShedding would.
  void tend() {
    for (size_t place = 0; place <= kExit; ++place) {
      tap_at(place).measure(1);
      if (parts_.at(place) < 1) tap_at(place).join_others(1, tap(place).now());
      tap_at(place).tend_filters(tap(place).now(), true);
      tap_at(place).watched_through(tap(place).now(), tap(place).now());
    }
    world.after(kTendEvery, [this] { tend(); });
  }

  std::array<double, kExit + 1> parts_{1, 1, 1, 1, 1};
  std::map<uint32_t, packet::TagHash> hashes_;  // By key print.
};

}  // namespace cw::lab
