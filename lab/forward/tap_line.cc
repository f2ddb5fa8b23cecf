#include "lab/forward/tap_line.h"

namespace cw::lab {
namespace {

constexpr Nanos kLookForStopEvery = 50 * kMillisecond;

void reflect(const std::stop_token& stop, io::UdpSocket socket, io::Endpoint witness,
             std::atomic<Nanos>* cpu) {
  io::sharpen_timers();
  io::UdpSender sender(socket);
  const int fd = socket.fd();
  for (Nanos counted = 0; !stop.stop_requested();) {
    io::wait_readable({&fd, 1}, io::monotonic_now() + kLookForStopEvery);
    for (const io::Datagram& datagram : socket.receive()) sender.add(witness, datagram.bytes);
    sender.flush();
    const Nanos used = cpu_time();
    *cpu += used - std::exchange(counted, used);
  }
}

}  // namespace

Result<std::unique_ptr<TapLine>> TapLine::open(const TapLineSettings& settings, const io::Endpoint& egress) {
  std::unique_ptr<TapLine> line(new TapLine(settings.seed));
  pb::Chain wired = bench_chain(0, 0, 0);
  Status made = line->add_tap(settings, tap::Role::kTagger, *wired.mutable_tagger());
  for (pb::Function& function : *wired.mutable_functions()) {
    if (made) made = line->add_tap(settings, tap::Role::kWitness, *function.mutable_witness());
    if (made && !settings.linked) made = line->add_function(function);
  }
  if (made) made = line->add_tap(settings, tap::Role::kExit, *wired.mutable_exit());
  if (!made) return made.error();

  for (ChainId id = 1; id <= settings.chains; ++id) {
    pb::Chain chain = bench_chain(id, id, settings.seed);
    *chain.mutable_functions() = wired.functions();
    *chain.mutable_exit() = wired.exit();
    chain.set_egress_address(egress.text());
    for (const auto& tap : line->taps_) tap->set_chain(chain);
    line->verifier_.assign(chain, 1, 1);
  }
  for (const auto& tap : line->taps_) tap->stats();  // Waits for the settings to take effect.
  return line;
}

Status TapLine::add_tap(const TapLineSettings& settings, tap::Role role, pb::Tap& tap) {
  node::TapServerOptions options{.role = role, .node = tap.node(), .packet_listen = kAnyLoopbackPort};
  if (role != tap::Role::kExit) options.tick = settings.tick;
  if (role == tap::Role::kWitness && settings.linked) options.linked = &linked_function_;
  if (role == tap::Role::kWitness && !settings.linked) options.return_listen = kAnyLoopbackPort;
  runtime_.serve_as(tap.rpc_address());
  Result<std::unique_ptr<node::TapServer>> server = node::TapServer::open(runtime_, options);
  if (!server) return server.error();
  tap.set_packet_address((*server)->packet_endpoint().text());
  taps_.push_back(std::move(*server));
  return {};
}

Status TapLine::add_function(pb::Function& function) {
  Result<io::UdpSocket> socket = io::UdpSocket::open(kAnyLoopbackPort);
  if (!socket) return socket.error();
  function.set_address(socket->local().text());
  functions_.emplace_back(reflect, std::move(*socket), taps_.back()->return_endpoint(), &function_cpu_);
  return {};
}

node::PumpStats TapLine::pump_totals() {
  node::PumpStats totals;
  for (const auto& tap : taps_) {
    const node::PumpStats stats = tap->stats().pump;
    totals.sent += stats.sent;
    totals.sent_messages += stats.sent_messages;
    totals.overflows += stats.overflows;
    totals.turns += stats.turns;
  }
  return totals;
}

}  // namespace cw::lab
