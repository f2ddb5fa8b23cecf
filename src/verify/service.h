#pragma once

#include <bit>
#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "verify/owned_chain.h"
#include "verify/work_turns.h"

namespace cw::verify {

inline constexpr Method kExplain = 10;  // pb::ExplainRequest to pb::ExplainAnswer.

struct VerifierStats : Counters {
  uint64_t chains = 0;
  uint64_t chains_behind = 0;  // By more than 2 s.
  Nanos max_lag = 0;           // At most an hour.
  uint64_t open_blocks = 0;
  uint64_t chains_shed = 0;
  uint64_t chains_coarse = 0;
  std::vector<std::pair<ChainId, uint64_t>> chain_packets;  // Since each was assigned; idle ones left out.
  std::vector<ChainId> finished;                            // These two are as in OwnedChain, and sorted.
  std::vector<ChainId> unreached;
  std::vector<uint64_t> list_ends;  // For each of `finished`.
};

// A verifier: reads the taps of the chains that it is given, and sends their verdicts to the ledger.
// It must live as long as its runtime, and `sink` longer than it.
class VerifierService {
 public:
  VerifierService(Runtime& runtime, VerdictSink& sink, SideThreads::Pool threads = {},
                  const SpillThreads::Options& spill = {});

  SpillThreads& spill_threads() { return spill_threads_; }  // The sink may use them too.

  // What its tenants share. Until this is called there is no limit.
  void limit_memory(size_t bytes) {
    memory_.set_budget(bytes);
    explanations_.limit(memory_.for_explanations());
  }

  // May be repeated, with the same or newer settings. Those before them come oldest first.
  void assign(const pb::Chain& settings, uint32_t group, uint64_t assignment,
              std::span<const pb::Chain> earlier = {});
  bool needs_earlier_settings(ChainId chain) const { return chains_.at(chain)->needs_earlier_settings(); }
  void wind_up(ChainId chain, bool tap_lost) { chains_.at(chain)->wind_up(tap_lost); }
  void unassign(ChainId chain);

  // As if it could not keep up with the chain. So tests reach that at any rate and moment.
  void give_up_backlog(ChainId chain) { chains_.at(chain)->give_up_backlog("is given up"); }

  // Its settings can be taken as current until then. Until this is called they always can.
  void set_lease(Nanos end) { host_.lease_end = end; }

  VerifierStats stats() const;

 private:
  struct Link {
    std::shared_ptr<TapLink> link;
    size_t depth = 0;  // The furthest point of any chain that it serves.
  };

  std::shared_ptr<TapLink> link_to(const pb::Tap& tap, size_t point);
  void work_after(const TapLink& link, bool swept);
  void work_woken(std::vector<ChainId> woken);
  void offer(std::span<OwnedChain* const> chains);
  void poll(const std::vector<ChainId>& only);
  Nanos mean_wait() const;  // Of the heavy chains' packets, unless they are shed.
  void tend();

  Runtime& runtime_;
  // Names this process, by when it began on both clocks.
  const uint64_t timeline_ = (runtime_.wall() ^ std::rotl<uint64_t>(runtime_.now(), 32)) | 1;
  Explanations explanations_;
  Counters counters_;
  PollSchedule schedule_;
  WorkTurns<OwnedChain> turns_;
  FoldBoard folds_;
  Alarm fold_alarm_;
  SideThreads side_threads_;
  SpillThreads spill_threads_;
  MemoryShares memory_;
  OwnedChain::Host host_;
  std::map<std::string, Link> links_;                                        // By address.
  boost::unordered_flat_map<const TapLink*, std::vector<ChainId>> waiting_;  // For its sweep.
  std::vector<ChainId> woken_;
  Nanos tended_at_ = kLongAgo;
  boost::container::flat_map<ChainId, std::unique_ptr<OwnedChain>> chains_;
};

}  // namespace cw::verify
