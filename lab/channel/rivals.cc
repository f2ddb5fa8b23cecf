#include "lab/channel/rivals.h"

#include <bit>

namespace cw::lab::channel {
namespace {

constexpr int kMacBits = 32;
constexpr uint64_t kBchGenerator = 01033500423;
constexpr int kBchCheckBits = 27;
constexpr int kBchCorrects = 5;

// One steady flow over a path that loses nothing.
class Channel {
 public:
  Channel(const Scenario& scenario, double rate, uint64_t seed)
      : scenario_(scenario),
        seed_(seed),
        traffic_(steady_traffic(rate, 1, seed)),
        path_(reference_path(lossless(scenario.path)), rate, seed) {}

  Nanos next() { return traffic_()->time; }

  // When a packet that is due to leave at `time` reaches the exit.
  Nanos cross(Nanos time) {
    const Nanos tick = std::max<Nanos>(scenario_.tick, 1);
    left_ = std::max(left_, (time + tick - 1) / tick * tick);
    return on_other_clock(path_.cross(left_).times.back(), scenario_.drift_ppm, seed_);
  }

 private:
  static PathConditions lossless(PathConditions path) {
    path.loss = path.firewall_drops = path.ips_drops = 0;
    return path;
  }

  const Scenario& scenario_;
  uint64_t seed_;
  Traffic traffic_;
  Path path_;
  Nanos left_ = 0;
};

// Makes each gap, modulo the period, 0 or half a period. Returns the bits that the exit reads.
uint64_t send_hard(Channel& channel, Nanos period, uint64_t word, int bits) {
  Nanos sent = channel.next();
  Nanos received = channel.cross(sent);
  uint64_t read = 0;
  for (int bit = 0; bit < bits; ++bit) {
    const Nanos arrival = channel.next();
    const Nanos target = sent + static_cast<Nanos>(word >> bit & 1) * period / 2;
    sent = arrival + ((target - arrival) % period + period) % period;
    const Nanos exit = channel.cross(sent);
    const Nanos gap = exit - std::exchange(received, exit);
    read |= static_cast<uint64_t>((gap + period / 4) % period >= period / 2) << bit;
  }
  return read;
}

bool send(Rival rival, Channel& channel, const Scenario& scenario, Random& random) {
  const Nanos period = scenario.max_delay - scenario.tick;
  const uint32_t mac = random.bits();
  switch (rival) {
    case Rival::kNaive:
      return send_hard(channel, period, mac, kMacBits) == mac;
    case Rival::kBch: {
      // A bounded-distance decoder gives this MAC exactly when the word read is that near to its codeword.
      const uint64_t word = bch_encode(mac);
      return std::popcount(send_hard(channel, period, word, kMacBits + kBchCheckBits) ^ word) <= kBchCorrects;
    }
  }
  return false;
}

}  // namespace

uint64_t bch_encode(uint32_t mac) {
  uint64_t word = 0;
  for (int bit = 0; bit < kMacBits; ++bit) word ^= (mac >> bit & 1) * (kBchGenerator << bit);
  return word;
}

double failure_share(Rival rival, const Scenario& scenario, double rate, uint64_t macs, uint64_t seed) {
  Channel channel(scenario, rate, seed);
  Random random(scramble(seed, 4));
  uint64_t failed = 0;
  for (uint64_t i = 0; i < macs; ++i) failed += !send(rival, channel, scenario, random);
  return Figures::share(failed, macs);
}

}  // namespace cw::lab::channel
