#include "verify/service.h"

#include "base/free_memory.h"
#include "base/prefetch.h"

namespace cw::verify {
namespace {

constexpr Nanos kTendEvery = 400 * kMillisecond;  // With the first round after this.

// A pull ends a tap's runs. Polling in chain order, this far apart, lets each run's packets reach the next
// tap before that one's runs end, so that one round of polls carries them through every hop.
constexpr Nanos kPollStagger = 4 * kMillisecond;
constexpr size_t kLastStagger = 15;

constexpr Nanos kBehind = 2 * kSecond;
constexpr Nanos kLongestLag = 3600 * kSecond;

// Most chains rest, and cost only the wait for their first members.
void for_each_chain(const auto& chains, const auto& visit) {
  constexpr ptrdiff_t kAhead = 16;
  for (auto entry = chains.begin(); entry != chains.end(); ++entry) {
    if (chains.end() - entry > kAhead) cw::prefetch<2 * kCacheLine>(entry[kAhead].second.get());
    visit(entry->first, *entry->second);
  }
}

}  // namespace

VerifierService::VerifierService(Runtime& runtime, VerdictSink& sink, SideThreads::Pool threads,
                                 const SpillThreads::Options& spill)
    : runtime_(runtime),
      schedule_(runtime, std::bind_front(&VerifierService::poll, this),
                [this] { return folds_.has_folds(runtime_.now()); }),
      turns_(runtime),
      fold_alarm_(runtime, [this] { work_woken(folds_.take_woken()); }),
      side_threads_(runtime, std::move(threads)),
      spill_threads_(runtime, spill),
      host_{runtime,
            sink,
            explanations_,
            counters_,
            [this](const pb::Tap& tap, size_t point) { return link_to(tap, point); },
            [this](ChainId chain, const TapLink* when) { waiting_[when].push_back(chain); },
            [this](ChainId chain) { woken_.push_back(chain); },
            schedule_,
            side_threads_,
            spill_threads_,
            memory_,
            folds_,
            fold_alarm_} {
  serve<pb::ExplainRequest, pb::ExplainAnswer>(
      runtime, kExplain,
      [this](const pb::ExplainRequest& request, const auto& reply) { reply(explanations_.find(request)); });
}

void VerifierService::assign(const pb::Chain& settings, uint32_t group, uint64_t assignment,
                             std::span<const pb::Chain> earlier) {
  std::unique_ptr<OwnedChain>& chain = chains_[settings.id()];
  if (chain && chain->assignment() == assignment) return chain->set_settings(earlier, settings);
  if (chain) turns_.forget(*chain);
  chain.reset();
  chain = std::make_unique<OwnedChain>(host_, earlier, settings, group, assignment);
}

void VerifierService::unassign(ChainId chain) {
  const auto found = chains_.find(chain);
  if (found == chains_.end()) return;
  turns_.forget(*found->second);
  chains_.erase(found);
}

std::shared_ptr<TapLink> VerifierService::link_to(const pb::Tap& tap, size_t point) {
  Link& entry = links_[tap.rpc_address()];
  if (!entry.link) {
    entry.link =
        std::make_shared<TapLink>(runtime_, timeline_, tap.rpc_address(),
                                  std::bind_front(&VerifierService::work_after, this), &spill_threads_);
  }
  entry.depth = std::max(entry.depth, point);
  return entry.link;
}

void VerifierService::work_after(const TapLink& link, bool swept) {
  std::vector<ChainId> woken = std::exchange(woken_, {});
  if (swept) std::ranges::copy(std::exchange(waiting_[&link], {}), std::back_inserter(woken));
  work_woken(std::move(woken));
}

void VerifierService::work_woken(std::vector<ChainId> woken) {
  std::ranges::sort(woken);
  woken.erase(std::ranges::unique(woken).begin(), woken.end());
  std::vector<OwnedChain*> chains;
  chains.reserve(woken.size());
  for (const ChainId id : woken) {
    if (const auto chain = chains_.find(id); chain != chains_.end()) chains.push_back(chain->second.get());
  }
  if (!spill_threads_.are_wanted()) return offer(chains);
  side_threads_.gather([&] { spill_threads_.for_steps().gather([&] { offer(chains); }); });
}

void VerifierService::offer(std::span<OwnedChain* const> chains) {
  turns_.begin();
  for (size_t index = 0; index < chains.size(); ++index) {
    for (int depth = 0; depth < OwnedChain::kPrefetchDepths; ++depth) {
      const size_t ahead = index + OwnedChain::kPrefetchDepths - depth;
      if (ahead < chains.size()) chains[ahead]->prefetch(depth);
    }
    turns_.offer(*chains[index]);
  }
}

void VerifierService::poll(const std::vector<ChainId>& only) {
  folds_.tick(runtime_.now());
  tend();
  for (const ChainId id : only) chains_.at(id)->hurry();
  const Nanos wait = mean_wait();
  std::array<std::vector<std::shared_ptr<TapLink>>, kLastStagger + 1> by_depth;
  for (auto entry = links_.begin(); entry != links_.end();) {
    const Link& link = entry->second;
    if (link.link.use_count() > 1) {
      if (only.empty()) link.link->sweep();
      link.link->set_wait(wait);
      if (link.link->wants_poll()) by_depth[std::min(link.depth, kLastStagger)].push_back(link.link);
      ++entry;
    } else {
      waiting_.erase(link.link.get());
      entry = links_.erase(entry);
    }
  }
  for (size_t depth = 0; depth < by_depth.size(); ++depth) {
    if (by_depth[depth].empty()) continue;
    counters_.polls += by_depth[depth].size();
    runtime_.after(static_cast<Nanos>(depth) * kPollStagger, [links = std::move(by_depth[depth])] {
      for (const std::shared_ptr<TapLink>& link : links) link->poll();
    });
  }
}

Nanos VerifierService::mean_wait() const {
  double rates = 1;
  double waits = 0;
  for (const ChainId id : host_.heavy) {
    const OwnedChain& chain = *chains_.at(id);
    if (chain.is_shed_whole()) continue;
    rates += chain.rate();
    waits += chain.rate() * static_cast<double>(chain.wait(runtime_.now()));
  }
  return static_cast<Nanos>(waits / rates);
}

void VerifierService::tend() {
  if (runtime_.now() < tended_at_ + kTendEvery) return;
  tended_at_ = runtime_.now();
  for_each_chain(chains_, [&](ChainId /*id*/, OwnedChain& chain) { chain.tend(tended_at_); });
  while (const std::optional<ChainId> chain = memory_.next_turn()) chains_.at(*chain)->take_turn();
  while (const std::optional<ChainId> chain = memory_.must_give_up()) chains_.at(*chain)->give_up_memory();
  if (memory_.is_half_full()) schedule_.stay_alert();  // What a sweep brings is counted only afterwards.
  if (memory_.has_waiting()) give_back_free_memory();  // Each turn frees what a chain held.
}

VerifierStats VerifierService::stats() const {
  VerifierStats stats{counters_, chains_.size()};
  const Nanos now = runtime_.now();
  for_each_chain(chains_, [&](ChainId id, const OwnedChain& chain) {
    const Nanos lag = std::min(now - std::max(chain.complete_through(), now - kLongestLag), chain.age());
    stats.max_lag = std::max(stats.max_lag, lag);
    stats.chains_behind += lag > kBehind ? 1 : 0;
    stats.chains_shed += chain.is_shed() ? 1 : 0;
    stats.chains_coarse += chain.is_coarse() ? 1 : 0;
    stats.open_blocks += chain.open_blocks();
    if (chain.finished()) {
      stats.finished.push_back(id);
      stats.list_ends.push_back(chain.list_end());
    }
    if (lag > kBehind && chain.unreached()) stats.unreached.push_back(id);
    if (chain.packets() > 0) stats.chain_packets.emplace_back(id, chain.packets());
  });
  return stats;
}

}  // namespace cw::verify
