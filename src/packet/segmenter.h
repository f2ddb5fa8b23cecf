#pragma once

#include <optional>
#include <span>

#include "packet/chosen_id.h"
#include "packet/layers.h"

// Offloads show a tap or a capture frames that are not what the wire carries. These give the wire's.
namespace cw::packet {

inline constexpr size_t kSctpSize = 12;

// Cuts a merged (GSO or GRO) frame into the packets that it stands for, as Linux does: IPv4 ids
// count up, only the first segment keeps CWR, and only the last keeps FIN and PSH. It never allocates.
class Segmenter {
 public:
  // Which IP packet of a frame was merged.
  enum class Layer : uint8_t {
    kOutermost,  // As in a train of VXLAN datagrams (UDP_SEGMENT, UDP_GRO).
    kTunnelled,  // The next one, in a tunnel of any kind.
    kInnermost,  // The last one that layers_of() finds.
  };

  // `segment_size` is the payload of each packet but the last: the kernel's gso_size. Nothing unless that
  // layer is whole TCP or UDP, wrapped at most in tunnels and link headers. `frame` must outlive it.
  static std::optional<Segmenter> of(Bytes frame, size_t segment_size, Layer layer = Layer::kInnermost,
                                     Link link = Link::kEthernet);

  // For merged SCTP, also in UDP. `sizes` are those of its packets, each with the same link header of any
  // length. Nothing unless they add up to the frame. They must outlive it too.
  static std::optional<Segmenter> of_sctp(Bytes frame, std::span<const uint16_t> sizes);

  // The merged packets all had one IPv4 id. A tunnel's still count up.
  void keep_ip_id() { keeps_id_[layers_.size() - 1] = true; }

  // Keeps each IPv4 id, and TCP's CWR bit, if Linux's own second packet has kept it. `second` is that
  // packet's start, and its first byte stands for the frame's at `start`, which may be negative.
  void follow(Bytes second, ptrdiff_t start);

  // The frame is one UDP datagram, and `segment_size` is the size of its IP fragments (UFO). In IPv6 they get
  // the id 0, since Linux chooses one only as it cuts. False if Linux would make no sound fragments of it.
  bool cut_into_fragments();

  // Gives every packet a wrong TCP or UDP checksum.
  void spoil() { spoils_ = true; }

  const Layers& layers() const { return layers_; }  // Down to the merged one.

  size_t count() const;
  size_t size(size_t index) const;

  // Linux also merges UDP datagrams that all have one IPv4 id, and keeps no note of that.
  RaisedId raised_id(size_t index) const;

  // Writes packet `index` at the start of `out`, and returns it. Its checksums are right whatever the frame's
  // were, but a tunnel without a UDP checksum gets none.
  std::span<uint8_t> write(size_t index, std::span<uint8_t> out) const;

  // Whether the packets are sound TCP segments that nothing wraps. They then differ only in their digests.
  static constexpr size_t kLongestPlainHeader = 128;
  bool is_plain_tcp() const;

  // For those: a segment's IP and TCP headers, with any checksums, which it writes to `out`; and its data.
  Parsed write_header(size_t index, std::span<uint8_t, kLongestPlainHeader> out) const;
  Bytes piece(size_t index) const;

  // Also for those: the frame, and the same cuts of a copy of it.
  Bytes frame() const { return {headers_.data(), headers_.size() + payload_.size()}; }
  Segmenter in_copy(Bytes copy) const;

  // Whether two such frames' segments have the same data and flags, and differ as their first ones do.
  bool is_cut_like(const Segmenter& other) const;

 private:
  Segmenter() = default;

  void number_segment(size_t index, uint8_t* tcp) const;
  void write_fragment(size_t index, std::span<uint8_t> packet) const;
  void write_segment(size_t index, std::span<uint8_t> packet) const;

  Bytes headers_;  // From the start of the frame.
  Bytes payload_;
  size_t segment_size_ = 0;
  std::span<const uint16_t> sctp_sizes_;
  size_t sctp_headers_ = 0;                               // What each of those counts besides its chunks.
  std::array<bool, Layers::static_capacity> keeps_id_{};  // By layer.
  bool keeps_cwr_ = false;
  bool fragments_ = false;
  bool spoils_ = false;
  Layers layers_;
};

// Fills in the checksums of a frame that the kernel says were left to an offload (CHECKSUM_PARTIAL), from the
// innermost packet outwards. Use it on no other frame, since it also mends a checksum that is wrong.
void finish_checksums(std::span<uint8_t> frame, Link link = Link::kEthernet);

// `packet` begins with its SCTP header.
void write_sctp_checksum(std::span<uint8_t> packet);

}  // namespace cw::packet
