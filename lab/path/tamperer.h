#pragma once

#include <optional>
#include <vector>

#include "lab/traffic/random.h"

namespace cw::lab {

// A replay sends a copy of a packet; an inject, a new packet on its connection. A change to its envelope
// leaves its contents alone, and is a modification all the same.
enum class Attack : uint8_t { kDrop, kModify, kInject, kReroute, kReplay, kEnvelope };

inline std::vector<Attack> every_attack() {
  return {Attack::kDrop,    Attack::kModify, Attack::kInject,
          Attack::kReroute, Attack::kReplay, Attack::kEnvelope};
}

struct Tamper {
  Attack attack = Attack::kDrop;
  uint8_t hop = 0;  // The link on which it happens. A reroute goes around the function after that link.
};

struct TamperSettings {
  std::vector<Attack> attacks = {Attack::kDrop, Attack::kModify, Attack::kInject, Attack::kReroute,
                                 Attack::kReplay};
  double packets = 0;       // The share of all packets that are hit.
  double last_packets = 0;  // The share of connections whose last packet is.
  double connections = 0;   // The share of connections whose every packet is.
  double strays = 0;        // Packets a second injected on new connections, on idle chains too.

  bool any() const { return packets > 0 || last_packets > 0 || connections > 0 || strays > 0; }
};

// Chooses which packets to tamper with, how and where. To jam the timing as well, see LinkSettings.
class Tamperer {
 public:
  Tamperer(TamperSettings settings, size_t functions, uint64_t seed);

  // Call it once for each packet. `connection` is any number that names the packet's connection.
  std::optional<Tamper> choose(uint64_t connection, bool last);

  // The seconds until the next stray, which may be infinite, and the link that it appears on.
  double stray_gap();
  uint8_t stray_hop() { return random_.below(functions_ + 1); }

 private:
  Tamper draw(uint64_t bits) const;

  TamperSettings settings_;
  size_t functions_;
  uint64_t seed_;
  Random random_;
};

}  // namespace cw::lab
