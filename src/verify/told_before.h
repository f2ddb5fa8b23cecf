#pragma once

#include <map>

#include "verify/checkpoint.h"
#include "verify/notes.h"

namespace cw::verify {

// What has been told about the packets that a replay reads again.
//
// A replay knows the clocks less well, so it may take other copies for each other, and find the same deed in
// another block. This lets it tell each deed once, and leave out of a range the blocks that were vouched for.
class ToldBefore {
 public:
  // Takes up an earlier owner's. Its list of halves has every one that was told after `complete_from`.
  void resume(const Half& half) { add(half, true); }
  void resume(std::span<const BlockName> doubted, Nanos began, Nanos complete_from);

  // Whether an earlier owner has told of this half. Each that it has answers once. `exactly` is for when
  // another half of the kind is still to come, and may be the one that was told.
  bool take(const Half& half, bool exactly = false);
  bool awaits_any() const { return awaited_ > 0; }

  // Whether a finding that take() did not know is news, in a block that began then and has its verdict.
  bool knows_all_from(Nanos time) const { return time > resumed_complete_from_; }

  // The notes' verdict has been given. These say whether a checkpoint must now be saved.
  bool tell(const Notes& notes);
  bool tell(BlockName block, Nanos time, const Notes& notes);
  void skip(BlockName block, Nanos time, const Notes& notes);  // An earlier owner gave it.

  void trim_range(Verdict& verdict) const;

  std::vector<BlockName> doubted() const;
  std::vector<Half> halves(size_t point) const;
  Nanos complete_from() const { return complete_from_; }

  void forget_before(Nanos time);

 private:
  struct Block {
    Nanos time;
    bool doubted;
  };

  struct Told {
    Half half;
    bool awaited;       // An earlier owner told it, and this one has not come to it yet.
    bool lent = false;  // It has answered for any packet, and may still answer for its own.
  };

  void add(const Half& half, bool awaited);

  std::map<BlockName, Block> blocks_;  // Those that share a group of copies with others.
  std::vector<Told> halves_;
  size_t awaited_ = 0;
  Nanos complete_from_ = kLongAgo;
  Nanos resumed_complete_from_ = kForever;
};

}  // namespace cw::verify
