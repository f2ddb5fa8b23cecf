#include "lab/channel/rivals.h"

#include <bit>

#include "tap/tagger_settings.h"
#include "tap/tagger_shared.h"
#include "timing/decoder.h"
#include "timing/modulator.h"
#include "timing/planner.h"

namespace cw::lab::channel {
namespace {

constexpr int kMacBits = 32;
constexpr uint64_t kBchGenerator = 01033500423;
constexpr int kBchCheckBits = 27;
constexpr int kBchCorrects = 5;

// One steady flow over a path that is cut after each function, where a witness could hold a packet.
class Channel {
 public:
  Channel(const Scenario& scenario, double rate, uint64_t seed)
      : scenario_(scenario), seed_(seed), traffic_(steady_traffic(rate, 1, seed)) {
    PathConditions lossless = scenario.path;
    lossless.loss = lossless.firewall_drops = lossless.ips_drops = 0;
    const PathSettings whole = reference_path(lossless);
    for (size_t i = 0; i < whole.links.size(); ++i) {
      PathSettings hop{.links = {whole.links[i]}};
      if (i < whole.functions.size()) hop = {{whole.links[i], {}}, {whole.functions[i]}};
      hops_.emplace_back(hop, rate, scramble(seed, i));
    }
    entered_.resize(hops_.size());
  }

  size_t hops() const { return hops_.size(); }
  Arrival next() { return *traffic_(); }

  // Crosses hop `from` and all before `to`.
  Nanos cross(Nanos time, size_t from, size_t to) {
    for (size_t i = from; i < to; ++i) {
      entered_[i] = std::max(entered_[i], time);
      time = hops_[i].cross(entered_[i]).times.back();
    }
    return to == hops() ? on_other_clock(time, scenario_.drift_ppm, seed_) : time;
  }

  Nanos on_tick(Nanos time) const {
    return scenario_.tick == 0 ? time : (time + scenario_.tick - 1) / scenario_.tick * scenario_.tick;
  }

 private:
  const Scenario& scenario_;
  uint64_t seed_;
  Traffic traffic_;
  std::vector<Path> hops_;
  std::vector<Nanos> entered_;
};

// Makes each gap, modulo the period, 0 or half a period. Returns the bits that the exit reads.
uint64_t send_hard(Channel& channel, Nanos period, uint64_t word, int bits) {
  Nanos sent = channel.on_tick(channel.next().time);
  Nanos received = channel.cross(sent, 0, channel.hops());
  uint64_t read = 0;
  for (int bit = 0; bit < bits; ++bit) {
    const Nanos arrival = channel.next().time;
    const Nanos target = sent + static_cast<Nanos>(word >> bit & 1) * period / 2;
    sent = arrival + ((target - arrival) % period + period) % period;
    const Nanos exit = channel.cross(channel.on_tick(sent), 0, channel.hops());
    const Nanos gap = exit - std::exchange(received, exit);
    read |= static_cast<uint64_t>((gap + period / 4) % period >= period / 2) << bit;
  }
  return read;
}

uint32_t noise_to_plan_for(const Scenario& scenario) {
  return scenario.planned_noise_us.value_or(tap::noise_with_functions(scenario.path.jitter / kMicrosecond));
}

// Stamper i sits before hop i, and holds only every `stampers`th packet, so no packet is held twice.
bool send_soft(Channel& channel, const Scenario& scenario, size_t stampers, Random& random) {
  static const timing::Keys keys(tap::default_chain(1, Key{}));
  const double path_noise_us = noise_to_plan_for(scenario);
  Arrival arrival = channel.next();
  const Nanos expiry = arrival.time + timing::kCarryLimit;

  std::vector<timing::Modulator> modulators;
  std::vector<timing::Decoder> decoders;
  for (size_t i = 0; i < stampers; ++i) {
    const double noise_us = path_noise_us * std::sqrt(1 - static_cast<double>(i) / channel.hops());
    const timing::Planner planner(scenario.max_delay, scenario.tick, noise_us, kMacBits + 1);
    const timing::Plan plan = planner.plan({});
    const timing::Mac mac{{random.bits(), random.bits()}};
    modulators.push_back(planner.modulator(plan, mac, arrival.time));
    decoders.emplace_back(keys, mac, plan, kMacBits + 1);
  }

  const auto all_matched = [&] { return std::ranges::all_of(decoders, &timing::Decoder::matched); };
  for (size_t sent = 0; (arrival = channel.next()).time < expiry && !all_matched(); ++sent) {
    const size_t i = sent % stampers;
    const packet::Digested& packet = arrival.packet;
    const Nanos ready = channel.cross(arrival.time, 0, i);
    const Nanos leaves = std::max(ready, modulators[i].schedule({packet.digest, ready}).leaves);
    decoders[i].offer(packet.digest, packet.tag, channel.cross(channel.on_tick(leaves), i, channel.hops()));
  }
  return all_matched();
}

// Distortion compensation. The best pull is SNR / (1 + SNR), where the signal is the variance of the holds.
bool send_pulled(Channel& channel, const Scenario& scenario, Random& random) {
  static const timing::Keys keys(tap::default_chain(1, Key{}));
  const uint32_t noise_us = noise_to_plan_for(scenario);
  const double hold_us = static_cast<double>(scenario.max_delay - scenario.tick) / kMicrosecond;
  const auto period_us =
      static_cast<uint32_t>(hold_us + std::min(hold_us, 12.0 * noise_us * noise_us / hold_us));
  const timing::Plan plan{.period_us = period_us, .noise_us = noise_us, .carriers = 100, .pulled = true};
  const timing::Shape shape = timing::Shape::pulled(period_us, noise_us);
  const timing::Mac mac{{random.bits(), random.bits()}};
  timing::Candidates candidates(plan);
  timing::Decoder decoder(keys, mac, plan, kMacBits + 1);

  Arrival arrival = channel.next();
  const Nanos expiry = arrival.time + timing::kCarryLimit;
  while ((arrival = channel.next()).time < expiry && !decoder.matched()) {
    const Digest digest = arrival.packet.digest;
    const uint32_t to_go =
        -shape.residue(arrival.time, timing::symbol(mac, digest, candidates.count(digest).value_or(0)));
    const Nanos leaves = arrival.time + static_cast<Nanos>(to_go * 0x1p-32 * hold_us * kMicrosecond);
    decoder.offer(digest, arrival.packet.tag, channel.cross(channel.on_tick(leaves), 0, channel.hops()));
  }
  return decoder.matched();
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
    case Rival::kSoft:
      return send_soft(channel, scenario, 1, random);
    case Rival::kPulled:
      return send_pulled(channel, scenario, random);
    case Rival::kStamping:
      return send_soft(channel, scenario, channel.hops(), random);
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
