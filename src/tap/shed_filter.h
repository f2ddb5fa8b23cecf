#pragma once

#include <array>

#include "packet/tag_hash.h"
#include "tap/lapse_log.h"
#include "tap/pull.h"

namespace cw::tap {

// What a kernel program may shed before a ShedFilter sees it.
struct ShedPlan {
  ShedShare share;
  uint32_t key_print = 0;
  packet::TagHash::Factors factors{};
};

// Leaves a share of one chain's connections out of a tap's logs, on both sides, and tells of each of their
// packets in a lapse. It also keeps count of where the chain's packets fall, to choose that share.
class ShedFilter {
 public:
  static constexpr Nanos kOrderLasts = kSecond;

  // The packets of one level, and Boyer and Moore's guess at a connection that has most of them.
  struct Count {
    void add(const Count& more) {
      packets += more.packets;
      if (more.tag == tag) {
        lead += more.lead;
      } else if (lead >= more.lead) {
        lead -= more.lead;
      } else {
        *this = {packets, more.tag, more.lead - lead};
      }
    }

    uint32_t packets = 0;
    Tag tag = 0;
    uint32_t lead = 0;  // That connection has at least so many.
  };
  using Counts = std::array<Count, ShedShare::kLevels>;

  // `lapses` must outlive it.
  ShedFilter(LapseLog& lapses, ChainId chain, uint32_t key_print)
      : lapses_(lapses), chain_(chain), key_print_(key_print) {}

  // Call it for all packets of the chain, in order. If it returns true, they must not be logged.
  bool sheds(Side side, Tag tag, uint32_t packets, Nanos time) {
    counts_[ShedShare::level_of(tag)].add({packets, tag, packets});
    if (!share_.has(tag)) return false;
    untold_[static_cast<size_t>(side)].add(time, time, packets);
    return true;
  }

  // These two are for what a kernel program has shed.
  void add(Lapse shed);
  void add(const Counts& counts);

  void tell();  // Adds the lapses that it owes.

  // From now on it logs at most this part of such packets as it has lately seen. `rate` is theirs.
  void keep(double part, double rate);

  // Call age() a few times a second, which also ends each of these two that is not repeated.
  void order(const ShedOrder& order, Nanos now);
  void join_others(Nanos now) { joined_at_ = now; }  // It heeds an order's level.
  bool joins_others() const { return joined_at_ > kLongAgo; }
  void age(Nanos now);

  // Tags are by another key from now on.
  void change_key(uint32_t key_print);

  double kept() const;  // The part of its latest packets that it would log.
  const ShedShare& share() const { return share_; }
  uint64_t packets_shed() const { return told_; }

 private:
  struct Untold {
    void add(Nanos first, Nanos last, uint64_t more) {
      *this = {std::min(from, first), std::max(to, last), packets + more};
    }

    Nanos from = kForever;
    Nanos to = kLongAgo;
    uint64_t packets = 0;
  };

  double total() const;
  void renew_share();

  ShedShare share_;  // The next two together.
  std::array<Untold, 2> untold_;
  ShedShare own_;
  ShedOrder order_;
  LapseLog& lapses_;
  ChainId chain_;
  uint32_t key_print_;
  double part_ = 1;
  Nanos ordered_at_ = kLongAgo;
  Nanos joined_at_ = kLongAgo;
  Nanos aged_at_ = kLongAgo;
  uint64_t told_ = 0;
  Counts counts_;
};

}  // namespace cw::tap
