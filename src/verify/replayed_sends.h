#pragma once

#include <vector>

#include "verify/assembler.h"
#include "verify/limits.h"

namespace cw::verify {

// Counts a function's own packets once, though their verdicts are saved with no checkpoint.
//
// Such a packet goes to a block by its time, and the next owner places the clocks anew. So one that was told
// at the end of a saved block may now fall at the start of the next, or the reverse. The mark says how many
// were told, and the difference from those that a replay finds in the saved blocks is made up.
class ReplayedSends {
 public:
  static constexpr Nanos kReach = 2 * kClockError;  // By which two owners' clocks may differ.

  explicit ReplayedSends(uint64_t told) : told_(told), met_(told) {}

  // A replay goes on from a checkpoint that was taken when met() was this.
  void resume(uint64_t met) { met_ = std::min(met, told_), is_replaying_ = true; }
  // Until the first round that has no saved block.
  bool is_replaying() const { return is_replaying_; }

  uint64_t told() const { return told_; }  // In the verdicts of blocks, by all owners.
  uint64_t met() const { return met_; }    // Of those.

  // So many have gone to the block, at most this long after it began.
  void note(const Block& block, uint32_t packets, Nanos after) {
    if (!is_replaying_ || after > kReach) return;
    const std::optional<Tag> tag = block.is_pool ? std::nullopt : std::optional(block.closed.tag);
    early_.push_back({after, block.origin.place, tag, packets});
  }

  void tell(uint32_t packets) { told_ += packets, met_ += packets; }

  // They are in a block that has had its verdict. Returns how many no verdict has told.
  uint32_t pass_over(uint32_t packets) { return is_replaying_ ? packets - meet(packets) : 0; }

  // The saved blocks ended by then. Those that were told and not met are the earliest of the next blocks'.
  void end_replay(Assembler& assembler, Nanos saved_until) {
    if (!std::exchange(is_replaying_, false)) return;
    std::ranges::stable_sort(early_, {}, &Early::after);
    for (const auto& [after, place, tag, packets] : std::exchange(early_, {})) {
      Block* block = tag ? assembler.block_of(place, *tag) : assembler.pool_at(place);
      if (block == nullptr || !block->notes || block->origin.start > saved_until + kReach) continue;
      block->notes->policy_sends -= meet(std::min(packets, block->notes->policy_sends));
    }
    met_ = told_;
  }

 private:
  struct Early {
    Nanos after = 0;
    decide::Place place = 0;
    std::optional<Tag> tag;  // None for the pool's.
    uint32_t packets = 0;
  };

  // Returns how many of them were told.
  uint32_t meet(uint32_t packets) {
    const auto told = static_cast<uint32_t>(std::min<uint64_t>(packets, told_ - met_));
    met_ += told;
    return told;
  }

  uint64_t told_;
  uint64_t met_;
  bool is_replaying_ = false;
  std::vector<Early> early_;
};

}  // namespace cw::verify
