#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <set>

#include "captures/aligner.h"
#include "captures/block_map.h"
#include "verify/layout.h"
#include "verify/spells.h"

namespace cw::verify {

// Counts the copies of each packet at every point, without trusting the aligner's choice among them.
//
// Copies are counted together until something parts them: a packet that is like no other, and that reached
// the exit while every capture kept time. Within such a batch only the counts are facts.
class Census {
 public:
  // Copies of which one was lost, added or altered. It may be any of them.
  struct Harm {
    Digest digest = 0;
    Tag tag = 0;
    Nanos from = 0;
    Nanos to = 0;
  };

  // Without an entry, the first capture is what the others are counted against.
  Census(const pb::Chain& chain, bool has_entry, std::function<void(const Harm&)> on_harm);

  // One of the entry's. Returns the block of its last copy, if that is near.
  std::optional<BlockMap::Block> sent(const packet::Digested& packet, Nanos time, BlockMap::Block block);
  void arrived(size_t point, const Aligner::Placed& placed);

  // Without an entry: the first capture does not fit the manifest's runs here.
  void miscounted(Nanos from, Nanos to);

  // Every point has given its packets from before this time.
  void advance(Nanos covered);

  // What is said of earlier times is final.
  Nanos horizon() const;

  // The time of the first copy that has yet to be counted in full; kForever if there is none.
  Nanos first_uncounted_copy() const;

  // Where the aligner had to guess which copy a capture held, or which a function had blocked.
  const Spells& guessed() const { return guessed_; }

  // Where the hop's two ends differ in a way that no policy allows, whichever copy is which.
  const Spells& differing(size_t hop) const { return differing_[hop]; }

 private:
  struct Sighting {
    Digest digest = 0;
    Nanos time = 0;
    Tag tag = 0;
    Health health = Health::kHealthy;
    bool is_reply = false;  // A function made it from another packet, as it is allowed to.
    bool astray = false;    // These two are as in Aligner::Placed.
    Spells::Spell sent{};
    Nanos due = time;  // Of the copy that it was taken for.
    Nanos overtaken_by = 0;
    Nanos clock = 0;
  };

  struct Overtaken {
    Nanos time = 0;
    Nanos clock = 0;
    Nanos by = 0;
  };

  struct Batch {
    Nanos from = 0;
    Nanos to = 0;
    boost::container::small_vector<uint32_t, 4> counts;  // By point. Empty once it is closed.
    boost::container::small_vector<uint64_t, 4> dues;    // By point, summed.
    Nanos last_sent = kLongAgo;
    Nanos in_step = kLongAgo;  // When every point last had the same count.
    Tag tag = 0;
    Health health = Health::kHealthy;  // As sent.
    bool dense = false;                // Two were sent too close together for a clock to tell apart.
    bool repeated = false;
    bool spoilt = false;
    bool astray = false;  // One copy may have made up for the loss of another.
    bool is_reply = false;
  };

  struct Copies {
    uint32_t near = 0;  // In `recent_`, or sent and yet to be counted.
    BlockMap::Block last_block;
    Batch batch;
  };

  std::optional<size_t> next_point(Nanos before) const;
  void count(size_t point, const Sighting& sighting);
  bool shows_its_gap(const Batch& batch) const;
  bool changed_order(const Batch& batch, Nanos gap) const;
  bool may_hide_a_swap(const Batch& batch) const;
  void close(Digest digest, Batch& batch);
  void note_difference(size_t hop, Nanos from, Nanos to);
  void forget_oldest();

  Layout layout_;
  size_t first_;  // The point that the others are counted against.
  std::function<void(const Harm&)> on_harm_;
  std::vector<std::deque<Sighting>> waiting_;  // By point.
  boost::unordered_flat_map<Digest, Copies> copies_;
  std::deque<std::pair<Nanos, Digest>> recent_;
  std::multiset<Nanos> open_since_;  // Of the batches of repeated packets.
  Nanos counted_ = kLongAgo;
  Nanos parted_ = kLongAgo;
  Spells off_time_;
  std::vector<std::deque<Overtaken>> overtaken_;  // By point.
  Spells miscounted_;
  Spells altered_;  // A function may have altered a copy that it seems to have blocked.
  Spells guessed_;
  std::vector<Spells> differing_;  // By hop.
};

}  // namespace cw::verify
