#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <memory>
#include <set>
#include <string>

#include "verify/captures/doubles.h"

namespace cw::verify {

// A capture that can be read from its start many times.
struct CaptureInput {
  std::string name;  // For errors and warnings.
  std::function<Result<std::unique_ptr<packet::FrameReader>>()> open;
};

// Reads it once. The frame's bytes last for the call.
Result<packet::CaptureGaps> for_each_frame(const CaptureInput& input,
                                           const std::function<void(const packet::CapturedFrame&)>& visit);

// How a capture was made, as a first reading of all of it shows. What a way of capturing does, it does to
// packet after packet. So a difference is put down to it only where it is the file's habit, and one packet
// that differs in the same way is still a finding.
class Survey {
 public:
  // A difference in fewer frames than this is no habit.
  static constexpr uint64_t kHabit = 16;

  static Result<Survey> of(const CaptureInput& input, const packet::Digester& digester);

  // How many frames have this Dissected::wrapping.
  uint64_t wrapped(uint64_t wrapping) const;

  // Whether most checksums from this frame's sender are left to an offload.
  bool offloads(const Dissected& frame) const;

  // Whether the capture has this chatter, or any of its kind from its sender.
  bool hears(const Dissected& chatter) const;

  // Whether both have chatter of one subnet, and none from the same sender.
  bool on_another_subnet_than(const Survey& other) const;

  // Whether it holds many fragments of a tunnel that the other does not have.
  bool has_tunnel_fragments_beyond(const Survey& other) const;

  uint64_t frames = 0;
  packet::CaptureGaps gaps;
  uint64_t lost = 0;  // All that it says it missed, whether or not it says when.
  uint64_t snapped = 0;
  size_t shortest_snapped = SIZE_MAX;  // The fewest bytes that it kept of an innermost IP packet.
  uint64_t opaque = 0;
  std::set<size_t> opaque_sizes;  // How much it kept of the outermost packet of opaque frames.
  std::set<int> unknown_link_types;
  bool cooked_v1 = false;
  Nanos disorder = 0;  // The most by which a frame's time is before an earlier frame's.
  Depths depths;

 private:
  struct Checksums {
    uint64_t finished = 0;
    uint64_t unfinished = 0;
  };

  using Hashes = boost::unordered_flat_set<uint64_t>;

  void note(const packet::CapturedFrame& captured, const Dissected& frame);

  boost::unordered_flat_map<uint64_t, uint64_t> wrappings_;
  boost::unordered_flat_map<uint64_t, uint64_t> tunnel_fragments_;  // By wrapping.
  boost::unordered_flat_map<uint64_t, Checksums> by_link_sender_;
  boost::unordered_flat_map<uint64_t, Checksums> by_address_;
  Hashes link_chatter_;  // Senders and digests.
  Hashes subnet_chatter_;
};

}  // namespace cw::verify
