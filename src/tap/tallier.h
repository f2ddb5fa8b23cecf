#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "tap/packed_packets.h"
#include "tap/tally.h"

namespace cw::tap {

// Makes one reader's tallies of one log, from the packets that the log has stored. So it costs nothing until
// it is asked, and can tally a backlog.
class Tallier {
 public:
  static constexpr Nanos kLongestTally = 100 * kMillisecond;  // But for one run.

  // It remembers digests in two generations. Each lasts so long, or until it has so many, which take 35 MB.
  static constexpr Nanos kGeneration = 8 * kSecond;
  static constexpr size_t kMostInGeneration = 3'400'000;

  // It keeps its memory counted in `bytes`, which must outlast it.
  Tallier(Tallying wanted, size_t& bytes, size_t most_in_generation = kMostInGeneration);
  ~Tallier() { all_bytes_ -= bytes_; }
  Tallier(const Tallier&) = delete;
  Tallier& operator=(const Tallier&) = delete;

  // Takes the log's next run, and appends to `done` any tally that it does not fit into.
  void add(const Run& run, const PackedPackets& packets, std::vector<Tally>& done);

  void close(std::vector<Tally>& done);

  // The next run does not follow the last. No tally may be open.
  void forget();

 private:
  // An entry has a digest's upper bits, and below them the number of the first tally that had it.
  static constexpr int kNumberBits = 16;
  static constexpr uint64_t kNumberMask = (1 << kNumberBits) - 1;
  struct ByDigest {
    size_t operator()(uint64_t entry) const { return entry >> kNumberBits; }
    bool operator()(uint64_t one, uint64_t other) const { return (one ^ other) <= kNumberMask; }
  };
  struct Generation {
    boost::unordered_flat_set<uint64_t, ByDigest, ByDigest> entries;
    Nanos since = kForever;
    uint64_t first_number = 0;
  };

  void age(const Run& run);
  bool is_repeat(Digest digest);

  Tallying wanted_;
  size_t& all_bytes_;
  size_t bytes_ = 0;
  size_t most_in_generation_;
  Tally open_;
  std::vector<Lane> lanes_;  // By number.
  uint64_t number_ = 0;      // Of the open tally.
  Generation young_;
  Generation old_;
};

}  // namespace cw::tap
