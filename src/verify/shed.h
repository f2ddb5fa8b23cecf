#pragma once

#include <vector>

#include "packet/sighting.h"
#include "tap/records.h"
#include "verify/fifo.h"
#include "verify/limits.h"

namespace cw::verify {

// The packets that one hop lost in a flood, while a tap there was losing packets.
//
// A Missing record and its indexes cost too much at millions a second. So one record stands for all that a
// run lost, and of each packet this keeps only enough to know it if it turns up. Nothing is indexed until
// some extra packet asks.
class Shed {
 public:
  struct Packet {
    Digest digest : 8 * kDigestBytes = 0;
    Health health : 2 = Health::kHealthy;
    bool arrived : 1 = false;
    bool seen_below : 1 = false;
    bool spared : 1 = false;  // It was claimed while its record was open, so it is not lost.
    uint32_t envelope = 0;    // See fold().
    Tag tag = 0;
  };
  static_assert(sizeof(Packet) == 16);

  struct Batch {
    uint64_t record = 0;  // The number of the Missing record that stands for it.
    Nanos sent = 0;
    Nanos sent_by = 0;
    std::vector<Packet> packets;
    uint64_t first = 0;  // How many packets came before it.

    // Its packets are known again if they turn up by then, or while its record is open.
    Nanos kept_until() const { return sent_by + kStallLimit + tap::kMaxRunTime; }
  };

  struct Found {
    const Batch* batch = nullptr;
    Packet* packet = nullptr;
  };

  static uint32_t fold(Envelope envelope) { return (padded(envelope) ^ envelope >> 32 << 8) & ~kUnpadded; }

  bool empty() const { return batches_.empty(); }
  size_t size() const { return empty() ? 0 : end_ - oldest().first; }  // In packets.

  void add(Batch batch);
  Batch& of_record(uint64_t record);

  const Batch& oldest() const { return batches_.front(); }
  void forget_oldest();

  // The oldest packet with this digest that `fits`, of the last few thousand with it. Null if there is none.
  Found find(Digest digest, const auto& fits) {
    Found oldest;
    if (empty()) return oldest;
    index();
    uint64_t link = heads_[digest & (heads_.size() - 1)];
    for (int tries = 0; tries < kMostTries && link > batches_.front().first; ++tries) {
      const Found each = at(link - 1);
      if (each.packet->digest == digest && fits(*each.batch, *each.packet)) oldest = each;
      link = links_[links_.size() - 1 - (indexed_ - link)];
    }
    return oldest;
  }

 private:
  static constexpr int kMostTries = 4096;

  void index();
  Found at(uint64_t number);

  Fifo<Batch> batches_;
  uint64_t end_ = 0;

  // Hash chains, newest first. A link is a packet's number plus one, so a chain ends where memory does.
  std::vector<uint64_t> heads_;
  Fifo<uint64_t> links_;  // One for each packet that is remembered and below `indexed_`.
  uint64_t indexed_ = 0;
};

}  // namespace cw::verify
