#include "lab/forward/trial.h"

#include <optional>

#include "lab/forward/probe.h"
#include "lab/forward/slow_link.h"

namespace cw::lab {
namespace {

// The link's queue keeps it busy while this thread is off its CPU.
constexpr double kQueueSeconds = 0.03;
constexpr size_t kMostInFlight = 8192;
constexpr Nanos kTailGap = 300 * kMicrosecond;
constexpr Nanos kDrainLimit = 10 * kSecond;

class Trial {
 public:
  Trial(const TrialSettings& settings, Probe& probe, ForwardChain& chain, SlowLink* link)
      : settings_(settings), probe_(probe), chain_(chain), link_(link) {}

  Result<TrialResult> run() {
    if (Status warm = turn_for(settings_.duration / 10); !warm) return warm.error();
    const uint64_t received = probe_.received();
    const Nanos cpu = chain_cpu_ + chain_.side_cpu();
    const Nanos start = io::monotonic_now();
    if (Status ran = turn_for(settings_.duration); !ran) return ran.error();
    const Nanos spent = link_ != nullptr ? io::monotonic_now() - start : chain_cpu_ + chain_.side_cpu() - cpu;
    const double rate = static_cast<double>(probe_.received() - received) * kSecond / spent;

    if (Status drained = drain(); !drained) return drained.error();
    const Result<uint64_t> vouched = chain_.finish(probe_.sent());
    if (!vouched) return vouched.error();
    return TrialResult{rate, probe_.sent(), *vouched, side_bytes_};
  }

 private:
  size_t in_flight() const {
    if (link_ == nullptr) return kMostInFlight;
    const size_t wire_bits = 8 * (SlowLink::kWireOverhead + packet::kVxlanSize + Probe::kFrameBytes);
    return std::min<size_t>(kQueueSeconds * settings_.link_bits_per_second / wire_bits, kMostInFlight);
  }

  Status turn(size_t offered) {
    probe_.send(chain_.entrance(), offered, in_flight());
    const Nanos cpu = cpu_time();
    chain_.turn();
    chain_cpu_ += cpu_time() - cpu;
    const uint64_t earlier_side_bytes = std::exchange(side_bytes_, chain_.side_bytes());
    if (link_ != nullptr) {
      link_->occupy(side_bytes_ - earlier_side_bytes, io::monotonic_now());
      link_->turn();
    }
    return probe_.receive();
  }

  Status turn_for(Nanos duration) {
    for (const Nanos end = io::monotonic_now() + duration; io::monotonic_now() < end;) {
      if (Status right = turn(settings_.batch); !right) return right;
    }
    return {};
  }

  Status drain() {
    for (const Nanos end = io::monotonic_now() + chain_.tail(); io::monotonic_now() < end;) {
      if (Status right = turn(1); !right) return right;
      io::wait_readable({}, io::monotonic_now() + kTailGap);
    }
    for (const Nanos end = io::monotonic_now() + kDrainLimit; probe_.received() < probe_.sent();) {
      if (Status right = turn(0); !right) return right;
      if (io::monotonic_now() > end) {
        return fail(Code::kInvalid, "{} packets were lost", probe_.sent() - probe_.received());
      }
    }
    return {};
  }

  const TrialSettings& settings_;
  Probe& probe_;
  ForwardChain& chain_;
  SlowLink* link_;
  Nanos chain_cpu_ = 0;
  uint64_t side_bytes_ = 0;
};

}  // namespace

Result<TrialResult> run_trial(const TrialSettings& settings) {
  const auto links = ForwardLinks::lay(settings.veths, settings.link_bits_per_second > 0);
  if (!links) return links.error();
  Result<io::UdpSocket> probe_socket = (*links)->open(ForwardLinks::kProbe);
  if (!probe_socket) return probe_socket.error();
  Probe probe(std::move(*probe_socket), settings.seed);

  std::optional<SlowLink> link;
  if (settings.link_bits_per_second > 0) {
    Result<io::UdpSocket> link_socket = (*links)->open_slow_link();
    if (!link_socket) return link_socket.error();
    link.emplace(std::move(*link_socket), settings.link_bits_per_second);
  }
  const auto last_link = [&](const io::Endpoint& exit) { return link ? link->lead_to(exit) : exit; };
  const MadeChain chain = settings.make_chain({settings.seed, **links, probe.local(), last_link});
  if (!chain) return chain.error();
  return Trial(settings, probe, **chain, link ? &*link : nullptr).run();
}

}  // namespace cw::lab
