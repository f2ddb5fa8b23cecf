// How an OwnedChain makes sure that none of its machines has stood still.
#include <spdlog/spdlog.h>

#include "verify/limits.h"
#include "verify/owned_chain.h"

namespace cw::verify {
namespace {

// A replay begins less than this before what has been decided.
constexpr Nanos kReplayReach = 2 * kTroubleLingers;

}  // namespace

// Nothing is decided before every feed has started, or has been given up. Returns false while the
// replicas must be waited for too.
bool OwnedChain::recall_clocks() {
  if (clocks_recalled_ || (!feeds_.have_started() && logs_ended_at_ == kForever)) return true;
  const PlacedClocks clocks = feeds_.clocks();
  watch_machines(clocks);
  if (replica_clocks_ && !replica_clocks_->are_known()) return false;
  if (replica_clocks_) by_ledger_.replicas = replica_clocks_->clocks();
  clocks_recalled_ = true;
  const Nanos now = host_.runtime.now();
  const ClockNote::Recollection past =
      list_->clocks().recall({clocks.data(), clocks.size()}, {now, host_.runtime.wall()}, by_ledger_);
  give([offset = mark_wall_offset_ = past.wall_offset](ChainVerifier& verifier) {
    verifier.set_mark_wall_offset(offset);
  });
  const ClockNote::Recollection lately = feeds_.recall_last_owners_note(now);
  const bool stood_still = past.stood_still || lately.stood_still;
  if (stood_still)
    spdlog::warn("a clock of chain {} may have stood still, so its backlog proves nothing", settings_.id());
  const Nanos doubt = stood_still ? now : std::max(past.doubt_until, lately.doubt_until);
  const std::vector<uint32_t>& slept = (lately.wall_offset ? lately : past).slept;
  feeds_.note_sleeps(slept, now);
  if (doubt <= feeds_.doubt_until() && slept.empty()) {
    feeds_.leave_own_note();
  } else {
    feeds_.doubt(std::max(doubt, feeds_.doubt_until()));
    on_clock_jump();
  }
  return true;
}

// While a replay may reach back to a clock's standstill, the next owner must know when that was found.
void OwnedChain::note_clocks() {
  if (!clocks_recalled_ || !feeds_.have_started()) return;
  PlacedClocks clocks = feeds_.clocks();
  watch_machines(clocks);
  take_own_standstill();
  if (replica_clocks_) {
    const uint64_t machine = clocks.front().machine;
    std::ranges::copy_if(replica_clocks_->clocks(), std::back_inserter(clocks),
                         [&](const PlacedClock& replica) { return replica.machine != machine; });
  }
  if (verifier_ && verifier_->mark_wall_offset()) mark_wall_offset_ = verifier_->mark_wall_offset();
  const std::optional<Nanos> offset = mark_wall_offset_ ? mark_wall_offset_ : feeds_.link(0).wall_offset();
  if (!offset) return;
  const Nanos doubt = feeds_.doubt_until();
  const Nanos latest = std::max(doubt, feeds_.unsure_until());
  const Nanos in_reach = decided_ < latest + kReplayReach ? latest : kLongAgo;
  const ClockNote::Now now{host_.runtime.now(), host_.runtime.wall()};
  list_->set_clocks(ClockNote::take({clocks.data(), clocks.size()}, now, *offset, in_reach), doubt);
}

void OwnedChain::watch_machines(const PlacedClocks& taps) {
  const uint64_t machine = taps.empty() ? 0 : taps.front().machine;
  if (taps.empty() || std::ranges::count(taps, machine, &PlacedClock::machine) < std::ssize(taps)) {
    replica_clocks_.reset();
  } else if (!replica_clocks_) {
    std::weak_ptr<ReplicaClocks>& shared = host_.replica_clocks[group_];
    replica_clocks_ = shared.lock();
    if (!replica_clocks_) {
      shared = replica_clocks_ = ReplicaClocks::watch(
          host_.runtime, [&sink = host_.sink, id = group_] { return sink.replicas(id); });
    }
  }
  has_one_clock_ = replica_clocks_ && machine == host_.runtime.machine();
}

// One from before the claim is for the last owner's note to show.
bool OwnedChain::take_own_standstill() {
  const Nanos until = has_one_clock_ ? replica_clocks_->doubt_until() : kLongAgo;
  if (until <= list_->claimed_at() || until <= feeds_.doubt_until()) return false;
  feeds_.doubt(until);
  on_clock_jump();
  return true;
}

Nanos OwnedChain::may_accuse_until() const {
  return std::min(host_.lease_end, has_one_clock_ ? replica_clocks_->through() : kForever);
}

// The verifier counts as away meanwhile, so that no checkpoint is taken of what it has found.
void OwnedChain::await_replicas(Step step) {
  stir();
  const Nanos now = host_.runtime.now();
  if (!aside_) aside_ = std::make_shared<Aside>(Aside{.is_light = true});
  aside_->away = true;
  replica_clocks_->ask([this, now, wanted = std::weak_ptr(aside_), step = std::move(step)]() mutable {
    if (wanted.expired()) return;
    if (take_own_standstill() || clock_jumped_) return rewind();
    if (may_accuse_until() < std::min(now, verifier_->found_at())) {
      needs_to_accuse_until_ = now;
      return drop_verifier();
    }
    aside_->away = false;
    take_step(std::move(step));
  });
}

}  // namespace cw::verify
