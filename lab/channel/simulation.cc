#include "lab/channel/simulation.h"

#include <deque>
#include <queue>

#include "lab/channel/judge.h"
#include "packet/bytes.h"
#include "tap/run_codec.h"
#include "tap/tagger_replay.h"
#include "tap/tagger_settings.h"
#include "verify/limits.h"
#include "verify/poll_schedule.h"

namespace cw::lab::channel {
namespace {

constexpr Nanos kRunOut = 2 * kSecond;

// As a live verifier polls, and waits for a packet that a link has lost.
constexpr Nanos kPollEvery = verify::PollSchedule::kSweepEvery;
constexpr Nanos kFastPollEvery = verify::PollSchedule::kLeastGap;
constexpr double kFastRate = 2000;
constexpr Nanos kReportTime = 2 * kMillisecond;

pb::Chain settings_for(const Scenario& scenario, uint64_t key_seed) {
  Key key;
  packet::store(key.bytes.data(), key_seed);
  pb::Chain chain = tap::default_chain(1, key);
  chain.set_flows(scenario.flows);
  chain.set_max_delay_us(scenario.max_delay / kMicrosecond);
  return chain;
}

tap::TaggerOptions options_for(const Scenario& scenario) {
  tap::TaggerOptions options{.tick = scenario.tick, .reports = !scenario.planned_noise_us};
  options.noise_us = scenario.planned_noise_us.value_or(options.noise_us);
  return options;
}

PathSettings path_for(const Scenario& scenario, uint64_t seed) {
  PathConditions conditions = scenario.path;
  conditions.edge_seed = seed;
  return reference_path(conditions);
}

class Simulation : tap::RunSink {
 public:
  Simulation(const Scenario& scenario, double rate, Nanos duration, uint64_t seed)
      : scenario_(scenario),
        duration_(duration),
        seed_(seed),
        poll_every_(rate >= kFastRate ? kFastPollEvery : kPollEvery),
        random_(scramble(seed, 1)),
        path_(path_for(scenario, seed), rate, scramble(seed, 2)),
        judge_(settings_for(scenario, seed + scenario.wrong_key), seed | 1, scenario.evidence, duration,
               figures_),
        tagger_(*this, options_for(scenario)),
        chain_(tagger_.open(settings_for(scenario, seed), seed | 1)),
        replay_(tagger_, std::bind_front(&Simulation::leave, this), std::max<Nanos>(scenario.tick, 1)) {}

  Figures run(const Traffic& traffic) {
    Nanos now = 0;
    Nanos next_poll = static_cast<Nanos>(random_.below(poll_every_));
    for (auto arrival = traffic(); arrival && arrival->time < duration_ + kRunOut; arrival = traffic()) {
      now = arrival->time;
      for (; next_poll <= now; next_poll += poll_every_) poll(next_poll);
      if (now >= urgent_at_) report(urgent_at_);
      if (scenario_.strip_timing) input_times_.push(now);
      replay_.arrive(chain_, arrival->packet, {now, arrival->blocked}, now);
    }
    now = std::max(now, replay_.drain());
    tagger_.close(chain_, now);
    read_runs(kForever);
    judge_.finish(now);

    const tap::TaggerStats& stats = tagger_.stats();
    figures_.sent = stats.packets;
    figures_.held = stats.held_packets;
    figures_.spells = stats.spells;
    figures_.rounds = stats.rounds;
    figures_.chain_ms = now / kMillisecond;
    return figures_;
  }

 private:
  struct Entry {
    Nanos time = 0;
    bool blocked = false;
  };

  struct Unread {
    tap::Run run;
    std::vector<Fate> packets;
    Nanos ready;
  };

  Nanos take_input_time() {
    const Nanos time = input_times_.front();
    input_times_.pop();
    return time;
  }

  void poll(Nanos now) {
    report(now);
    tagger_.close_run(chain_);
    codec_ = tap::RunCodec(now + poll_every_);
    read_runs(now);
    judge_.decide(unread_.empty() ? now : unread_.front().run.first, now);
    if (scenario_.planned_noise_us) return;
    verify::Feedback feedback = judge_.take_feedback();
    reports_ = std::move(feedback.reports);
    figures_.reports += reports_.size();
    figures_.urgent_reports += feedback.urgent ? 1 : 0;
    if (feedback.urgent) urgent_at_ = now + kReportTime;
  }

  void report(Nanos now) {
    replay_.run_until(now);
    for (const timing::Report& report : std::exchange(reports_, {})) tagger_.hear(chain_, report, now);
    urgent_at_ = kForever;
  }

  void read_runs(Nanos now) {
    for (; !unread_.empty() && unread_.front().ready <= now; unread_.pop_front())
      judge_.add(unread_.front().run, unread_.front().packets);
  }

  void leave(const Entry& entry, const packet::Digested& packet, Nanos departure) {
    const Nanos arrived = entry.time;
    figures_.added_delay.add(departure - arrived);
    figures_.longest_delay = std::max(figures_.longest_delay, departure - arrived);

    Fate fate{.sent = packet.digest, .received = packet.digest, .tag = packet.tag};
    const Passage& passage =
        path_.cross(scenario_.strip_timing ? take_input_time() : departure, packet.tag, entry.blocked);
    if (passage.end == Passage::End::kDelivered) {
      fate.exit_time = on_other_clock(passage.times.back(), scenario_.drift_ppm, seed_);
      if (random_.chance(scenario_.altered)) fate.received = random_.bits() & kDigestMask;
    } else if (passage.end == Passage::End::kLost || !scenario_.evidence) {
      fate.received = 0;
    }
    fates_.push_back(fate);
  }

  void append(ChainId /*chain*/, tap::Run run, const tap::PackedPackets& /*packets*/) override {
    encoded_.clear();
    Writer out(encoded_);
    codec_.write(out, run);
    figures_.manifest_bytes += encoded_.size();

    std::vector<Fate> packets(fates_.begin(), fates_.begin() + run.count);
    fates_.erase(fates_.begin(), fates_.begin() + run.count);
    const bool lost = scenario_.evidence && std::ranges::count(packets, 0, &Fate::received) > 0;
    const Nanos ready = run.last + (lost ? verify::kOvertakenLimit : 0);
    unread_.push_back({std::move(run), std::move(packets), ready});
  }

  const Scenario& scenario_;
  Nanos duration_;
  uint64_t seed_;
  Nanos poll_every_;
  Random random_;
  Path path_;
  Figures figures_;
  Judge judge_;
  tap::RunCodec codec_{0};
  std::string encoded_;
  std::vector<Fate> fates_;  // Of the packets that are in no closed run yet.
  std::deque<Unread> unread_;
  std::vector<timing::Report> reports_;  // For the next poll, or `urgent_at_`.
  Nanos urgent_at_ = kForever;
  std::queue<Nanos> input_times_;
  tap::Tagger tagger_;
  tap::TaggedChain& chain_;
  tap::TaggerReplay<Entry> replay_;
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
