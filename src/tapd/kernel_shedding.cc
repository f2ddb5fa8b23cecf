#include "tapd/kernel_shedding.h"

#include <spdlog/spdlog.h>

#include <cmath>

namespace cw::node {
namespace {

constexpr Nanos kLongestLag = 60 * kSecond;

// Of the rate at the tap that sheds. Taps take their rates at different moments of a chain's bursts.
constexpr double kLeastToFollow = 1 / 3.0;

// Linux leaves no core idle while a thread waits this much. Beside a tap that never rests, one waits at least
// as long as it runs.
constexpr double kLeastWaiting = 0.1;  // Of all its time,
constexpr double kWaitOverRun = 0.5;   // and of its work.
constexpr Nanos kWorkMemory = 300 * kMillisecond;

// A later hiccup is no part of the trouble that made the cut.
constexpr Nanos kJoinWithin = 400 * kMillisecond;

}  // namespace

ShedBoard& ShedBoard::of_this_process() {
  static ShedBoard board;
  return board;
}

void ShedBoard::post(const Rates& chains, Nanos now) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, rate] : chains)
    additions_ += posts_.insert_or_assign(id, Post{rate, now + kLasts}).second ? 1 : 0;
}

ShedBoard::Rates ShedBoard::read(Nanos now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(posts_, [now](const auto& each) { return each.second.until <= now; });
  Rates rates;
  for (const auto& [id, post] : posts_) rates.emplace(id, post.rate);
  return rates;
}

void KernelShedding::hear(const tap::Pull& pull, Nanos now) {
  if (pull.wait > 0) shedder_.hear_verifier(pull.wait, now);
  for (const tap::ShedOrder& order : pull.orders) {
    const auto chain = chains_.find(order.chain);
    if (chain == chains_.end()) continue;
    chain->second.ordered_until = std::min(order.until, now + tap::ShedOrder::kLongest);
    apply(order.chain, board_.read(now), now);
  }
}

void KernelShedding::note_work(const Drain& drain, Nanos now) {
  const double kept = std::exp(static_cast<double>(std::exchange(noted_at_, now) - now) / kWorkMemory);
  running_ = running_ * kept + static_cast<double>(drain.ran) / kWorkMemory;
  waiting_ = waiting_ * kept + static_cast<double>(drain.waited) / kWorkMemory;
}

bool KernelShedding::lacks_cores(Nanos now) {
  note_work({}, now);
  return waiting_ >= std::max(kLeastWaiting, kWaitOverRun * running_);
}

// The programs copy again a little before an order ends, so that the chain is watched from just that moment.
void KernelShedding::apply(ChainId id, const ShedBoard::Rates& posted, Nanos now) {
  Chain& chain = chains_[id];
  const auto post = posted.find(id);
  const bool is_posted = post != posted.end();
  const bool is_own = shedder_.shed().contains(id);
  chain.posted_since = is_posted ? std::min(chain.posted_since, now) : kForever;
  chain.has_joined = is_posted && (chain.has_joined || is_own ||
                                   (now < chain.posted_since + kJoinWithin && lacks_cores(now)));
  if (is_own || (chain.has_joined && shedder_.rate(id) >= post->second * kLeastToFollow))
    chain.lacked_time_at = now;
  // The taps that have shed the chain take it back together, if that is soon.
  const bool may_follow = now < chain.lacked_time_at + tap::ShedOrder::kLongest;
  chain.follows = may_follow && (is_posted || now < chain.ordered_until);
  const bool goes_on = chain.follows && (is_posted || now + tap::ShedOrder::kNotice < chain.ordered_until);
  programs_.set_shed(id, goes_on || is_own, may_follow ? chain.ordered_until : kLongAgo);
}

void KernelShedding::look(const Drain& drain, kernel::Sink& sink, Nanos now) {
  has_caught_up_ |= drain.has_caught_up;
  if (drain.ran > 0) note_work(drain, now);
  // A packet that only some points have logged costs its verifier many times the usual, so this does not
  // wait.
  const uint64_t additions = board_.additions();
  if (std::exchange(additions_, additions) == additions && !shedder_.is_due(now)) return;
  const bool keeps_up = std::exchange(has_caught_up_, drain.has_caught_up);
  const ShedBoard::Rates others = board_.read(now);
  std::vector<tap::Shedder::Load> loads;
  for (const auto& [id, packets, missed, through, fill] : programs_.take_traffic()) {
    const Chain& chain = chains_[id];
    // One that has just been posted counts as shed for this look, so that no second cut comes on top.
    const bool is_shed = chain.follows || (others.contains(id) && chain.posted_since == kForever);
    loads.push_back({id, chain.tenant, packets, missed, through,
                     keeps_up ? 0 : std::clamp<Nanos>(now - through, 0, kLongestLag), is_shed, fill});
  }
  const size_t before = shedder_.shed().size();
  shedder_.look(now, loads);
  if (shedder_.shed().size() > before)
    spdlog::warn("it is overloaded, so {} chains go unwatched", shedder_.shed().size());
  ShedBoard::Rates own;
  for (const ChainId id : shedder_.shed()) {
    own[id] = shedder_.rate(id);
    sink.add_lapse({tap::Lapse::Kind::kOverloaded, tap::Side::kIn, now, now, 0, id});
  }
  board_.post(own, now);
  const ShedBoard::Rates posted = board_.read(now);
  for (const tap::Shedder::Load& load : loads) apply(load.chain, posted, now);
}

}  // namespace cw::node
