#pragma once

#include <thread>

#include "lab/live/plan.h"
#include "os/udp_sender.h"

namespace cw::lab {

// Does all through a run what a link or a neighbour might, to make one server's taps report lapses that would
// cover its tampering. It sends each tap datagrams with wrong checksums and bursts of junk, and it has a
// chain whose next hop no tap can send to. None of that displaces a packet, so none of it may excuse one.
// Taps in the kernel send nothing. Its witnesses and its exit get the rest down their wires.
class Provoker {
 public:
  static constexpr const char* kTenant = "nuisance";

  // `model` is a chain through the server's taps.
  static Result<std::unique_ptr<Provoker>> open(const Plan& plan, size_t server, pb::ChainSpec model);

  const pb::ChainSpec& spec() const { return spec_; }

  // Wrong checksums need a raw socket, which needs root or a network namespace of the user's own.
  bool spoils_checksums() const { return raw_.get() >= 0; }

  void start();
  void stop() { thread_ = {}; }

 private:
  explicit Provoker(io::UdpSocket socket);

  void provoke(uint32_t turn);

  io::UdpSocket socket_;
  io::UdpSender sender_{socket_};
  io::Descriptor raw_;
  std::vector<io::Endpoint> taps_;
  pb::ChainSpec spec_;
  std::jthread thread_;
};

}  // namespace cw::lab
