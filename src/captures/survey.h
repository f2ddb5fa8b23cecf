#pragma once

#include <bitset>
#include <boost/unordered/unordered_flat_set.hpp>
#include <memory>
#include <set>
#include <string>

#include "captures/doubles.h"
#include "captures/forms.h"
#include "captures/offloads.h"
#include "captures/wrappings.h"

namespace cw::verify {

// A capture that can be read from its start many times.
struct CaptureInput {
  std::string name;  // For errors and warnings.
  std::function<Result<std::unique_ptr<packet::FrameReader>>()> open;
};

// Reads it once. The frame's bytes last for the call.
Result<packet::CaptureGaps> for_each_frame(const CaptureInput& input,
                                           const std::function<void(const packet::CapturedFrame&)>& visit);

// How a capture was made, as a first reading of all of it shows.
class Survey {
 public:
  // If the file's frames were cut at a length that it does not state, `input` is made to say so.
  static Result<Survey> of(CaptureInput& input, const packet::Digester& digester);

  // Whether next to no packet has the TTL that those of its addresses have in the other.
  bool is_routed_from(const Survey& other) const;

  // Whether nearly every frame has a long tail, which is then a trailer.
  bool has_trailers() const { return nearly_all(tails, frames); }

  // Whether UDP datagrams of sizes that the other lacks are a large part of each.
  bool recuts_datagrams_of(const Survey& other) const;

  // Whether the other has datagrams that look merged, of a size that this lacks, and this may have their
  // parts. It then has more datagrams in all, unless it `lacks_some`.
  bool may_hold_parts_of(const Survey& merged, bool lacks_some) const;

  // Whether this is snapped before the ends of TCP or UDP headers that it needs to tell cutting and joining,
  // and each of the two has more such packets of some size.
  bool may_hide_recutting_of(const Survey& other) const;

  // False only for a UDP datagram of a size that the capture has none of.
  bool may_hold(const Dissected& frame) const;

  // Whether the capture has this chatter, or any of its kind from its sender.
  bool hears(const Dissected& chatter) const;

  // Whether it has this very frame of chatter.
  bool has_chatter(const Dissected& chatter) const {
    return subnet_chatter_.contains(chatter.digest) || link_chatter_.contains(chatter.digest);
  }

  uint64_t copies_of(const Dissected& chatter) const {
    const auto found = chatter_copies_.find(chatter.digest);
    return found == chatter_copies_.end() ? 0 : found->second;
  }

  // By the ends of each mirror: what it means if a frame has other headers there than in the other capture.
  // They are the traffic's own if nearly all are the same, and two sessions' if few are and all is mirrored.
  boost::unordered_flat_map<uint64_t, Likeness> compare_mirrors(const Survey& other) const;

  // The packet in which the frame's innermost one crossed the chain, or null if that was in none. If most of
  // the capture is mirrored, the first mirror is the capture's own.
  const packet::Parsed* carrier_of(const Dissected& frame) const;

  // Whether nearly every frame has a trailer, and `next`, at the other end of a link, does not have the same.
  bool adds_trailers(const Survey& next) const;
  bool has_usual_trailer(const Dissected& frame) const;

  // Whether both have chatter of one subnet, and none from the same sender.
  bool on_another_subnet_than(const Survey& other) const;

  // Whether it holds many fragments of a tunnel that the other does not have.
  bool has_tunnel_fragments_beyond(const Survey& other) const;

  // A form that much of this capture has and the other has nowhere, and in which packets cannot be compared.
  std::optional<std::string_view> form_beyond(const Survey& other) const;

  // Whether this capture has many more frames in that Form than the other; and whether either has, in any.
  bool has_many_more(uint64_t form, const Survey& other) const;
  bool differs_in_forms_from(const Survey& other) const;

  uint64_t frames = 0;
  packet::CaptureGaps gaps;
  uint64_t lost = 0;  // All that it says it missed, whether or not it says when.
  uint64_t snapped = 0;
  size_t shortest_snapped = SIZE_MAX;  // The fewest bytes that it kept of an innermost IP packet.
  uint64_t opaque = 0;
  std::set<size_t> opaque_sizes;  // How much it kept of the outermost packet of opaque frames.
  std::set<int> unknown_link_types;
  bool cooked_v1 = false;
  uint64_t garbled = 0;          // Frames: see has_garbled_tags().
  bool merges_segments = false;  // Some TCP frame is too long for a wire, so shorter ones may be merged too.
  uint64_t tails = 0;
  uint64_t uncovered_sum = 0;  // Equal in two captures if each packet has the same Uncovered parts in both.
  uint64_t cut_twice = 0;      // TCP segments that it also holds, from another vantage, at another length.
  Nanos disorder = 0;          // The most by which a frame's time is before an earlier frame's.
  uint64_t falls = 0;  // How often the time falls by more than SteadyClock takes for a frame out of place.
  Depths depths;
  Offloads offloads;
  Wrappings wrappings;

 private:
  // The longest frames of one interface or mirror.
  struct Longest {
    size_t size = 0;
    bool cut = false;  // Some are shorter than their IP length, and the file does not say why.
  };

  struct FormCount {
    std::string_view name;
    uint64_t frames = 0;
    uint16_t udp_port = 0;  // Of the last, or 0.
  };

  struct Segment {
    uint64_t start = 0;  // A hash of its connection and sequence number.
    uint64_t vantage = 0;
    size_t size = 0;
  };

  using Hashes = boost::unordered_flat_set<uint64_t>;
  using Counts = boost::unordered_flat_map<uint64_t, uint64_t>;

  static Result<Survey> read(const CaptureInput& input, const packet::Digester& digester);
  void note(const packet::CapturedFrame& captured, const Dissected& frame);
  static bool shares(const Hashes& ours, const Hashes& theirs);
  bool is_mirrored() const { return 2 * in_mirrors_ > frames; }
  void note_segment(const Dissected& frame);
  bool has_datagrams_beyond(const Survey& other) const;

  std::vector<Segment> segments_ = std::vector<Segment>(4096);  // Recent ones, by `start`.
  Counts tunnel_fragments_;                                     // By wrapping.
  Counts ttls_;                                                 // By addresses and TTL.
  Counts datagrams_;                                            // By size.
  Counts merged_datagrams_;
  std::map<uint8_t, Counts> sizes_;  // By protocol, for TCP and UDP.
  std::set<uint8_t> headless_;       // Those of the two whose headers are snapped.
  uint64_t all_datagrams_ = 0;
  uint64_t ip_bytes_ = 0;
  boost::unordered_flat_map<uint64_t, Longest> longest_;
  boost::unordered_flat_map<uint64_t, FormCount> forms_;
  Hashes link_chatter_;  // Senders and digests.
  Hashes subnet_chatter_;
  Counts chatter_copies_;                // By digest.
  std::map<uint64_t, Hashes> mirrored_;  // By their ends: the first frames in mirrors, with their headers.
  uint64_t in_mirrors_ = 0;
  uint64_t errors_ = 0;  // ICMP packets.
  std::bitset<UINT16_MAX + 1> udp_ports_;
  Hashes trailed_;  // The first with trailers.
  Counts trailer_sizes_;
  uint64_t trailers_ = 0;
};

}  // namespace cw::verify
