#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "io/udp_sender.h"
#include "lab/live/plan.h"

namespace cw::lab {

// 500 DNS queries a second on a chain of its own, through one server's taps and no station: each witness is
// its own function. Its gaps show when the taps forwarded nothing. Nobody tampers with it. It also carries
// the flood.
class Probe {
 public:
  static constexpr const char* kTenant = "neighbour";
  static constexpr double kFloodRate = 200'000;

  using Arrival = std::function<void(Nanos sent, Nanos arrived)>;  // Runs on the probe's thread.

  static Result<std::unique_ptr<Probe>> open(const Plan& plan, size_t server);

  const pb::ChainSpec& spec() const { return spec_; }

  void start(Arrival on_arrival);
  void stop() { thread_ = {}; }

  // Adds kFloodRate one-packet connections a second, or stops doing so.
  void set_flood(bool on) { flooding_ = on; }
  uint64_t flooded() const { return flooded_; }

 private:
  Probe(io::UdpSocket socket, const io::Endpoint& tagger) : socket_(std::move(socket)), tagger_(tagger) {}

  void send(const Offer& offer, uint32_t serial);
  void flood(Nanos length);
  void run(const Arrival& on_arrival, const std::stop_token& stop);

  io::UdpSocket socket_;
  io::UdpSender sender_{socket_};
  io::Endpoint tagger_;
  pb::ChainSpec spec_;
  std::atomic<bool> flooding_ = false;
  std::atomic<uint64_t> flooded_ = 0;
  std::jthread thread_;
};

}  // namespace cw::lab
