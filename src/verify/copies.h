#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "verify/hop_ends.h"

namespace cw::verify {

// Gives the packets of one run their traces below. Senders repeat packets byte for byte, so where a copy is
// missing or extra it must say which, and has only order and time to go by.
class Copies {
 public:
  // The run is the first of `ends.up`. `matches` has its packets, and outlives this.
  Copies(HopEnds& ends, std::vector<Match>& matches);

  bool contains(Digest digest) const { return by_digest_.contains(digest); }

  // Offers a free trace, in order. Returns whether a packet took it, first come, first served.
  bool offer(Digest digest, uint64_t place);

  // Corrects those choices once all are offered. False if it needs more input, and must be called again.
  bool tell_apart();

 private:
  enum class Answer : uint8_t { kYes, kNo, kWait };
  static constexpr uint32_t kNone = UINT32_MAX;

  // The packets with one digest, linked by `next_copy_`.
  struct Same {
    uint32_t first;
    uint32_t unfound;  // The first of them that has no place yet.
  };

  // The first packet of the later runs that no trace has claimed or passed over.
  struct Unclaimed {
    size_t run = 1;
    size_t index = 0;
    const std::vector<tap::Detail>* details = nullptr;
  };

  struct Landmarks {
    std::vector<uint64_t> places;
    std::vector<int64_t> before;
    Nanos least_delay = kForever;
  };

  void learn_delay();
  std::optional<Nanos> sent_at(uint64_t place) const;
  Nanos delay_of(uint64_t place, uint32_t index) const;
  Nanos horizon_of(const Match& match) const {
    return ends_.below.segment_of(match.place).last + kOvertakenLimit;
  }

  bool yield_to_later_copies();
  bool yield_copies(std::span<Match* const> copies);
  Answer belongs_to_later_copy(const Match& match);
  Answer find_later_copy(uint64_t place, Nanos seen_by, Unclaimed& next);
  uint64_t undelivered_copy_after(const Match& match) const;

  Landmarks landmarks() const;
  bool any_in_doubt(std::span<const uint32_t> sent, std::span<const uint64_t> arrived,
                    Nanos least_delay) const;
  void choose_among_copies();

  HopEnds& ends_;
  std::vector<Match>& matches_;
  boost::unordered_flat_map<Digest, Same> by_digest_;
  std::vector<uint32_t> next_copy_;
  boost::unordered_flat_map<Digest, std::vector<uint64_t>> surplus_;  // Further copies below, by place.
};

}  // namespace cw::verify
