#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "captures/dissection.h"

namespace cw::verify {

// Which checksums a capture saw before an offload had filled them in. Any other that is not right has been
// spoilt, and no receiver takes the packet.
class Offloads {
 public:
  enum class Cut : uint8_t {
    kAsItWas,  // The frame is the original, with no change that a digest covers.
    kOther,
    kMerged,  // It holds several.
  };

  struct State {
    Likeness fit = Likeness::kSame;    // kChanged if it can no longer be delivered, and the original could.
    Health health = Health::kHealthy;  // The worst of any layer. What an offload explains is only weak.
  };

  // The capture that holds an original.
  struct Earlier {
    const Offloads& offloads;
    bool past_a_function = false;    // Which may finish some checksums and not others.
    const Offloads* next = nullptr;  // The capture after it, if only a link lies between those two.
  };

  void note(const Dissected& frame);

  // Field by field and layer by layer, since one that is explained must not excuse another.
  State compare(const Dissected& frame, const Dissected& original, const Earlier& earlier, Cut cut) const;

  // Of a datagram that has lost its checksum, with only a link between this capture and `previous`.
  Likeness of_omitted(const Vitals& layer, const Offloads& previous) const;

  // Whether nothing that the capture does explains why the frame could not be delivered.
  bool is_killed(const Dissected& frame) const;

 private:
  struct Count {
    uint64_t all = 0;
    uint64_t unfinished = 0;
    uint64_t right = 0;
    uint64_t omitted = 0;  // Of those that are right.
    std::array<uint64_t, static_cast<size_t>(Filler::kCount)> by_filler{};
  };

  void note(const Dissected& frame, const Vitals& layer);
  void compare(const Dissected& frame, const Vitals& ours, const Vitals& theirs, const Earlier& earlier,
               Cut cut, State& state) const;
  Likeness of_unfinished(const Dissected& frame, const Vitals& layer, Vitals::Field field) const;
  Likeness of_filler(const Dissected& frame, const Vitals& layer) const;
  Likeness of_still_unfinished(const Dissected& frame, const Vitals& ours, const Vitals& theirs,
                               const Earlier& earlier, Vitals::Field field) const;
  Likeness of_merged(const Vitals& layer) const;

  uint64_t frames_ = 0;
  uint64_t bytes_ = 0;
  uint64_t merged_bytes_ = 0;       // Of the frames whose checksums are as merging leaves them.
  std::array<Count, 2> whole_;      // By field.
  std::array<Count, 2> oversized_;  // Their transport checksums, and their tunnels'.
  boost::unordered_flat_map<uint64_t, Count> by_link_sender_;
  boost::unordered_flat_map<uint64_t, Count> by_address_;
};

}  // namespace cw::verify
