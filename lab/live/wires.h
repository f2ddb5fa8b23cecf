#pragma once

#include <string>

#include "lab/station/stage.h"

// The names and addresses of the lab's own network, which carries the packets when taps are in the kernel.
//
// A wire is a pair of veths, and the taps watch its end in the switch. Each server has one for each function,
// one for its tagger and one for its exit:
//
//     source     -> (tagger)  -> link 0
//     link i     -> (witness) -> function i -> (witness) -> link i + 1
//     last link  -> (exit)    -> sink
//
// Sources and links send from the switch. A link listens at the switch end of the wire before it, but for
// two. The last listens at the address of the exit's server. Link 0 listens at the far end, where the kernel
// stamps a packet after the tagger has read the clock for it, as the checker needs.
namespace cw::lab {

inline constexpr uint16_t kWirePort = 4789;

struct Wire {
  static constexpr size_t kMostServers = size_t{1} << 19;

  size_t server = 0;  // Counted over all hosts.
  size_t number = 0;  // That of its tap: 0 for the tagger's, then the witnesses', then the exit's.

  // The wire by which packets come to a stage, if the tap there is on `server`.
  static Wire of(size_t server, Stage stage) { return {server, hop_of(stage + 1)}; }

  static bool is_at_far_end(Stage stage) { return stage == 0 || !is_link(stage); }

  std::string device() const;  // At both ends.
  std::string switch_address() const;
  std::string far_address() const;
  std::string servers_address() const;
  std::string servers_subnet() const;  // Holds that, and all the wires of its server.
};

// A host's address among the others, by its place in the list of hosts.
std::string overlay_address(size_t host);

}  // namespace cw::lab
