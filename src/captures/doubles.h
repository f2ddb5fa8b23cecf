#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>

#include "captures/dissection.h"

// A capture on several interfaces or hooks holds a packet once for each that it crossed, as on a bond.
namespace cw::verify {

// The frames with one digest that came with no pause between them.
struct Repeats {
  struct Count {
    uint64_t vantage = 0;
    uint64_t frames = 0;
  };

  boost::container::small_vector<Count, 2> by_vantage;
  uint64_t frames = 0;
  uint64_t packets = 0;  // For the user of the window to count.
  Nanos last = 0;
};

class RepeatWindow {
 public:
  static constexpr Nanos kPause = 100 * kMillisecond;

  using Ended = std::function<void(const Repeats&)>;

  explicit RepeatWindow(Ended ended = nullptr) : ended_(std::move(ended)) {}

  // Counts the frame. The result lasts until the next call. Clocks must not fall.
  Repeats& add(const Dissected& frame);

  void end_before(Nanos time);

 private:
  Ended ended_;
  boost::unordered_flat_map<Digest, Repeats> open_;
  std::deque<std::pair<Nanos, Digest>> order_;
};

// How many times a capture usually holds a packet.
class Depths {
 public:
  void count(const Repeats& repeats);

  // Of the packets that pass this vantage: the median number of vantages that they pass.
  uint32_t at(uint64_t vantage) const;

  // Whether nearly all of many packets that pass this vantage pass as many as at() says.
  bool is_habit(uint64_t vantage) const;

  uint32_t usual() const { return vantages_.quantile(0.5); }  // The same for all vantages together.
  bool any_doubled() const;

  // Of the runs of equal frames: all, and those of one frame.
  uint64_t runs() const { return frames_.total(); }
  uint64_t lone_frames() const { return frames_.counts[1]; }

  // The number of frames that nine in ten of many packets have at least, or at most; else 1 or kMost.
  uint32_t least_frames() const { return frames_.total() < kMany ? 1 : frames_.quantile(0.1); }
  uint32_t most_frames() const { return frames_.total() < kMany ? kMost : frames_.quantile(0.9); }

 private:
  static constexpr uint32_t kMost = 64;
  static constexpr uint64_t kMany = 8;

  struct Histogram {
    std::array<uint64_t, kMost + 1> counts{};

    void add(uint64_t depth) { ++counts[std::min<uint64_t>(depth, kMost)]; }
    uint64_t total() const;
    uint32_t quantile(double share) const;
  };

  boost::unordered_flat_map<uint64_t, Histogram> by_vantage_;
  Histogram vantages_;
  Histogram frames_;
};

// Tells a second sighting of a packet from a second packet. A frame is a second sighting only if its vantage
// has not seen the packet yet, and packets there are usually seen that often. So a replay is a second packet
// even when it comes by another interface.
class Doubles {
 public:
  // With `unnamed`, the capture does not say on which of its interfaces it saw a frame.
  Doubles(const Depths& depths, bool unnamed) : depths_(depths), unnamed_(unnamed) {}

  bool is_second_sighting(const Dissected& frame);

 private:
  const Depths& depths_;
  bool unnamed_;
  RepeatWindow window_;
};

}  // namespace cw::verify
