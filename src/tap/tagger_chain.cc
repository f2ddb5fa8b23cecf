#include "tap/tagger_chain.h"

#include <algorithm>
#include <functional>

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

// How early a round must begin to close, for each part but its last. A turn of a busy tagger fits in it.
constexpr Nanos kPartTime = 400 * kMicrosecond;

}  // namespace

TaggedChain::TaggedChain(TaggerShared& shared, const pb::Chain& settings, LogId log)
    : shared_(shared),
      id_(settings.id()),
      max_delay_(settings.max_delay_us() * kMicrosecond),
      shortest_round_(kShortestRound + log % kRoundSpread),
      bits_(settings.mac_bits() + 1),  // To plan for: between what a round's MAC and an own lane's need.
      own_lanes_(settings.own_lanes()),
      noise_us_(shared.options.noise_us),
      noise_is_guess_(shared.options.noise_is_guess),
      flows_(shared, settings, log) {}

void TaggedChain::release(Nanos now, std::vector<Ticket>& due) {
  const auto end = std::ranges::upper_bound(queue_, now, {}, &Waiting::until);
  std::transform(queue_.begin(), end, std::back_inserter(due), std::mem_fn(&Waiting::ticket));
  queue_.erase(queue_.begin(), end);
}

bool TaggedChain::steady(Nanos now) const { return now <= last_ + kPause && resumed_ < now - kSteadyFor; }

Nanos TaggedChain::block_limit() const {
  const Nanos oldest = std::min(round_first_, flows_.oldest_kept());
  return oldest == kForever ? kForever : oldest + kMaxBlockTime;
}

Nanos TaggedChain::closing_time() const {
  return static_cast<Nanos>(flows_.size() / kFlowsPerPart) * kPartTime;
}

Nanos TaggedChain::deadline() const {
  if (idle_) return kForever;
  if (flows_.closing()) return round_ready_;
  const Nanos limit = block_limit();
  if (limit == kForever) return last_ + kFlowExpiry;
  return std::min({round_ready_, limit - closing_time(), last_ + kQuietLimit});
}

// Makes a run ready for a packet that leaves now.
bool TaggedChain::prepare(Nanos now) {
  while (now >= block_limit()) close_round(now, false);  // Only if tick() has fallen far behind.
  if (!run_.empty() && now >= run_.first_time() + kMaxRunTime) close_run();
  if (run_.empty()) shared_.sink.run_began(id_);

  bool nearer = round_first_ == kForever;
  round_first_ = std::min(round_first_, now);
  if (!std::exchange(idle_, false) && now > last_ + kPause) resumed_ = now;
  Nanos next_look = round_first_ + (resumed_ < now - kSteadyFor ? shortest_round_ : kShortestBurstRound);
  const Nanos latest = block_limit() - closing_time();  // It moves as flows are added.
  if (round_ready_ == kForever && (now >= latest || (now >= next_look && lanes_.shared_done(now)))) {
    round_ready_ = now;  // tick() closes it, once the whole batch admitted under the old MAC has left.
    nearer = true;
  }
  if (round_ready_ != kForever) next_look = kForever;
  const Nanos run_first = run_.empty() ? now : run_.first_time();
  quick_until_ = std::min({next_look, run_first + kMaxRunTime, block_limit()});
  return nearer;
}

size_t TaggedChain::tick(Nanos now) {
  now -= now % kMicrosecond;
  if (now < deadline()) return 0;
  const size_t visited = std::min(flows_.size(), kFlowsPerPart);
  if (block_limit() != kForever) {
    close_part(now, false);
  } else if (flows_.forget_part()) {
    lanes_ = {};
    run_ = {};
    queue_.shrink_to_fit();
    idle_ = true;
  }
  return visited;
}

void TaggedChain::finish(Nanos now) {
  while (block_limit() != kForever) close_round(now - now % kMicrosecond, true);
}

timing::Planner TaggedChain::planner() const {
  return {max_delay_, shared_.options.tick, noise_us_, bits_, noise_is_guess_};
}

void TaggedChain::begin_round(Nanos now, bool all_blocks) {
  rate_ = meter_.rate(std::max(now - std::min(round_first_, now), kShortestBurstRound));
  rate_.steady = steady(now);
  const Nanos next_round = std::max(shortest_round_, lanes_.time_to_carry(planner(), rate_));
  const Nanos wait = static_cast<Nanos>(kRoundMargin * next_round) + 2 * closing_time();
  const bool keep_none = all_blocks || rate_.spaced < kLongBlockRate;
  flows_.begin_round(keep_none ? kForever : now + wait - kMaxBlockTime);
}

// Closes the next part of the round that is closing, or else the first of a new one.
void TaggedChain::close_part(Nanos now, bool all_blocks) {
  Run run = take_run(now);
  if (!flows_.closing()) begin_round(now, all_blocks);
  if (std::optional<Flows::Closing> closing = flows_.close_part(now, lanes_)) {
    if (!closing->round.unfinished) carry(*closing, now);
    run.manifest.round = std::move(closing->round);
  }
  round_ready_ = flows_.closing() ? now : kForever;
  if (!flows_.closing()) {
    round_first_ = kForever;
    meter_.restart();  // What came between the parts is no part of the next round.
  }
  quick_until_ = kLongAgo;
  if (run.count > 0 || run.manifest.round) write(std::move(run));
}

void TaggedChain::carry(Flows::Closing& closing, Nanos now) {
  const timing::Planner planner = this->planner();
  shared_.stats.own_lanes += lanes_.grant(planner, rate_, closing.steady, own_lanes_);
  closing.round.plan = lanes_.carry(planner, rate_, closing.mac, last_, now);
  closing.round.wall_offset = shared_.wall_offset;
  ++shared_.stats.rounds;
}

void TaggedChain::close_round(Nanos now, bool all_blocks) {
  do {
    close_part(now, all_blocks);
  } while (flows_.closing());
}

void TaggedChain::close_run() {
  if (!run_.empty()) write(take_run(last_));
}

Run TaggedChain::take_run(Nanos now) {
  Run run{.count = static_cast<uint32_t>(run_.size()), .first = now, .last = now};
  if (run_.empty()) return run;
  run.first = run_.first_time();
  run.last = last_;
  for (size_t i = 0; i < run_.size(); ++i) {
    const Sighting packet = run_.sighting(i);
    flows_.prefetch_bucket(packet.tag);
    run.sum += packet.tag;
    if (packet.health == Health::kHealthy) continue;
    ++run.unhealthy;
    run.unhealthy_sum += packet.digest;
  }
  if (run.unhealthy == run.count) run.unhealthy_sum = 0;
  run.manifest.marker = marker_of(run_.sighting(run_.size() - 1).digest);
  run.manifest.opened = flows_.account(run_, lanes_);
  if (flows_.size() == 0 || run.count == 1) run.sum = 0;  // The marker tells as much.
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
