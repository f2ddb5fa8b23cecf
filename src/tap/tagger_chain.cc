#include "tap/tagger_chain.h"

#include <algorithm>

namespace cw::tap {
namespace {

// Shorter rounds would cost more bytes in manifests and verdicts.
constexpr Nanos kShortestRound = 480 * kMillisecond;
constexpr Nanos kRoundSpread = 40 * kMillisecond;  // So that chains which start together close apart.

// On a chain that has paused lately, any burst may be the last for a while, and what its last round holds
// cannot be confirmed. Rounds are then as short as their MACs allow.
constexpr Nanos kSteadyFor = 2 * kSecond;
constexpr Nanos kShortestBurstRound = 50 * kMillisecond;

// A round ends with a packet if it can, since a MAC's time runs from the last packet that it covers. A chain
// that stays quiet for this long gets an empty run, which leaves time for its verdicts.
constexpr Nanos kQuietLimit = kSecond;

// A block stays open over the end of a round only if it could wait this many times the next round's length.
constexpr double kRoundMargin = 1.3;

// On a slower chain every block closes with every round, since the chain may stop when one flow does.
constexpr double kLongBlockRate = 140;

}  // namespace

TaggedChain::TaggedChain(TaggerShared& shared, const pb::Chain& settings, LogId log)
    : shared_(shared),
      id_(settings.id()),
      max_delay_(settings.max_delay_us() * kMicrosecond),
      shortest_round_(kShortestRound + log % kRoundSpread),
      bits_(settings.mac_bits() + 1),  // A block has two tries: its round's MAC and its own.
      own_lanes_(settings.own_lanes()),
      noise_us_(shared.options.noise_us),
      flows_(shared, settings, log) {}

bool TaggedChain::steady(Nanos now) const { return now <= last_ + kPause && resumed_ < now - kSteadyFor; }

Nanos TaggedChain::block_limit() const {
  const Nanos oldest = std::min(round_first_, flows_.oldest_kept());
  return oldest == kForever ? kForever : oldest + kMaxBlockTime;
}

Nanos TaggedChain::deadline() const {
  if (idle_) return kForever;
  const Nanos limit = block_limit();
  if (limit == kForever) return last_ + kFlowExpiry;
  return std::min({round_ready_, limit, last_ + kQuietLimit});
}

// Makes a run ready for a packet that leaves now.
bool TaggedChain::prepare(Nanos now) {
  if (now >= block_limit()) close_round(now, false);
  if (!run_.empty() && now >= run_.front().sighting.time + kMaxRunTime) close_run();
  if (run_.empty()) shared_.sink.run_began(id_);

  bool nearer = round_first_ == kForever;
  round_first_ = std::min(round_first_, now);
  if (!std::exchange(idle_, false) && now > last_ + kPause) resumed_ = now;
  Nanos next_look = round_first_ + (resumed_ < now - kSteadyFor ? shortest_round_ : kShortestBurstRound);
  if (round_ready_ == kForever && now >= next_look && lanes_.shared_done(now)) {
    round_ready_ = now;  // tick() closes it, once the whole batch admitted under the old MAC has left.
    nearer = true;
  }
  if (round_ready_ != kForever) next_look = kForever;
  const Nanos run_first = run_.empty() ? now : run_.front().sighting.time;
  quick_until_ = std::min({next_look, run_first + kMaxRunTime, block_limit()});
  return nearer;
}

void TaggedChain::tick(Nanos now) {
  now -= now % kMicrosecond;
  if (now < deadline()) return;
  if (block_limit() != kForever) return close_round(now, false);
  flows_.forget();
  lanes_ = {};
  run_ = std::vector<Detail>();
  idle_ = true;
}

void TaggedChain::finish(Nanos now) {
  if (block_limit() != kForever) close_round(now - now % kMicrosecond, true);
}

void TaggedChain::close_round(Nanos now, bool all_blocks) {
  Run run = take_run(now);
  const timing::Planner planner(max_delay_, shared_.options.tick, noise_us_, bits_);
  timing::Rate rate = meter_.take(std::max(now - std::min(round_first_, now), kShortestBurstRound));
  rate.steady = steady(now);
  const Nanos next_round = std::max(shortest_round_, lanes_.time_to_carry(planner, rate));
  const bool keep_none = all_blocks || rate.spaced < kLongBlockRate;
  const Nanos keep_from =
      keep_none ? kForever : now + static_cast<Nanos>(kRoundMargin * next_round) - kMaxBlockTime;

  if (std::optional<Flows::Closing> closing = flows_.close_round(now, keep_from, lanes_)) {
    shared_.stats.own_lanes += lanes_.grant(planner, rate, closing->steady, own_lanes_);
    closing->round.plan = lanes_.carry(planner, rate, closing->mac, last_, now);
    closing->round.wall_offset = shared_.wall_offset;
    run.manifest.round = std::move(closing->round);
    ++shared_.stats.rounds;
  }
  round_first_ = kForever;
  round_ready_ = kForever;
  if (run.count > 0 || run.manifest.round) write(std::move(run));
}

void TaggedChain::close_run() {
  if (!run_.empty()) write(take_run(last_));
}

Run TaggedChain::take_run(Nanos now) {
  Run run{.count = static_cast<uint32_t>(run_.size()), .first = now, .last = now};
  if (run_.empty()) return run;
  run.first = run_.front().sighting.time;
  run.last = run_.back().sighting.time;
  for (const Detail& packet : run_) {
    meter_.add(packet.sighting);
    if (packet.sighting.health == Health::kHealthy) continue;
    ++run.unhealthy;
    run.unhealthy_sum += packet.sighting.digest;
  }
  if (run.unhealthy == run.count) run.unhealthy_sum = 0;
  run.manifest.marker = marker_of(run_.back().sighting.digest);
  run.manifest.opened = flows_.account(run_, lanes_);
  return run;
}

void TaggedChain::write(Run run) {
  run.manifest.recalled = std::exchange(recalled_, {});
  shared_.stats.packets += run.count;
  shared_.sink.append(id_, std::move(run), run_);
  run_.clear();
  quick_until_ = kLongAgo;
}

void TaggedChain::recall_lanes() {
  close_run();
  const std::vector<Tag> recalled = lanes_.recall();
  recalled_.insert(recalled_.end(), recalled.begin(), recalled.end());
  shared_.stats.recalled_lanes += recalled.size();
}

}  // namespace cw::tap
