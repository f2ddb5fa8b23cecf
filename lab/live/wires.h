#pragma once

#include <string>

#include "lab/station/stage.h"

// The names and addresses of the lab's own network, which carries the packets when taps are in the kernel.
//
// Each server has a wire, a pair of veths, to its tenant and one to each function. The taps watch a wire's
// switch end. The link that begins there listens at that end, and the sink or function at the far end. Only a
// chain's last link listens elsewhere: at the address of the exit's server.
//
//     tenant's wire:    source -> (tagger) -> link 0          last link -> (exit) -> sink
//     function's wire:  link i -> (witness) -> function i -> (witness) -> link i + 1
namespace cw::lab {

inline constexpr uint16_t kWirePort = 4789;

struct Wire {
  static constexpr size_t kMostServers = size_t{1} << 19;

  size_t server = 0;  // Counted over all hosts.
  size_t number = 0;  // 0 is the tenant's; then come the functions'.

  // The wire by which packets come to a stage, if the tap there is on `server`.
  static Wire of(size_t server, Stage stage, size_t functions) {
    return {server, stage == sink_stage(functions) ? 0 : hop_of(stage + 1)};
  }

  std::string device() const;  // At both ends.
  std::string switch_address() const;
  std::string far_address() const;
  std::string servers_address() const;
  std::string servers_subnet() const;  // Holds that, and all the wires of its server.
};

// A host's address among the others, by its place in the list of hosts.
std::string overlay_address(size_t host);

}  // namespace cw::lab
