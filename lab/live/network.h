#pragma once

#include "lab/live/plan.h"
#include "lab/live/veths.h"
#include "lab/live/wires.h"

namespace cw::lab {

// What carries the packets of one host's part of a plan. For inline taps that is the machine's own network.
//
// For taps in the kernel it is two new namespaces, joined by the wires of wires.h. One is the switch, which
// has the nodes and the links; the other has the sources, functions and sinks. The switches of a fleet are
// joined by a VXLAN device, whose socket is all that the machine's own network sees of them.
class Network {
 public:
  // Whether this process may lay one for taps in the kernel, attach them and time them.
  static Status kernel_permitted();

  // The calling thread is in the switch until it destroys the network. `plan` must outlive it.
  static Result<std::unique_ptr<Network>> lay(const Plan& plan, const std::string& host);

  const std::string& host() const { return host_; }

  // Those of a stage of one of this host's servers, or beside them if `any_port`.
  Result<StageSockets> open(size_t server, Stage stage, bool any_port = false) const;
  Result<std::vector<StageSockets>> open_station(size_t server) const;  // By stage.

 private:
  Network(const Plan& plan, std::string host) : plan_(plan), host_(std::move(host)) {}

  Result<io::UdpSocket> open_at(const HostPort& address, bool far_end) const;
  Status make_wires();
  Status lay_belt();
  Belt::Device end_of(Wire wire, bool far) const;
  Status join_other_hosts() const;

  const Plan& plan_;
  std::string host_;
  std::optional<Veths> wires_;  // The switch is the near side.
  std::unique_ptr<Belt> belt_;  // Unless the taggers are inline.
  std::optional<Namespace::Visit> in_switch_;
};

}  // namespace cw::lab
