#include "timing/path_model.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>
#include <numeric>
#include <span>

namespace cw::timing {
namespace {

constexpr size_t kScales = PathModel::kScales;
using Row = std::array<float, kScales>;

constexpr double kNarrowest = 20;
constexpr double kScaleStep = 1.75;
constexpr double kQueuedSpread = 0.35;  // Of the logarithm of the gap behind the packet before.

constexpr float kMedianStall = 30'000;

// The rate at which a queue drains is learned in such steps, from packets that left so far apart.
constexpr float kDrainStep = 0.01F;
constexpr int64_t kDrainPause = 300;

// A step of a clock may put a packet anywhere.
constexpr float kLeastDensity = 1e-9F;

// The pauses at which each context but the first begins.
constexpr std::array<int64_t, 5> kPauseStarts = {1, 300, 700, 1600, 4000};

constexpr float kTrustMemory = 200;  // Packets of one context.
constexpr float kPriorPackets = 4;

// The histogram forgets with each packet, and with time, since the clocks drift.
constexpr float kRecentMemory = 128;
constexpr float kRecentTime = 2e6;
constexpr int64_t kFar = 8000;  // From the usual delay. The histogram reaches no further.
constexpr std::array<float, 5> kBlur = {0.054F, 0.244F, 0.404F, 0.244F, 0.054F};

constexpr double kMostCutShare = 0.85;
constexpr double kMostCutRatio = 8;  // One packet may have met anything.

constexpr float kDust = 1e-9F;  // Keeps empty bins clear of subnormal numbers.

// A written weight is a byte: so many steps to an octave, from 2^-12 to 2^9.
constexpr float kStepsInOctave = 12;
constexpr float kLeastWeight = 0x1p-12F;
constexpr float kLeastWrittenShare = 1.0F / 512;
constexpr size_t kMostWrittenConnections = 32;
constexpr int64_t kFarthest = int64_t{1} << 53;

// A count, and then the place and the excess of each weight that is well above its base.
void write_excess(Writer& out, std::span<const float> weights, std::span<const float> bases, float total) {
  std::string bytes;
  const float least = std::max(total * kLeastWrittenShare, kLeastWeight);
  for (size_t place = 0; place < weights.size(); ++place) {
    const float excess = weights[place] - (bases.empty() ? 0 : bases[place]);
    if (excess < least) continue;
    bytes += static_cast<char>(place);
    bytes +=
        static_cast<char>(std::min(std::lround(kStepsInOctave * std::log2(excess / kLeastWeight)), 255L));
  }
  out.varint(bytes.size() / 2);
  out.raw(bytes.data(), bytes.size());
}

// Adds those to the bases, and returns the total.
float read_excess(cw::Reader& in, std::span<float> weights) {
  for (size_t left = std::min(in.count(), weights.size()); left > 0; --left) {
    float& weight = weights[in.fixed(1) % weights.size()];
    weight += kLeastWeight * std::exp2(static_cast<float>(in.fixed(1)) / kStepsInOctave);
  }
  return std::reduce(weights.begin(), weights.end());
}

double scale_of(size_t scale) { return kNarrowest * std::pow(kScaleStep, scale); }

double bell(double distance, double spread) {
  const double density = std::exp(-distance * distance / (2 * spread * spread)) * std::numbers::inv_sqrtpi /
                         (std::numbers::sqrt2 * spread);
  return density < 1e-15 ? 0 : density;  // Keeps products clear of slow subnormal numbers.
}

// A curve at every scale, by distance in steps of a sixteenth of an octave.
class Curves {
 public:
  template <typename Curve>
  explicit Curves(Curve curve) {
    for (uint32_t row = 0; row + 1 < rows_.size(); ++row) {
      const double distance = std::bit_cast<float>(kFirst + (row << kShift) + (1U << kShift) / 2) - kBase;
      for (size_t scale = 0; scale < kScales; ++scale) rows_[row][scale] = curve(distance, scale_of(scale));
    }
  }

  const Row& at(int64_t distance) const {
    const auto bits = std::bit_cast<uint32_t>(static_cast<float>(std::abs(distance)) + kBase);
    return rows_[std::min<size_t>((bits - kFirst) >> kShift, rows_.size() - 1)];
  }

 private:
  static constexpr float kBase = 32;
  static constexpr uint32_t kFirst = std::bit_cast<uint32_t>(kBase);
  static constexpr int kShift = 19;

  std::array<Row, 11 * 16 + 1> rows_{};
};

const Curves kBells(bell);
const Curves kGaps([](double gap, double scale) {
  return scale == kNarrowest ? 2 * bell(gap, scale) : bell(std::log(2 * gap / scale), kQueuedSpread) / gap;
});

// Of the delay that a stall adds. It hardly changes within a hold, so a stalled packet wins and loses
// nothing.
float stalled_density(int64_t excess) {
  const float from_pole = kMedianStall + static_cast<float>(excess);
  return excess > 0 ? kMedianStall / (from_pole * from_pole) : 0;
}

// Spreads `weight` over the scales, mostly near `likeliest`.
void spread(float* counts, double weight, double likeliest, double octaves) {
  Row shares;
  for (size_t scale = 0; scale < kScales; ++scale)
    shares[scale] = bell(std::log2(scale_of(scale) / likeliest), octaves) + 0.02;
  const float total = std::reduce(shares.begin(), shares.end());
  for (size_t scale = 0; scale < kScales; ++scale) counts[scale] = weight * shares[scale] / total;
}

}  // namespace

// Packets that leave close together meet the same queues. After a pause, the usual delay is the best guess.
// Behind a late packet, most wait in the same queue.
const std::array<PathModel::Trust, PathModel::kContexts>& PathModel::priors() {
  static const auto priors = [] {
    struct Prior {
      double usual, last, step, queued;
    };
    constexpr std::array<Prior, kPauses> kByPause = {{{0.1, 0.3, 100, 0.5},
                                                      {0.2, 0.4, 120, 0.25},
                                                      {0.35, 0.35, 220, 0.1},
                                                      {0.5, 0.25, 300, 0.05},
                                                      {0.6, 0.15, 300, 0.03},
                                                      {0.75, 0.08, 300, 0.005}}};
    std::array<Trust, kContexts> made{};
    for (size_t context = 0; context < made.size(); ++context) {
      const Prior& prior = kByPause[context % kPauses];
      Terms& counts = made[context].counts;
      if (context < 2 * kPauses) {
        spread(&counts[kUsual * kScales], prior.usual, 240, 0.5);
        spread(&counts[kLast * kScales], prior.last, prior.step, 0.8);
        spread(&counts[kConnection * kScales], context < kPauses ? 0 : 0.1, 300, 0.8);
        spread(&counts[kQueued * kScales], prior.queued, 40, 2);
        counts[kRecent] = 0.12F;
        counts[kStalled] = 0.03F;
      } else {
        spread(&counts[kUsual * kScales], 0.05, 240, 0.5);
        spread(&counts[kLast * kScales], 0.15, prior.step, 0.8);
        spread(&counts[kConnection * kScales], 0.05, 300, 0.8);
        spread(&counts[kQueued * kScales], 0.5, 40, 2);
        spread(&counts[kDraining * kScales], 0.15, prior.step, 0.8);
        counts[kRecent] = 0.05F;
        counts[kStalled] = 0.1F;
      }
      const float total = std::reduce(counts.begin(), counts.end());
      for (float& count : counts) count *= kPriorPackets / total;
      made[context].total = kPriorPackets;
    }
    return made;
  }();
  return priors;
}

PathModel::PathModel() : trust_(priors()) {}

size_t PathModel::context(int64_t left, const Exit& exit) const {
  const bool known = connections_[exit.tag % connections_.size()].tag == exit.tag;
  return (usual_.is_late(last_delay_) ? 2 * kPauses
          : known                     ? kPauses
                                      : 0) +
         std::ranges::count_if(kPauseStarts, [&](int64_t start) { return left - last_left_ >= start; });
}

int64_t PathModel::drained(int64_t left) const {
  return std::max(last_delay_ - static_cast<int64_t>(drain_ * static_cast<float>(left - last_left_)),
                  usual_.value());
}

float PathModel::recent_density(int64_t delay) const {
  constexpr int64_t kBin = 1 << kBinShift;
  if (std::abs(delay - usual_.value()) >= kFar) return 0;
  const uint64_t bin = delay >> kBinShift;
  const float along = static_cast<float>(delay & (kBin - 1)) / kBin;
  return (recent_[bin % kBins] * (1 - along) + recent_[(bin + 1) % kBins] * along) / (recent_total_ * kBin);
}

// Gives each term's part of the density, and returns their sum.
float PathModel::weigh(int64_t left, const Exit& exit, Terms& terms) const {
  const int64_t delay = exit.time - left;
  const auto since_connection =
      static_cast<int32_t>(static_cast<uint32_t>(delay) - connections_[exit.tag % connections_.size()].delay);
  const int64_t gap = exit.time - exit.ahead;
  const std::array<const Row*, kCentredGuesses> rows = {
      &kBells.at(delay - usual_.value()), &kBells.at(delay - last_delay_), &kBells.at(since_connection),
      &kGaps.at(gap < 0 ? INT32_MAX : gap), &kBells.at(delay - drained(left))};
  const Trust& trust = trust_[context(left, exit)];
  const float scale = 1 / trust.total;
  Row sums{};
  for (size_t guess = 0; guess < kCentredGuesses; ++guess) {
    for (size_t i = 0; i < kScales; ++i)
      sums[i] += terms[guess * kScales + i] = trust.counts[guess * kScales + i] * (*rows[guess])[i] * scale;
  }
  terms[kRecent] = trust.counts[kRecent] * recent_density(delay) * scale;
  terms[kStalled] = trust.counts[kStalled] * stalled_density(delay - usual_.value()) * scale;
  return std::reduce(sums.begin(), sums.end(), terms[kRecent] + terms[kStalled]) + kLeastDensity;
}

float PathModel::likelihood(int64_t left, const Exit& exit) const {
  Terms terms;
  return !usual_.known() ? 1 : weigh(left, exit, terms);
}

void PathModel::learn(int64_t left, const Exit& exit) {
  const int64_t delay = exit.time - left;
  if (usual_.known()) {
    constexpr float kFade = 1 / kTrustMemory;
    Terms terms;
    const float density = weigh(left, exit, terms);
    const float scale = 1 / density;
    const size_t at = context(left, exit);
    Trust& trust = trust_[at];
    const Trust& prior = priors()[at];
    for (size_t i = 0; i < terms.size(); ++i)
      trust.counts[i] += (prior.counts[i] - trust.counts[i]) * kFade + terms[i] * scale;
    trust.total += (prior.total - trust.total) * kFade + (density - kLeastDensity) * scale;
  }
  const int64_t pause = left - last_left_;
  if (usual_.is_late(last_delay_) && usual_.is_late(delay) && pause > kDrainPause)
    drain_ = std::clamp(drain_ + (delay < drained(left) ? kDrainStep : -kDrainStep), 0.0F, 1.0F);
  usual_.add(delay, pause);
  if (std::abs(delay - usual_.value()) < kFar) remember(delay, pause);
  connections_[exit.tag % connections_.size()] = {exit.tag, static_cast<uint32_t>(delay)};
  last_left_ = left;
  last_delay_ = delay;
}

double PathModel::cut_share() const { return cutting_odds_ > 1 ? kMostCutShare : 0; }

void PathModel::learn_cut(double ratio) {
  cutting_odds_ = std::clamp(cutting_odds_ * std::lerp(1.0, std::min(ratio, kMostCutRatio), kMostCutShare),
                             1 / kSurestOfCuts, kSurestOfCuts);
}

void PathModel::remember(int64_t delay, int64_t pause) {
  const float kept = 1 - std::clamp(static_cast<float>(pause) / kRecentTime, 1 / kRecentMemory, 0.5F);
  for (float& bin : recent_) bin = bin * kept + kDust;
  recent_total_ = recent_total_ * kept + 1;
  const uint64_t first = ((delay + (1 << kBinShift) / 2) >> kBinShift) - kBlur.size() / 2;
  for (size_t i = 0; i < kBlur.size(); ++i) recent_[(first + i) % kBins] += kBlur[i];
}

std::optional<int64_t> PathModel::usual_delay() const {
  return usual_.known() ? std::optional(usual_.value()) : std::nullopt;
}

void PathModel::write(Writer& out) const {
  usual_.write(out);
  out.zigzag(last_left_);
  out.zigzag(last_delay_ - usual_.value());
  out.fixed(std::lround(drain_ / kDrainStep), 1);
  for (size_t at = 0; at < kContexts; ++at)
    write_excess(out, trust_[at].counts, priors()[at].counts, trust_[at].total);
  write_excess(out, recent_, {}, recent_total_);
  const auto is_set = [](const Remembered& each) { return each.tag != 0 || each.delay != 0; };
  const size_t count = std::ranges::count_if(connections_, is_set);
  if (count > kMostWrittenConnections) return out.varint(0);
  out.varint(count);
  for (const Remembered& each : connections_) {
    if (!is_set(each)) continue;
    out.fixed(each.tag, sizeof(Tag));
    out.zigzag(static_cast<int32_t>(each.delay - static_cast<uint32_t>(usual_.value())));
  }
}

PathModel PathModel::read(cw::Reader& in) {
  PathModel path;
  path.usual_ = UsualDelay::read(in);
  path.last_left_ = std::clamp(in.zigzag(), -kFarthest, kFarthest);
  path.last_delay_ = path.usual_.value() + std::clamp(in.zigzag(), -kFarthest, kFarthest);
  path.drain_ = std::min(static_cast<float>(in.fixed(1)) * kDrainStep, 1.0F);
  for (Trust& trust : path.trust_) trust.total = read_excess(in, trust.counts);
  path.recent_.fill(kDust);
  path.recent_total_ = read_excess(in, path.recent_);
  for (size_t left = in.count(); left > 0; --left) {
    const auto tag = static_cast<Tag>(in.fixed(sizeof(Tag)));
    path.connections_[tag % path.connections_.size()] = {
        tag, static_cast<uint32_t>(path.usual_.value()) + static_cast<uint32_t>(in.zigzag())};
  }
  return path;
}

}  // namespace cw::timing
