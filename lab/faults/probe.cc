#include "lab/faults/probe.h"

#include <ranges>

#include "lab/live/station_runner.h"
#include "lab/traffic/frame.h"
#include "packet/vxlan.h"

namespace cw::lab {
namespace {

constexpr uint32_t kFirstVni = 1'000'000;
constexpr Nanos kTick = 2 * kMillisecond;
constexpr Nanos kFloodTick = 250 * kMicrosecond;
constexpr Nanos kMostCatchingUp = 50 * kMillisecond;
constexpr uint32_t kClients = 0xc6120000;  // 198.18.0.0/16
constexpr uint32_t kServer = 0xc6130001;
constexpr uint32_t kPorts = 60'000;
constexpr Offer kQuery{.src = kClients, .dest = kServer, .src_port = 1024, .dest_port = 53, .size = 142};

}  // namespace

Result<std::unique_ptr<Probe>> Probe::open(const Plan& plan, const Network& network, size_t server) {
  const std::vector<size_t>& taps = plan.servers[server].taps;
  std::unique_ptr<Probe> probe(new Probe());
  pb::ChainSpec& spec = probe->spec_;
  spec.set_tenant(kTenant);
  spec.set_name("probe-" + plan.servers[server].name);
  spec.set_vni(kFirstVni + server);
  spec.set_tagger(plan.settings.nodes[taps.front()].name);
  for (size_t i = 0; i < plan.path.functions.size(); ++i) {
    pb::FunctionSpec& function = *spec.add_functions();
    function.set_name(plan.path.functions[i].name);
    function.set_witness(plan.settings.nodes[taps[i + 1]].name);
  }
  spec.set_exit(plan.settings.nodes[taps.back()].name);
  const Status stood = plan.shape.attach == Attach::kKernel ? probe->stand_on_wires(plan, network, server)
                                                            : probe->stand_inline(plan, server);
  if (!stood) return stood.error();
  return probe;
}

Status Probe::stand_inline(const Plan& plan, size_t server) {
  const std::vector<size_t>& taps = plan.servers[server].taps;
  const node::NodeSettings& tagger = plan.settings.nodes[taps.front()];
  auto socket = io::UdpSocket::open(tagger.address(0));
  const auto entrance = socket ? io::Endpoint::resolve(tagger.address(tagger.packet_port)) : socket.error();
  if (!entrance) return entrance.error();
  for (int i = 0; i < spec_.functions_size(); ++i) {
    const node::NodeSettings& witness = plan.settings.nodes[taps[i + 1]];
    spec_.mutable_functions(i)->set_address(witness.address(witness.return_port));
  }
  spec_.set_egress_address(socket->local().text());
  hops_.push_back({{std::move(*socket)}, *entrance});
  return {};
}

Status Probe::stand_on_wires(const Plan& plan, const Network& network, size_t server) {
  auto sockets =
      open_stages(plan.path.functions.size(), [&](Stage stage) { return network.open(server, stage, true); });
  if (!sockets) return sockets.error();
  const auto port_of = [&](Stage stage) { return (*sockets)[stage].in.local().port(); };
  plan.set_points(spec_, std::vector(plan.taps(), server), port_of);
  const io::Endpoint entrance = sockets->front().in.local();
  for (size_t stage = 0; stage < sockets->size(); ++stage) {
    const io::Endpoint next = stage + 1 < sockets->size() ? (*sockets)[stage + 1].in.local() : entrance;
    hops_.push_back({std::move((*sockets)[stage]), next});
  }
  return {};
}

void Probe::pass_on() {
  for (Hop& hop : hops_ | std::views::take(hops_.size() - 1)) {
    do {
      for (const io::Datagram& datagram : hop.sockets.in.receive()) hop.sender.add(hop.next, datagram.bytes);
      hop.sender.flush();
    } while (!hop.sockets.in.drained());
  }
}

void Probe::start(Arrival on_arrival) {
  thread_ = std::jthread(
      [this, on_arrival = std::move(on_arrival)](const std::stop_token& stop) { run(on_arrival, stop); });
}

void Probe::send(const Offer& offer, uint32_t serial) {
  std::array<uint8_t, packet::kVxlanSize + kQuery.size> datagram{};
  packet::write_vxlan(datagram.data(), spec_.vni());
  write_frame(offer, serial, &datagram[packet::kVxlanSize]);
  hops_.back().sender.add(hops_.back().next, Bytes(datagram).first(packet::kVxlanSize + offer.size));
}

void Probe::flood(Nanos length) {
  for (auto left = std::llround(kFloodRate * length / kSecond); left > 0; --left) {
    const uint64_t number = flooded_++;
    send({.src = static_cast<uint32_t>(kClients + 1 + number / kPorts),
          .dest = kServer,
          .src_port = static_cast<uint16_t>(1024 + number % kPorts),
          .dest_port = 53,
          .size = 78},
         0);
  }
}

// A packet's serial is the millisecond at which it was sent.
void Probe::run(const Arrival& on_arrival, const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "probe");
  const Nanos began = lab_now();
  const Nanos wall_offset = began - io::monotonic_now();
  for (Nanos before = began, next_query = began; !stop.stop_requested();) {
    const Nanos now = lab_now();
    if (now >= next_query) {
      Offer query = kQuery;
      query.src_port += (now - began) / kMillisecond % kPorts;
      send(query, (now - began) / kMillisecond);
      next_query = now + kTick;
    }
    if (flooding_) flood(std::min(now - before, kMostCatchingUp));
    before = now;
    hops_.back().sender.flush();
    pass_on();
    io::UdpSocket& sink = hops_.back().sockets.in;
    do {
      for (const io::Datagram& datagram : sink.receive()) {
        if (datagram.bytes.size() != packet::kVxlanSize + kQuery.size) continue;
        on_arrival(began + serial_of(datagram.bytes.subspan(packet::kVxlanSize)) * kMillisecond,
                   datagram.time + wall_offset);
      }
    } while (!sink.drained());
    if (flooding_ || hops_.size() == 1) {
      sleep_until(flooding_ ? now + kFloodTick : next_query);
    } else {
      io::wait_readable(std::array{hops_.front().sockets.in.fd()},
                        next_query - wall_offset);  // For held packets.
    }
  }
}

}  // namespace cw::lab
