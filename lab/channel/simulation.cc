#include "lab/channel/simulation.h"

#include <queue>

#include "lab/channel/judge.h"
#include "packet/bytes.h"
#include "tap/run_codec.h"
#include "tap/tagger_replay.h"
#include "tap/tagger_settings.h"

namespace cw::lab::channel {
namespace {

constexpr Nanos kRunOut = 2 * kSecond;
constexpr Nanos kPullEvery = 100 * kMillisecond;

pb::Chain settings_for(const Scenario& scenario, uint64_t key_seed) {
  Key key;
  packet::store(key.bytes.data(), key_seed);
  pb::Chain chain = tap::default_chain(1, key);
  chain.set_flows(scenario.flows);
  chain.set_own_lanes(scenario.own_lanes);
  chain.set_max_delay_us(scenario.max_delay / kMicrosecond);
  return chain;
}

tap::TaggerOptions options_for(const Scenario& scenario) {
  tap::TaggerOptions options{.tick = scenario.tick};
  options.noise_us = scenario.planned_noise_us.value_or(options.noise_us);
  return options;
}

class Simulation : tap::RunSink {
 public:
  Simulation(const Scenario& scenario, double rate, Nanos duration, uint64_t seed)
      : scenario_(scenario),
        duration_(duration),
        seed_(seed),
        random_(scramble(seed, 1)),
        path_(reference_path(scenario.path), rate, scramble(seed, 2)),
        judge_(settings_for(scenario, seed + scenario.wrong_key), seed | 1, scenario.evidence, duration,
               figures_),
        tagger_(*this, options_for(scenario)),
        chain_(tagger_.open(settings_for(scenario, seed), seed | 1)),
        replay_(tagger_, std::bind_front(&Simulation::leave, this), std::max<Nanos>(scenario.tick, 1)) {}

  Figures run(const Traffic& traffic) {
    Nanos now = 0;
    Nanos next_pull = kPullEvery;
    for (auto arrival = traffic(); arrival && arrival->time < duration_ + kRunOut; arrival = traffic()) {
      now = arrival->time;
      for (; next_pull <= now; next_pull += kPullEvery) pull(next_pull);
      if (scenario_.strip_timing) input_times_.push(now);
      replay_.arrive(chain_, arrival->packet, now, now);
    }
    tagger_.close(chain_, std::max(now, replay_.drain()));
    judge_.finish();

    const tap::TaggerStats& stats = tagger_.stats();
    figures_.sent = stats.packets;
    figures_.held = stats.held_packets;
    figures_.rounds = stats.rounds;
    figures_.own_lanes = stats.own_lanes;
    figures_.recalled_lanes = stats.recalled_lanes;
    return figures_;
  }

 private:
  Nanos take_input_time() {
    const Nanos time = input_times_.front();
    input_times_.pop();
    return time;
  }

  void pull(Nanos now) {
    replay_.run_until(now);
    tagger_.close_run(chain_);
    codec_ = tap::RunCodec(now + kPullEvery);
    const std::optional<uint32_t> noise_us = judge_.take_noise_report();
    if (noise_us && !scenario_.planned_noise_us) tagger_.set_noise(chain_, *noise_us);
  }

  void leave(Nanos arrived, const packet::Digested& packet, Nanos departure) {
    figures_.added_delay.add(departure - arrived);
    figures_.longest_delay = std::max(figures_.longest_delay, departure - arrived);

    Fate fate{.sent = packet.digest, .received = packet.digest, .tag = packet.tag, .departure = departure};
    const Passage& passage = path_.cross(scenario_.strip_timing ? take_input_time() : departure);
    if (passage.end == Passage::End::kDelivered) {
      fate.exit_time = on_other_clock(passage.times.back(), scenario_.drift_ppm, seed_);
      if (random_.chance(scenario_.altered)) fate.received = random_.bits() & kDigestMask;
    } else if (passage.end == Passage::End::kLost || !scenario_.evidence) {
      fate.received = 0;
    }
    fates_.push_back(fate);
  }

  void append(ChainId /*chain*/, tap::Run run, const tap::PackedPackets& /*packets*/) override {
    const std::span<const Fate> packets(fates_.data(), run.count);
    judge_.add(run.manifest, packets);
    fates_.erase(fates_.begin(), fates_.begin() + run.count);

    encoded_.clear();
    Writer out(encoded_);
    codec_.write(out, run);
    figures_.manifest_bytes += encoded_.size();
  }

  const Scenario& scenario_;
  Nanos duration_;
  uint64_t seed_;
  Random random_;
  Path path_;
  Figures figures_;
  Judge judge_;
  tap::RunCodec codec_{0};
  std::string encoded_;
  std::vector<Fate> fates_;  // Of the packets that are in no closed run yet.
  std::queue<Nanos> input_times_;
  tap::Tagger tagger_;
  tap::TaggedChain& chain_;
  tap::TaggerReplay<Nanos> replay_;
};

}  // namespace

Nanos on_other_clock(Nanos time, double drift_ppm, uint64_t seed) {
  const uint64_t bits = scramble(seed, 3);
  const double drift = (bits & 1 ? drift_ppm : -drift_ppm) * 1e-6;
  const Nanos exact = time + static_cast<Nanos>(time * drift) + static_cast<Nanos>(bits >> 20);
  return exact - exact % kMicrosecond;
}

Figures simulate(const Scenario& scenario, const Traffic& traffic, double rate, Nanos duration,
                 uint64_t seed) {
  return Simulation(scenario, rate, duration, seed).run(traffic);
}

}  // namespace cw::lab::channel
