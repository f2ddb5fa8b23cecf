#include "lab/live/network.h"

#include <net/if.h>

#include "base/text.h"
#include "kernel/program.h"
#include "lab/live/cost_meter.h"
#include "lab/live/wires.h"

namespace cw::lab {
namespace {

constexpr int kOverlayHeaders = 50;
constexpr int kTcpHeaders = 40;

std::string overlay_mac(size_t host) {
  return fmt::format("02:01:00:{:02x}:{:02x}:{:02x}", host >> 16 & 255, host >> 8 & 255, host & 255);
}

// Each host has its own, so that a fleet can be rehearsed on one machine.
uint16_t overlay_port(const Shape& shape, size_t host) { return shape.first_port + host; }

// How the machine's own network reaches another host.
struct Underlay {
  std::string address;
  int mtu = 0;
};

Result<Underlay> find_underlay(const std::string& host) {
  const auto endpoint = io::Endpoint::resolve(format_host_port({host, kWirePort}));
  if (!endpoint) return endpoint.error();
  const io::Descriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  Underlay underlay{parse_host_port(endpoint->text())->host};
  socklen_t size = sizeof underlay.mtu;
  if (connect(probe.get(), reinterpret_cast<const sockaddr*>(&endpoint->address), endpoint->size()) != 0 ||
      getsockopt(probe.get(), SOL_IP, IP_MTU, &underlay.mtu, &size) != 0) {
    return fail(Code::kUnavailable, "cannot reach {} over IPv4: {}", host,
                std::generic_category().message(errno));
  }
  return underlay;
}

}  // namespace

Status Network::kernel_permitted() {
  if (Status permitted = kernel::permitted(); !permitted) return permitted;
  if (time_kernel_programs().get() < 0) return fail(Code::kDenied, "kernel programs cannot be timed");
  const Result<Namespace> trial = Namespace::make();
  return trial ? Status() : trial.error();
}

Result<std::unique_ptr<Network>> Network::lay(const Plan& plan, const std::string& host) {
  std::unique_ptr<Network> network(new Network(plan, host));
  if (plan.shape.attach == Attach::kInline) return network;
  if (Status made = network->make_wires(); !made) return made.error();
  if (Status laid = plan.shape.inline_taggers ? Status() : network->lay_belt(); !laid) return laid.error();
  if (Status joined = plan.shape.has_overlay() ? network->join_other_hosts() : Status(); !joined)
    return joined.error();
  network->in_switch_.emplace(network->wires_->near);
  return network;
}

Status Network::make_wires() {
  std::vector<Veth> veths{Belt::trigger()};
  std::string addresses;
  for (size_t server = 0; server < plan_.servers.size(); ++server) {
    if (plan_.servers[server].host != host_) continue;
    for (Wire wire{server}; wire.number <= plan_.taps(); ++wire.number)
      veths.push_back({wire.device(), wire.switch_address(), wire.far_address()});
    addresses +=
        fmt::format("address add {}/32 dev {}\n", Wire{server}.servers_address(), Wire{server}.device());
  }
  Result<Veths> laid = Veths::lay(veths);
  if (!laid) return laid.error();
  const Namespace::Visit visit(wires_.emplace(std::move(*laid)).near);
  return run_batch("ip", addresses);
}

Belt::Device Network::end_of(Wire wire, bool far) const {
  const Namespace::Visit visit(far ? wires_->far : wires_->near);
  return {static_cast<int>(if_nametoindex(wire.device().c_str())), far};
}

Status Network::lay_belt() {
  Result<std::unique_ptr<Belt>> belt = Belt::lay(*wires_);
  if (!belt) return belt.error();
  belt_ = std::move(*belt);
  for (size_t server = 0; server < plan_.servers.size(); ++server) {
    if (plan_.servers[server].host != host_) continue;
    for (Stage stage = 0; stage <= sink_stage(plan_.path.functions.size()); ++stage) {
      Status done = belt_->listen_at(end_of(Wire::of(server, stage), Wire::is_at_far_end(stage)));
      if (!done) return done;
    }
  }
  return {};
}

// A VXLAN device keeps its socket in the namespace from which it was made. It fragments what the machine's
// network cannot carry whole, which TCP avoids. The locked MTU keeps senders from doing so in sight of the
// taps.
Status Network::join_other_hosts() const {
  const Shape& shape = plan_.shape;
  const size_t own = shape.place_of(host_);
  std::string routes =
      fmt::format("address add {}/32 dev overlay\nlink set overlay up\n", overlay_address(own));
  std::string tunnels;
  for (size_t host = 0; host < shape.hosts.size(); ++host) {
    if (host == own) continue;
    const Result<Underlay> underlay = find_underlay(shape.hosts[host]);
    if (!underlay) return underlay.error();
    routes +=
        fmt::format("neighbour add {} lladdr {} dev overlay\n", overlay_address(host), overlay_mac(host));
    routes += fmt::format("route add {} dev overlay advmss {}\n", overlay_address(host),
                          std::min(underlay->mtu, kVethMtu) - kOverlayHeaders - kTcpHeaders);
    tunnels += fmt::format("fdb add {} dev overlay dst {} port {}\n", overlay_mac(host), underlay->address,
                           overlay_port(shape, host));
  }
  for (size_t server = 0; server < plan_.servers.size(); ++server) {
    const std::string& host = plan_.servers[server].host;
    if (host == host_) continue;
    routes += fmt::format("route add {} via {} dev overlay mtu lock {}\n", Wire{server}.servers_subnet(),
                          plan_.node_address(host), kVethMtu);
  }
  Status done = run_batch(
      "ip",
      fmt::format("link add name overlay address {} mtu {} netns {} type vxlan id 1 dstport {} nolearning\n",
                  overlay_mac(own), kVethMtu, wires_->near.path(), overlay_port(shape, own)));
  const Namespace::Visit visit(wires_->near);
  if (done) done = run_batch("ip", routes);
  return done ? run_batch("bridge", tunnels) : done;
}

Result<io::UdpSocket> Network::open_at(const HostPort& address, bool far_end) const {
  std::optional<Namespace::Visit> visit;
  if (wires_) visit.emplace(far_end ? wires_->far : wires_->near);
  return io::UdpSocket::open(format_host_port(address));
}

Result<StageSockets> Network::open(size_t server, Stage stage, bool any_port) const {
  HostPort address = plan_.stage_address(server, stage);
  if (any_port) address.port = 0;
  if (!wires_) address.host = plan_.servers[server].listen;
  auto in = open_at(address, Wire::is_at_far_end(stage));
  if (!in) return in.error();
  StageSockets sockets{std::move(*in)};
  sockets.belt = belt_.get();
  if (!wires_ || !Wire::is_at_far_end(stage)) return sockets;
  sockets.reached_by = end_of(Wire::of(server, stage), false);

  const bool source = stage == sink_stage(plan_.path.functions.size());
  const Wire wire = source ? Wire{server} : Wire::of(server, stage);
  if (source || stage == 0) {
    auto out = open_at({source ? wire.far_address() : wire.switch_address(), 0}, source);
    if (!out) return out.error();
    sockets.other_out = std::move(*out);
    if (!source) return sockets;
  }

  // Whatever a source or function sends goes up its own wire.
  sockets.sends_by = end_of(wire, true);
  const uint32_t index = htonl(sockets.sends_by->interface);
  if (setsockopt(sockets.out().sending_fd(), SOL_IP, IP_UNICAST_IF, &index, sizeof index) != 0)
    return fail(Code::kIo, "cannot send on {}: {}", wire.device(), std::generic_category().message(errno));
  return sockets;
}

Result<std::vector<StageSockets>> Network::open_station(size_t server) const {
  return open_stages(plan_.path.functions.size(), [&](Stage stage) { return open(server, stage); });
}

}  // namespace cw::lab
