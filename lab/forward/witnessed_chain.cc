#include "lab/forward/forward_chain.h"
#include "lab/forward/inline_runtime.h"
#include "lab/forward/slow_link.h"
#include "tapd/tap_pump.h"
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

  Status build_inline(const ForwardWiring& wiring) {
    if (Status added = add_taps(wiring); !added) return added;
    endpoints_["exit"] = wiring.last_link(endpoints_["exit"]);
    endpoints_["egress"] = wiring.egress;
    settings_.set_egress_address("egress");
    return start();
  }

  Status build_watching(const ForwardWiring& wiring) {
    MadeChain plain = make_plain_chain(wiring);
    if (!plain) return plain.error();
    watched_ = std::move(*plain);
    settings_.mutable_tagger()->add_points(ForwardLinks::point_after(0));
    for (size_t hop = 1; pb::Function & function : *settings_.mutable_functions()) {
      function.mutable_witness()->add_points(wiring.links.point_before(hop));
      function.mutable_witness()->add_return_points(ForwardLinks::point_after(hop++));
    }
    settings_.mutable_exit()->add_points(wiring.links.point_before(ForwardLinks::kExit));
    if (Status added = add_taps(wiring); !added) return added;
    return start();
  }

  io::Endpoint entrance() const override { return watched_ ? watched_->entrance() : endpoints_.at("tagger"); }
  Nanos side_cpu() const override { return cpu_time(CLOCK_PROCESS_CPUTIME_ID) - cpu_time(); }
  Nanos tail() const override { return kSecond; }
  uint64_t side_bytes() const override { return side_bytes_; }

  // A tap in the kernel has its turn when a server's would: for a filling ring, a deadline or a pull.
  void turn() override {
    if (watched_) watched_->turn();
    const uint32_t woken = watched_ ? io::wait_readable(rings_, 0) : UINT32_MAX;
    for (size_t i = 0; i < pumps_.size(); ++i) {
      if ((woken >> i & 1) == 0 && pumps_[i].next_deadline() > io::monotonic_now()) continue;
      while (!pumps_[i].turn().drained && watched_) {
      }
    }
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
  Status add_taps(const ForwardWiring& wiring) {
    Status made = add_tap(tap::Role::kTagger, *settings_.mutable_tagger(), wiring);
    for (pb::Function& function : *settings_.mutable_functions()) {
      if (made) made = add_tap(tap::Role::kWitness, *function.mutable_witness(), wiring);
    }
    return made ? add_tap(tap::Role::kExit, *settings_.mutable_exit(), wiring) : made;
  }

  Status start() {
    for (node::TapPump& pump : pumps_) {
      for (const auto& [name, endpoint] : endpoints_) pump.set_endpoint(name, endpoint);
      if (Status set = pump.set_chain(settings_); !set) return set;
      if (const std::string trouble = pump.stats().kernel.trouble; !trouble.empty())
        return Error{Code::kIo, trouble};
    }
    verifier_.assign(settings_, 1, 1);
    return {};
  }

  // A tap in the kernel has a socket too, which gets nothing.
  Status add_tap(tap::Role role, pb::Tap& tap, const ForwardWiring& wiring) {
    Result<io::UdpSocket> socket =
        watched_ ? io::UdpSocket::open(kAnyLoopbackPort) : wiring.links.open(pumps_.size());
    if (!socket) return socket.error();
    const std::string& name = tap.node();
    auto watcher = watched_ ? kernel::Watcher::open({.role = role, .node = name, .adds_clsact = true})
                            : std::unique_ptr<kernel::Watcher>();
    if (!watcher) return watcher.error();
    if (*watcher) rings_.push_back((*watcher)->fd());
    tap.set_packet_address(name);
    endpoints_[name] = socket->local();
    std::vector<io::UdpSocket> sockets;
    sockets.push_back(std::move(*socket));
    node::TapPump& pump = pumps_.emplace_back(
        tap::TapOptions{role, name, runtime_.random()}, std::move(sockets),
        role == tap::Role::kWitness && !watched_ ? &function_ : nullptr, std::move(*watcher));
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
  std::unique_ptr<ForwardChain> watched_;  // Null if the taps forward.
  std::vector<int> rings_;
  std::deque<node::TapPump> pumps_;
  InlineRuntime runtime_;
  CountingSink tally_;
  verify::VerifierService verifier_;
  pb::Chain settings_;
  std::map<std::string, io::Endpoint> endpoints_;
  uint64_t side_bytes_ = 0;
};

MadeChain make(const ForwardWiring& wiring, Status (WitnessedChain::*build)(const ForwardWiring&)) {
  auto chain = std::make_unique<WitnessedChain>(wiring.seed);
  if (const Status built = (*chain.*build)(wiring); !built) return built.error();
  return std::unique_ptr<ForwardChain>(std::move(chain));
}

}  // namespace

MadeChain make_witnessed_chain(const ForwardWiring& wiring) {
  return make(wiring, &WitnessedChain::build_inline);
}
MadeChain make_watched_chain(const ForwardWiring& wiring) {
  return make(wiring, &WitnessedChain::build_watching);
}

}  // namespace cw::lab
