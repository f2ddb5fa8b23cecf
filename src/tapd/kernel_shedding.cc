#include "tapd/kernel_shedding.h"

#include <spdlog/spdlog.h>

namespace cw::node {
namespace {

constexpr Nanos kLongestLag = 60 * kSecond;

// Of the rate at the tap that sheds. Taps take their rates at different moments of a chain's bursts.
constexpr double kLeastToFollow = 1 / 3.0;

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

void KernelShedding::hear(const tap::Pull& pull, kernel::Watcher& watcher, Nanos now) {
  if (pull.wait > 0) shedder_.hear_verifier(pull.wait, now);
  for (tap::ShedOrder order : pull.orders) {
    const auto chain = chains_.find(order.chain);
    if (chain == chains_.end()) continue;
    order.until = std::min(order.until, now + tap::ShedOrder::kLongest);
    chain->second.order = order;
    apply(order.chain, board_.read(now), watcher, now);
  }
}

// The programs copy again a little before an order ends, so that the chain is watched from just that moment.
void KernelShedding::apply(ChainId id, const ShedBoard::Rates& posted, kernel::Watcher& watcher, Nanos now) {
  Chain& chain = chains_[id];
  const auto post = posted.find(id);
  const bool is_posted = chain.was_posted = post != posted.end();
  const double flood = is_posted ? post->second : chain.order.rate;
  const bool is_asked = is_posted || now < chain.order.until;
  if (is_asked && shedder_.rate(id) >= flood * kLeastToFollow) chain.had_flood_at = now;
  // When a flood ends, the order's rate is stale. All taps must still take the chain back together.
  const bool has_flood = now < chain.had_flood_at + tap::ShedOrder::kLongest;
  chain.follows = is_asked && has_flood;
  const bool goes_on = chain.follows && (is_posted || now + tap::ShedOrder::kNotice < chain.order.until);
  watcher.set_shed(id, goes_on || shedder_.shed().contains(id), has_flood ? chain.order.until : kLongAgo);
}

void KernelShedding::look(kernel::Watcher& watcher, bool drained, kernel::Sink& sink, Nanos now) {
  has_caught_up_ |= drained;
  // A packet that only some points have logged costs its verifier many times the usual, so this does not
  // wait.
  const uint64_t additions = board_.additions();
  if (std::exchange(additions_, additions) == additions && !shedder_.is_due(now)) return;
  const bool keeps_up = std::exchange(has_caught_up_, drained);
  const ShedBoard::Rates others = board_.read(now);
  std::vector<tap::Shedder::Load> loads;
  for (const auto& [id, packets, missed, through, fill] : watcher.take_traffic()) {
    const Chain& chain = chains_[id];
    // One that has just been posted counts as shed for this look, so that no second cut comes on top.
    const bool is_shed = chain.follows || (others.contains(id) && !chain.was_posted);
    loads.push_back({id, chain.tenant, packets, missed, through,
                     keeps_up ? 0 : std::clamp<Nanos>(now - through, 0, kLongestLag), is_shed, fill});
  }
  const size_t before = shedder_.shed().size();
  shedder_.look(now, loads);
  if (shedder_.shed().size() > before)
    spdlog::warn("it is overloaded, so {} chains go unwatched", shedder_.shed().size());
  ShedBoard::Rates own;
  for (const ChainId id : shedder_.shed()) {
    const double rate = own[id] = shedder_.rate(id);
    sink.add_lapse(
        {tap::Lapse::Kind::kOverloaded, tap::Side::kIn, now, now, static_cast<uint64_t>(rate), id});
  }
  board_.post(own, now);
  const ShedBoard::Rates posted = board_.read(now);
  for (const tap::Shedder::Load& load : loads) apply(load.chain, posted, watcher, now);
}

}  // namespace cw::node
