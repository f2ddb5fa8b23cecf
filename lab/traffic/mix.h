#pragma once

#include <map>
#include <queue>
#include <string>
#include <vector>

#include "base/connection.h"
#include "base/time.h"
#include "lab/traffic/random.h"

namespace cw::lab {

enum class Application : uint8_t { kDns, kRtp, kTcp };

// A made-up packet before it has bytes; lab/traffic/frame.h gives it those. Addresses are in
// 198.18.0.0/15, which is set aside for benchmarks.
struct Offer {
  Nanos time = 0;
  uint32_t src = 0;
  uint32_t dest = 0;
  uint16_t src_port = 0;
  uint16_t dest_port = 0;
  uint16_t size = 0;  // Of the Ethernet frame.
  Application application = Application::kDns;
  bool last = false;  // No more packets follow on its connection.

  Connection connection() const;
};

// Shares of a chain's packets. The defaults are the reference mix.
struct Shares {
  double dns = 0.35;
  double rtp = 0.35;
  double tcp = 0.30;
  double tunnel = 0;
  double paced = 0;
  double bulk = 0;

  bool operator==(const Shares&) const = default;
};

// "mix" is the reference; the others are "dns", "tunnel", "paced" and "bulk", which is among short transfers.
const std::map<std::string, Shares>& named_mixes();

inline constexpr double kReferenceChainRate = 625;
inline constexpr double kMaxChainRate = 500'000;

// The packets a second of each of `chains` chains, busiest first. A fifth are idle, 30% carry 1 to 20,
// and the rest follow Zipf's law with exponent 1.1, up to `cap`, so that all add up to `total`.
std::vector<double> chain_rates(size_t chains, double total, uint64_t seed, double cap = kMaxChainRate);

// One chain's traffic, from time 0 on, at a mean of `rate` packets a second:
//   DNS  single packets at random times, each on a new connection;
//   RTP  calls of 50 packets a second, which start, fall silent now and then, and end;
//   TCP  transfers of heavy-tailed length, in bursts that double each round trip. Two in three carry
//        full segments and the rest only acknowledgements.
// And outside the reference mix, on one connection each:
//   tunnel  packets at random times, in heavy-tailed spells that are on for half of the time;
//   paced   a transfer that never ends, in evenly spaced pairs of segments;
//   bulk    another, in one burst for each round trip of 20 ms.
class Mix {
 public:
  Mix(double rate, uint64_t seed, Shares shares = {});

  // kForever on an idle chain.
  Nanos next_time() const { return due_.empty() ? kForever : due_.top().first; }

  // Requires next_time() != kForever.
  Offer next();

 private:
  enum class Pattern : uint8_t { kReference, kTunnel, kPaced, kBulk };

  struct Sender {
    Offer offer;              // Its next packet.
    uint32_t left = 0;        // Packets, that one included.
    uint32_t burst_left = 0;  // Until a call falls silent, or a transfer waits a round trip.
    uint32_t window = 0;
    Nanos round_trip = 0;
    bool begun = false;  // Its first packet begins the wait for the application's next connection.
    Pattern pattern = Pattern::kReference;
    Nanos gap = 0;       // Of the other patterns: the mean time between packets.
    Nanos on_until = 0;  // Of a tunnel.
  };

  void open(Application application, Nanos time, bool begun);
  void open_next(Application application, Nanos after);
  void open_endless(Pattern pattern, double rate);
  void step_endless(Sender& sender);
  void plan_call(Sender& call);
  void plan_transfer(Sender& transfer);
  void step(Sender& sender);

  using Due = std::pair<Nanos, uint32_t>;

  Random random_;
  std::array<double, 3> opening_gaps_{};  // Mean nanoseconds between connections, by application.
  uint64_t connections_;
  std::vector<Sender> senders_;
  std::vector<uint32_t> free_senders_;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> due_;
};

}  // namespace cw::lab
