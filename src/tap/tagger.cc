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

Numbering Tagger::close(TaggedChain& chain, Nanos now, Neighbour::Handover* handover) {
  assert(!chain.holds_packets());
  if (handover != nullptr) chain.neighbour_.prepare_handover();
  chain.finish(now);
  if (handover != nullptr) *handover = chain.neighbour_.hand_over();
  const Numbering next = chain.flows_.numbering();
  const auto entry = chains_.find(chain.id());
  timers_.erase({entry->second.timer, chain.id()});
  chains_.erase(entry);
  return next;
}

void Tagger::count_held(TaggedChain& chain) {
  ++held_;
  ++shared_.stats.held_packets;
  if (chain.queue_.size() == 1) await_queue(chain);
}

void Tagger::await_queue(TaggedChain& chain) {
  queues_.push_back({chain.queue_.front().until, chain.id(), &chain});
  std::ranges::push_heap(queues_, std::greater());
}

void Tagger::release_queue(TaggedChain& chain, Nanos now, std::vector<Ticket>& due) {
  const size_t before = due.size();
  chain.release(now, due);
  held_ -= due.size() - before;
  ++shared_.stats.spells;
}

void Tagger::release(Nanos now, std::vector<Ticket>& due) {
  while (!queues_.empty() && queues_.front().until <= now) {
    TaggedChain& chain = *queues_.front().chain;
    std::ranges::pop_heap(queues_, std::greater());
    queues_.pop_back();
    release_queue(chain, now, due);
    if (chain.holds_packets()) await_queue(chain);
  }
}

void Tagger::release_chain(TaggedChain& chain, std::vector<Ticket>& due) {
  if (!chain.holds_packets()) return;
  release_queue(chain, kForever, due);
  std::erase_if(queues_, [&](const Queue& queue) { return queue.chain == &chain; });
  std::ranges::make_heap(queues_, std::greater());
}

void Tagger::schedule(TaggedChain& chain) {
  Nanos& timer = chains_.at(chain.id()).timer;
  const Nanos deadline = chain.deadline();
  if (deadline >= timer) return;
  timers_.erase({timer, chain.id()});
  timer = deadline;
  timers_.emplace(timer, chain.id());
}

Nanos Tagger::steady_until(Nanos now) const {
  Nanos until = kForever;
  for (auto timer = timers_.begin(); timer != timers_.end() && until > now; ++timer)
    until = std::min(until, chains_.at(timer->second).chain->steady_until(now));
  return until;
}

void Tagger::tick(Nanos through, Nanos now) {
  for (size_t work = 0; work < kFlowsPerPart && !timers_.empty() && timers_.begin()->first <= through;) {
    Entry& entry = chains_.at(timers_.begin()->second);
    timers_.erase(timers_.begin());
    entry.timer = kForever;
    work += kStepWork + entry.chain->tick(through, now);
    schedule(*entry.chain);
  }
}

}  // namespace cw::tap
