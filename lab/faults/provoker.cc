#include "lab/faults/provoker.h"

#include <linux/filter.h>

#include <boost/endian/conversion.hpp>

#include "lab/live/station_runner.h"
#include "lab/live/wires.h"
#include "lab/traffic/frame.h"
#include "packet/vxlan.h"

namespace cw::lab {
namespace {

constexpr uint32_t kFirstProvokedVni = 2'000'000;
constexpr uint32_t kUnknownVni = 3'000'000;
constexpr Nanos kTurn = 100 * kMillisecond;
constexpr int kJunkBurst = 32;
constexpr Offer kProvokingQuery{
    .src = 0xc6120001, .dest = 0xc6130001, .src_port = 1024, .dest_port = 53, .size = 200};

// The loopback network's broadcast address. The kernel refuses the send, so nothing leaves the machine.
std::string unreachable(uint16_t port) { return fmt::format("127.255.255.255:{}", port); }

}  // namespace

Provoker::Provoker(io::UdpSocket socket)
    : socket_(std::move(socket)), raw_(::socket(AF_INET, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_UDP)) {
  // A raw socket also gets a copy of every UDP datagram, unless a filter refuses them all.
  sock_filter refuse = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &refuse};
  if (spoils_checksums()) setsockopt(raw_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter);
}

Result<std::unique_ptr<Provoker>> Provoker::open(const Plan& plan, size_t server, pb::ChainSpec model) {
  const std::vector<size_t>& taps = plan.servers[server].taps;
  const bool on_wires = plan.shape.attach == Attach::kKernel;
  auto socket = io::UdpSocket::open(on_wires ? "0.0.0.0:0" : plan.settings.nodes[taps.front()].address(0));
  if (!socket) return socket.error();
  std::unique_ptr<Provoker> provoker(new Provoker(std::move(*socket)));
  for (size_t tap = on_wires ? 1 : 0; tap < taps.size(); ++tap) {
    const node::NodeSettings& node = plan.settings.nodes[taps[tap]];
    const auto endpoint =
        io::Endpoint::resolve(on_wires ? format_host_port(plan.stage_address(server, function_stage(tap - 1)))
                                       : node.address(node.packet_port));
    if (!endpoint) return endpoint.error();
    provoker->taps_.push_back(*endpoint);
  }

  pb::ChainSpec& spec = provoker->spec_ = std::move(model);
  spec.set_tenant(kTenant);
  spec.set_name("unroutable-" + plan.servers[server].name);
  spec.set_vni(kFirstProvokedVni + server);
  if (on_wires) {
    plan.set_points(spec, std::vector(plan.taps(), server), [](Stage) { return kWirePort; });
    return provoker;
  }
  uint16_t port = 4789;
  for (pb::FunctionSpec& function : *spec.mutable_functions()) function.set_via(unreachable(port++));
  spec.set_exit_via(unreachable(port++));
  spec.set_egress_address(unreachable(port));
  return provoker;
}

void Provoker::start() {
  thread_ = std::jthread([this](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "provoker");
    for (uint32_t turn = 0; !stop.stop_requested(); sleep_until(lab_now() + kTurn)) provoke(turn++);
  });
}

void Provoker::provoke(uint32_t turn) {
  constexpr size_t kUdpHeader = 8;
  std::array<uint8_t, kUdpHeader + packet::kVxlanSize + kProvokingQuery.size> whole{};
  const std::span<uint8_t> datagram = std::span(whole).subspan(kUdpHeader);
  write_frame(kProvokingQuery, turn, &datagram[packet::kVxlanSize]);
  for (io::Endpoint tap : taps_) {
    packet::write_vxlan(datagram.data(), kUnknownVni);
    for (int junk = 0; junk < kJunkBurst; ++junk) sender_.add(tap, datagram);
    packet::write_vxlan(datagram.data(), spec_.vni());
    sender_.add(tap, datagram);
    sender_.flush();
    if (!spoils_checksums()) continue;

    // One checksum in 65,536 is right by chance, and then it is just one more packet of this chain.
    for (size_t field = 0;
         const uint16_t value : {socket_.local().port(), tap.port(), uint16_t{whole.size()}, uint16_t{1}})
      boost::endian::store_big_u16(&whole[2 * field++], value);
    tap.address.sin6_port = 0;
    sendto(raw_.get(), whole.data(), whole.size(), 0, reinterpret_cast<const sockaddr*>(&tap.address),
           tap.size());
  }
}

}  // namespace cw::lab
