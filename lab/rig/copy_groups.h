#pragma once

#include "lab/rig/history.h"

namespace cw::lab {

// How long a verifier may wait for a packet: 3 s, with the half second that whole runs add and 100 ms for
// clocks.
inline constexpr Nanos kVerifierSlack = 600 * kMillisecond;
inline constexpr Nanos kLongestWait = 3 * kSecond + kVerifierSlack;
inline constexpr Nanos kLongestOvertaken = 400 * kMillisecond + kVerifierSlack;

// Identical packets that follow each other so closely that a verifier may take one for another.
struct CopyGroup {
  Nanos first = 0;       // When the first entered the chain.
  uint32_t packets = 0;  // That the tagger was given.
  uint32_t missing = 0;  // How often one failed to reach the next point, for any reason.
  uint32_t extra = 0;    // How often one appeared from elsewhere.
  bool blocked = false;
  bool harmed = false;      // By an act, or by a tap.
  bool stream = false;      // For about a second, there was always one in the chain.
  bool may_cancel = false;  // One that went missing and another that appeared may make up for each other.
};

class CopyGroups {
 public:
  explicit CopyGroups(const History& history);  // Which must outlive this.

  const CopyGroup& of(size_t packet) const { return groups_[group_of_[packet]]; }

  // A copy may leave a hop in the next one's place, and so on, until the stream pauses or three other packets
  // overtake it. These give a packet and the copies so linked to it on the way to `place`, nearest first.
  std::vector<size_t> stream_before(size_t packet, size_t place) const { return stream(packet, place, -1); }
  std::vector<size_t> stream_after(size_t packet, size_t place) const { return stream(packet, place, 1); }

 private:
  std::vector<size_t> stream(size_t packet, size_t place, int step) const;
  bool is_overtaken(size_t copy, size_t next, size_t place) const;

  const std::vector<History::Packet>& packets_;
  std::vector<CopyGroup> groups_;
  std::vector<size_t> group_of_;
};

}  // namespace cw::lab
