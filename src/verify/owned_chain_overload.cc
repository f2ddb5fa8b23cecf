// What an OwnedChain does when its verifier or one of its taps is short of time or memory.
#include <spdlog/spdlog.h>

#include "verify/owned_chain.h"

namespace cw::verify {
namespace {

// Past this it reads no more from the exit until it has caught up. To begin again would meet the same
// backlog.
constexpr size_t kMostBacklog = 4'000'000;

// A coarse spell that follows another so soon is twice as long, since each change of verifiers has a seam. No
// block has its record until the spell ends.
constexpr Nanos kRelapseWithin = 30 * kSecond;
constexpr Nanos kShortestSpell = 4 * kSecond;
constexpr Nanos kLongestSpell = 32 * kSecond;

constexpr Nanos kLongestTurn = 10 * kSecond;  // Of a small chain that has not caught up, while others wait.

constexpr size_t kMostLeftOut = 1 << 20;  // Of a chain's memory, by its estimate.

constexpr Nanos kLongestLightStep = 250 * kMillisecond;  // With its wait for a spill thread.

constexpr Nanos kTapRepeatsWithin = 400 * kMillisecond;  // That it is overloaded.
constexpr Nanos kOverloadLasts = 2 * kSecond;            // If the tap says no more at all.

}  // namespace

void OwnedChain::count_memory(size_t bytes, bool is_spare) {
  const size_t spare = is_spare ? bytes - bytes % kMemoryGrain : 0;
  if (bytes > 0 && !away()) table_bytes_ = verifier_->table_bytes();
  if (bytes > 0) bytes += table_bytes_;
  // A light chain has much in small lists and in its checkpoint, which its estimate leaves out.
  bytes = (bytes + std::min(bytes / 3, kMostLeftOut) + kMemoryGrain / 2) / kMemoryGrain * kMemoryGrain;
  bytes = std::max(bytes, reserved_bytes_);
  if (std::exchange(held_bytes_, bytes) != bytes) host_.memory.set_held(tenant(), settings_.id(), bytes);
  if (std::exchange(spare_bytes_, spare) != spare) host_.memory.set(tenant(), settings_.id(), spare);
}

void OwnedChain::count_coarse() {
  const size_t bytes = coarse_ ? std::max(coarse_->bytes_held(), MemoryShares::kLeastCount) : 0;
  host_.memory.change_count(std::exchange(coarse_bytes_, bytes), bytes);
}

void OwnedChain::count_unsaved() {
  const size_t bytes = list_ ? list_->outbox().unsaved_bytes() : 0;
  host_.memory.change_unsaved(std::exchange(unsaved_bytes_, bytes), bytes);
}

// What piles up while a tap is away can be read again when it is back.
void OwnedChain::give_up_memory() {
  const size_t reserved = std::exchange(reserved_bytes_, 0);
  if (!verifier_) return wait_for_turn(reserved);  // It had yet to begin its turn.
  if (can_forget()) {
    give([](ChainVerifier& verifier) { verifier.forget_told(); });
    return count_memory(away() ? 0 : verifier_->bytes_held(), false);
  }
  // Only a checkpoint keeps what it has found and not yet told, so it is counted again when its step ends.
  if (away()) return count_memory(0, false);
  if (!feeds_.all_give(host_.runtime.now())) return set_aside();
  if (host_.memory.takes_turns(held_bytes_)) return wait_for_turn(held_bytes_);
  // A count numbers its strays within a log, and a new chain's mark has its first in a step or two.
  if (list_->mark().log == 0 && !list_->skipping()) return count_memory(0, false);
  give_up_backlog("has more than its tenant's share of memory");
}

void OwnedChain::wait_for_turn(size_t bytes) {
  if (verifier_) verifier_->forget_told();  // That is most of a checkpoint.
  set_aside();
  count_memory(0, false);
  awaited_bytes_ = std::max(bytes, kMemoryGrain);
  constexpr size_t kCopies = 2;  // The sink keeps the last that it saved.
  host_.memory.wait(tenant(), settings_.id(), awaited_bytes_,
                    list_ ? kCopies * encode(list_->checkpoint()).size() : 0);
}

// Its replay takes a while to grow, so it counts as large as it was from the start.
void OwnedChain::take_turn() {
  host_.memory.stop_waiting(settings_.id());
  reserved_bytes_ = std::exchange(awaited_bytes_, 0);
  count_memory(0, false);
  turn_began_ = host_.runtime.now();
  tend(turn_began_);
}

// Returns whether it has ended its turn.
bool OwnedChain::watch_turn(Nanos now) {
  if (held_bytes_ == 0 || away() || (worked_through_ < turn_began_ && now < turn_began_ + kLongestTurn))
    return false;
  const bool ends = host_.memory.is_turn_wanted(tenant()) && host_.memory.takes_turns(held_bytes_);
  if (ends) wait_for_turn(held_bytes_);
  if (std::exchange(reserved_bytes_, 0) > 0) count_memory(verifier_->bytes_held(), is_heavy());
  return ends;
}

void OwnedChain::watch_memory(size_t backlog) {
  if ((backlog > kMostBacklog / (backed_up_ ? 2 : 1)) == backed_up_) return;
  backed_up_ = !backed_up_;
  feeds_.set_reading(reading_, !backed_up_);
}

// One that is still at work has got as far as it has.
Nanos OwnedChain::wait(Nanos now) const {
  const Nanos since = std::min({aside_->working_since, aside_->asked_at, now - aside_->waited});
  return now - std::max(since, std::min(worked_through_, now));
}

void OwnedChain::watch_backlog(Nanos now) {
  // Waits for packets that may yet come can also keep a chain far behind, and those end in verdicts.
  const bool is_at_work = away() && (is_heavy() || aside_->working_since < now - kLongestLightStep);
  const bool overworked = (is_at_work || backed_up_ || !reading_) && feeds_.all_give(now);
  if (swamping_.look(now, worked_through_, overworked) ||
      catch_up_.hopeless(now, decided_through(), overworked, feeds_.through()))
    return give_up_backlog("cannot catch up");
  list_->set_wasted(catch_up_.wasted() / kSecond, decided_through());
}

void OwnedChain::give_up_backlog(std::string_view why) {
  if (!verifier_) return;
  // A count needs sure clocks. Until they are compared, the taps keep the backlog.
  if (!recall_clocks() || !clocks_recalled_) return set_aside();
  const Nanos now = host_.runtime.now();
  ++host_.counters.backlogs_skipped;
  set_aside();
  const recover::Span span = link_feeds();
  // It must also know what has been told. It goes on to the end of a path, so a second
  // would find nothing.
  const bool has_counted_end =
      next_path_ && std::exchange(end_counted_version_, linked_->version()) == linked_->version();
  if (has_counted_end || list_->skipping() || list_->mark().log == 0 ||
      !CoarseVerifier::can_follow(span, list_->checkpoint())) {
    spdlog::warn("chain {} {}, so its backlog is left unverifiable", settings_.id(), why);
    list_->skip();
    return resume();
  }
  spdlog::warn("chain {} {}, so its packets are only counted for now", settings_.id(), why);
  const bool has_relapsed = now < coarse_until_ + kRelapseWithin;
  coarse_spell_ = has_relapsed ? std::min(2 * coarse_spell_, kLongestSpell) : kShortestSpell;
  coarse_ = std::make_unique<CoarseReader>(
      host_.runtime, host_.spill_threads, span, feeds_, *list_,
      CoarseReader::Options{tenant(), settings_.id(), coarse_spell_, decided_, host_.memory.room_of(tenant()),
                            host_.memory.sure_for_a_count(),
                            [this](const VerdictCounts& counts) { host_.counters.add(counts); },
                            next_path_ ? next_path_->not_before(kForever) : kForever});
  count_coarse();
}

void OwnedChain::tend_coarse() {
  note_clocks();
  if (has_one_clock_ && replica_clocks_->through() < kForever) replica_clocks_->ask([] {});  // For next time.
  if (coarse_->tend(may_accuse_until())) return count_coarse();
  catch_up_ = CatchUp();
  rewind();
}

bool OwnedChain::lasts(Nanos overloaded_at) const {
  return host_.runtime.now() < overloaded_at + kOverloadLasts &&
         feeds_.through() < overloaded_at + kTapRepeatsWithin;
}

}  // namespace cw::verify
