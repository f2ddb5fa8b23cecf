#include "lab/forward/forward_chain.h"
#include "lab/forward/inline_runtime.h"
#include "lab/forward/slow_link.h"
#include "node/tap_pump.h"
#include "verify/service.h"

namespace cw::lab {
namespace {

constexpr Nanos kVerdictLimit = 10 * kSecond;

// What TLS, TCP and the wire add to each segment of a pull's answer.
constexpr size_t kSegmentBytes = 1400;
constexpr size_t kSegmentOverhead = SlowLink::kWireOverhead + 24 + 22 + 16;

// The verifier runs on the same thread as the taps. Its pulls are encoded and decoded, but cross no socket.
class WitnessedChain : public ForwardChain {
 public:
  explicit WitnessedChain(uint64_t seed)
      : runtime_(seed),
        tally_(runtime_),
        verifier_(runtime_, tally_),
        settings_(bench_chain(1, kForwardVni, seed)) {}

  Status build(const ForwardWiring& wiring) {
    Status made = add_tap(tap::Role::kTagger, *settings_.mutable_tagger());
    for (pb::Function& function : *settings_.mutable_functions()) {
      if (made) made = add_tap(tap::Role::kWitness, *function.mutable_witness());
    }
    if (made) made = add_tap(tap::Role::kExit, *settings_.mutable_exit());
    if (!made) return made;

    endpoints_["exit"] = wiring.last_link(endpoints_["exit"]);
    endpoints_["egress"] = wiring.egress;
    settings_.set_egress_address("egress");
    for (node::TapPump& pump : pumps_) {
      for (const auto& [name, endpoint] : endpoints_) pump.set_endpoint(name, endpoint);
      if (Status set = pump.set_chain(settings_); !set) return set;
    }
    verifier_.assign(settings_, 1, 1);
    return {};
  }

  io::Endpoint entrance() const override { return endpoints_.at("tagger"); }
  Nanos tail() const override { return kSecond; }
  uint64_t side_bytes() const override { return side_bytes_; }

  void turn() override {
    for (node::TapPump& pump : pumps_) pump.turn();
    runtime_.turn();
  }

  Result<uint64_t> finish(uint64_t packets) override {
    for (const Nanos end = io::monotonic_now() + kVerdictLimit;
         tally_.packets < packets && io::monotonic_now() < end;) {
      turn();
      io::wait_readable({}, io::monotonic_now() + kMillisecond);
    }
    if (const Status right = tally_.check(packets); !right) return right.error();
    return tally_.clean_packets;
  }

 private:
  Status add_tap(tap::Role role, pb::Tap& tap) {
    Result<io::UdpSocket> socket = io::UdpSocket::open(kAnyLoopbackPort);
    if (!socket) return socket.error();
    const std::string& name = tap.node();
    tap.set_packet_address(name);
    endpoints_[name] = socket->local();
    std::vector<io::UdpSocket> sockets;
    sockets.push_back(std::move(*socket));
    node::TapPump& pump =
        pumps_.emplace_back(tap::TapOptions{role, name, runtime_.random()}, std::move(sockets),
                            role == tap::Role::kWitness ? &function_ : nullptr);
    runtime_.serve_as(name);
    runtime_.serve(tap::kPull, [this, &pump, role](const std::string& request, const Runtime::Reply& reply) {
      reply(serve_pull(pump, role, request));
    });
    return {};
  }

  // The verifier shares the exit's host, so only the other taps' answers cross the last link.
  Result<std::string> serve_pull(node::TapPump& pump, tap::Role role, const std::string& request) {
    const Result<tap::Pull> pull = tap::decode_pull(request);
    if (!pull) return pull.error();
    const Result<tap::PullAnswer> answer = pump.pull(*pull);
    if (!answer) return answer.error();
    std::string bytes = tap::encode(*answer);
    if (role != tap::Role::kExit)
      side_bytes_ += bytes.size() + (bytes.size() / kSegmentBytes + 1) * kSegmentOverhead;
    return bytes;
  }

  PassEverything function_;
  std::deque<node::TapPump> pumps_;
  InlineRuntime runtime_;
  CountingSink tally_;
  verify::VerifierService verifier_;
  pb::Chain settings_;
  std::map<std::string, io::Endpoint> endpoints_;
  uint64_t side_bytes_ = 0;
};

}  // namespace

MadeChain make_witnessed_chain(const ForwardWiring& wiring) {
  auto chain = std::make_unique<WitnessedChain>(wiring.seed);
  if (const Status built = chain->build(wiring); !built) return built.error();
  return std::unique_ptr<ForwardChain>(std::move(chain));
}

}  // namespace cw::lab
