#pragma once

#include <string>

#include "lab/path/stage.h"

// The names and addresses of the lab's own network, which carries the packets when taps are in the kernel.
//
// A wire is a pair of veths, and the taps watch its end in the switch. Each server has one for each tap:
//
//     source     -> (tagger)  -> switch     -> link 0
//     link i     -> (witness) -> function i -> (witness) -> link i + 1
//     last link  -> (exit)    -> sink
//
// Links send from the switch. A link listens at the switch end of the wire before it, but for two. The last
// listens at the address of the exit's server. Link 0 listens at the far end of one more wire, which no tap
// watches: the kernel stamps a packet as it leaves a wire, and the checker needs a stamp from after the
// tagger.
namespace cw::lab {

inline constexpr uint16_t kWirePort = 4789;

struct Wire {
  static constexpr size_t kMostServers = size_t{1} << 19;

  size_t server = 0;  // Counted over all hosts.
  size_t number = 0;  // 0 is the tagger's; then come link 0's, the witnesses' and the exit's.

  // The wire by which packets come to a stage, if it begins on `server`.
  static Wire of(size_t server, Stage stage) { return {server, hop_of(stage + 1) + 1}; }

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
