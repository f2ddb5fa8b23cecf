#include "tap/tagger.h"

#include <algorithm>
#include <cassert>

namespace cw::tap {
namespace {

// What a chain's step costs apart from its flows, counted in flows.
constexpr size_t kStepWork = 32;

}  // namespace

Tagger::Tagger(RunSink& sink, const TaggerOptions& options) : shared_{.sink = sink, .options = options} {}

TaggedChain& Tagger::open(const pb::Chain& settings, LogId log) {
  Entry& entry = chains_[settings.id()];
  assert(!entry.chain);
  entry.chain = std::make_unique<TaggedChain>(shared_, settings, log);
  return *entry.chain;
}

void Tagger::close(TaggedChain& chain, Nanos now) {
  assert(!chain.holds_packets());
  chain.finish(now);
  const auto entry = chains_.find(chain.id());
  timers_.erase({entry->second.timer, chain.id()});
  chains_.erase(entry);
}

void Tagger::hold(TaggedChain& chain, Tag tag, Ticket ticket, Nanos until) {
  held_.push_back({until, next_order_++, ticket, &chain, tag});
  std::push_heap(held_.begin(), held_.end(), std::greater());
  ++shared_.stats.held_packets;
}

void Tagger::release(Nanos now, std::vector<Ticket>& due) {
  while (!held_.empty() && held_.front().until <= now) {
    held_.front().chain->released(held_.front().tag);
    due.push_back(held_.front().ticket);
    std::pop_heap(held_.begin(), held_.end(), std::greater());
    held_.pop_back();
  }
}

void Tagger::release_chain(TaggedChain& chain, std::vector<Ticket>& due) {
  if (!chain.holds_packets()) return;
  std::sort(held_.rbegin(), held_.rend(), std::greater());  // Rising order is also a heap.
  std::erase_if(held_, [&](const Held& held) {
    if (held.chain != &chain) return false;
    chain.released(held.tag);
    due.push_back(held.ticket);
    return true;
  });
}

void Tagger::schedule(TaggedChain& chain) {
  Nanos& timer = chains_.at(chain.id()).timer;
  const Nanos deadline = chain.deadline();
  if (deadline >= timer) return;
  timers_.erase({timer, chain.id()});
  timer = deadline;
  timers_.emplace(timer, chain.id());
}

void Tagger::tick(Nanos now) {
  for (size_t work = 0; work < kFlowsPerPart && !timers_.empty() && timers_.begin()->first <= now;) {
    Entry& entry = chains_.at(timers_.begin()->second);
    timers_.erase(timers_.begin());
    entry.timer = kForever;
    work += kStepWork + entry.chain->tick(now);
    schedule(*entry.chain);
  }
}

Nanos Tagger::next_deadline() const {
  return std::min(held_.empty() ? kForever : held_.front().until,
                  timers_.empty() ? kForever : timers_.begin()->first);
}

}  // namespace cw::tap
