#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "lab/live/network.h"
#include "os/udp_sender.h"

namespace cw::lab {

// 500 DNS queries a second on a chain of its own, through one server's taps and no station: an inline witness
// is its own function, and past taps in the kernel the probe passes the packets on. Its gaps show when the
// taps forwarded nothing. Nobody tampers with it. It also carries the flood.
class Probe {
 public:
  static constexpr const char* kTenant = "neighbour";
  static constexpr double kFloodRate = 200'000;

  using Arrival = std::function<void(Nanos sent, Nanos arrived)>;  // Runs on the probe's thread.

  static Result<std::unique_ptr<Probe>> open(const Plan& plan, const Network& network, size_t server);

  const pb::ChainSpec& spec() const { return spec_; }

  void start(Arrival on_arrival);
  void stop() { thread_ = {}; }

  // Adds kFloodRate one-packet connections a second, or stops doing so.
  void set_flood(bool on) { flooding_ = on; }
  uint64_t flooded() const { return flooded_; }

 private:
  struct Hop {
    StageSockets sockets;
    io::Endpoint next;
    io::UdpSender sender{sockets.out()};
  };

  Probe() = default;

  Status stand_inline(const Plan& plan, size_t server);
  Status stand_on_wires(const Plan& plan, const Network& network, size_t server);
  void pass_on();
  void send(const Offer& offer, uint32_t serial);
  void flood(Nanos length);
  void run(const Arrival& on_arrival, const std::stop_token& stop);

  std::deque<Hop> hops_;  // The last is the sink, from which the source sends.
  pb::ChainSpec spec_;
  std::atomic<bool> flooding_ = false;
  std::atomic<uint64_t> flooded_ = 0;
  std::jthread thread_;
};

}  // namespace cw::lab
