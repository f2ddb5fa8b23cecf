#include "lab/channel/duel.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "tap/records.h"
#include "tap/tagger_meter.h"
#include "tap/tagger_shared.h"
#include "timing/reader.h"
#include "verify/poll_schedule.h"

namespace cw::lab::channel {
namespace {

using timing::PathModel;
using timing::Plan;

constexpr double kBits = timing::round_bits(timing::kLeastMacBits);
constexpr Nanos kShortestRound = 500 * kMillisecond;
constexpr Nanos kWordTakes = verify::PollSchedule::kSweepEvery;  // From a MAC's confirmation to the tagger.
constexpr Nanos kHastenEvery = 250 * kMillisecond;

uint64_t varint_bytes(uint64_t number) { return 1 + (std::bit_width(number | 1) - 1) / 7; }

// Both ends of one MAC. Times are in microseconds.
class SpellEnds {
 public:
  SpellEnds(const timing::Mac& mac, const PathModel& path, double /*rate*/)
      : schedule_{.key0 = mac.words[0], .key1 = mac.words[1], .until = INT64_MAX},
        reader_(mac, kBits, path) {}

  // Returns when the packet may leave, and adds to the bytes that the manifest needs.
  int64_t hold(const Plan& plan, Digest /*digest*/, int64_t now, int64_t last, uint64_t& bytes) {
    schedule_.plan = plan;
    const int64_t start = plan.cell_start(now);
    in_cell_ = start > last ? 1 : in_cell_ + 1;
    bytes +=
        in_cell_ == 1 ? varint_bytes((start - plan.cell_start(last)) >> plan.cell_shift << 2) : in_cell_ == 4;
    reader_.arrive(plan, start, last);
    gate_.last = last;
    return gate_.pass(schedule_, now);
  }
  void deliver(const PathModel::Exit& exit) {
    if (in_cell_ == 1 || !is_wide(schedule_.plan)) reader_.deliver(exit);
  }

  bool confirmed() const { return reader_.confirmed(); }
  const PathModel& path() const { return reader_.path(); }

 private:
  timing::Schedule schedule_;
  timing::Gate gate_;
  timing::Reader reader_;
  uint32_t in_cell_ = 0;
};

class DigestEnds {
 public:
  DigestEnds(const timing::Mac& mac, const PathModel& path, double rate)
      : schedule_{.key0 = mac.words[0], .key1 = mac.words[1]}, path_(path), rate_(std::max(rate, 1.0)) {}

  int64_t hold(const Plan& plan, Digest digest, int64_t now, int64_t last, uint64_t& bytes) {
    constexpr int kLoggedShift = 4;
    bytes += varint_bytes((now >> kLoggedShift) - (last >> kLoggedShift));
    schedule_.plan = plan;
    came_ = now;
    unheld_ = std::max(now, opens_);
    odds_ = plan.odds(std::llround(1e6 / rate_));
    const auto word = static_cast<int64_t>(scramble(digest, seen_[digest]++));
    level_ = schedule_.symbol(word, odds_);
    return opens_ = left_at(level_);
  }

  void deliver(const PathModel::Exit& exit) {
    if (confirmed()) return;
    const uint32_t levels = schedule_.plan.levels;
    const double share = odds_ * 0x1p-32;
    double mean = (1 - share) * path_.likelihood(unheld_, exit);
    for (uint32_t level = 1; level <= levels; ++level)
      mean += share / levels * path_.likelihood(left_at(level), exit);
    wealth_.bet(path_.likelihood(opens_, exit) / mean, came_);
    path_.learn(opens_, exit);
  }

  bool confirmed() const { return wealth_.bits() >= kBits; }
  const PathModel& path() const { return path_; }

 private:
  int64_t left_at(uint32_t level) const { return std::max(unheld_, came_ + schedule_.plan.hold(level)); }

  timing::Schedule schedule_;
  PathModel path_;
  timing::Wealth wealth_;
  boost::unordered_flat_map<Digest, uint32_t> seen_;
  double rate_;
  int64_t opens_ = 0;
  int64_t came_ = 0;
  int64_t unheld_ = 0;
  uint32_t odds_ = 0;
  uint32_t level_ = 0;
};

template <typename Ends>
class Duel {
 public:
  Duel(const Scenario& scenario, double rate, uint64_t seed)
      : scenario_(scenario),
        seed_(seed),
        random_(scramble(seed, 1)),
        path_(reference_path(scenario.path), rate, scramble(seed, 2)),
        effort_(scenario.max_delay, kBits, tap::TaggerOptions().noise_us, true) {}

  Figures run(const Traffic& traffic, Nanos duration) {
    figures_.duration = duration;
    for (auto arrival = traffic(); arrival && began_ <= duration; arrival = traffic()) {
      const Nanos now = arrival->time;
      const Nanos age = now - began_;
      if (age >= tap::kMaxBlockTime || (age >= kShortestRound && (!ends_ || now >= word_at_))) end_round(now);
      send(*arrival);
      meter_.add(now);
      ++in_round_;
      last_ = now;
    }
    figures_.chain_ms = last_ / kMillisecond;
    return figures_;
  }

 private:
  void end_round(Nanos now) {
    const uint64_t carried = std::exchange(carried_, std::exchange(in_round_, 0));
    figures_.untouched.packets += carried;
    if (ends_ && word_at_ - kWordTakes <= limit_) figures_.clean.packets += carried;
    if (ends_) model_ = ends_->path();
    if (const std::optional<uint32_t> noise_us = model_.noise_us()) effort_.set_noise(*noise_us);

    traffic_ = meter_.traffic(now - began_, 0);
    meter_ = {};
    ends_.emplace(timing::Mac{{random_.bits(), random_.bits()}}, model_, traffic_.packets);
    began_ = now;
    limit_ = last_ + timing::kCarryLimit;
    word_at_ = kForever;
    haste_ = -1;
    ++figures_.rounds;
  }

  void send(const Arrival& arrival) {
    const Nanos now = arrival.time;
    const bool sending = ends_ && now < word_at_;
    Nanos leaves = std::max(now, left_);
    if (sending) {
      // The word that a MAC is confirmed may be on its way.
      const int haste =
          std::clamp<Nanos>((now - began_ - kWordTakes) / kHastenEvery * 2, 0, timing::Effort::kMostHaste);
      if (haste != std::exchange(haste_, haste)) plan_ = effort_.plan(traffic_, scenario_.tick, haste, false);
      const int64_t opens = ends_->hold(plan_, arrival.packet.digest, now / kMicrosecond,
                                        last_ / kMicrosecond, figures_.manifest_bytes);
      leaves = std::max(leaves, opens * kMicrosecond);
    }
    ++figures_.sent;
    figures_.held += leaves > now ? 1 : 0;
    figures_.spells += leaves > std::max(now, left_) ? 1 : 0;
    figures_.added_delay.add(leaves - now);
    figures_.longest_delay = std::max(figures_.longest_delay, leaves - now);

    const Passage& passage = path_.cross(left_ = leaves, arrival.packet.tag, arrival.blocked);
    if (passage.end != Passage::End::kDelivered) return;
    const int64_t exit = on_other_clock(passage.times.back(), scenario_.drift_ppm, seed_) / kMicrosecond;
    const int64_t ahead = std::exchange(last_exit_, exit);
    if (!sending || word_at_ != kForever) return;
    ends_->deliver({exit, ahead, arrival.packet.tag});
    if (!ends_->confirmed()) return;
    word_at_ = now + kWordTakes;
    figures_.verdict_delay.add(now - began_);
  }

  const Scenario& scenario_;
  uint64_t seed_;
  Random random_;
  Path path_;
  timing::Effort effort_;
  PathModel model_;
  tap::Meter meter_;
  timing::Traffic traffic_;
  std::optional<Ends> ends_;
  Plan plan_;
  int haste_ = 0;
  Nanos began_ = 0;
  Nanos limit_ = 0;
  Nanos word_at_ = kForever;
  Nanos last_ = -kMillisecond;
  Nanos left_ = 0;
  int64_t last_exit_ = 0;
  uint64_t in_round_ = 0;
  uint64_t carried_ = 0;  // The packets under the MAC that is being sent.
  Figures figures_;
};

}  // namespace

Figures duel(Contender code, const Scenario& scenario, const Traffic& traffic, double rate, Nanos duration,
             uint64_t seed) {
  return code == Contender::kSpells ? Duel<SpellEnds>(scenario, rate, seed).run(traffic, duration)
                                    : Duel<DigestEnds>(scenario, rate, seed).run(traffic, duration);
}

}  // namespace cw::lab::channel
