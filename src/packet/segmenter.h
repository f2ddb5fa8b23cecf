#pragma once

#include <optional>
#include <span>

#include "packet/layers.h"

// Offloads show a tap or a capture frames that are not what the wire carries. These give the wire's.
namespace cw::packet {

// Cuts a merged (GSO or GRO) TCP or UDP frame into the packets that it stands for, as Linux does: IPv4 ids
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

  // The merged packets all had one IPv4 id. A tunnel's still count up.
  void keep_ip_id() { keeps_id_[layers_.size() - 1] = true; }

  // Keeps each IPv4 id, and TCP's CWR bit, if Linux's own second packet has kept it. `second` is that
  // packet's start, and its first byte stands for the frame's at `start`, which may be negative.
  void follow(Bytes second, ptrdiff_t start);

  // The frame is one UDP datagram, and `segment_size` is the size of its IP fragments (UFO). False if they
  // cannot be worked out: in IPv6, the kernel chooses their id as it cuts.
  bool cut_into_fragments();

  // Gives every packet a wrong TCP or UDP checksum.
  void spoil() { spoils_ = true; }

  const Layers& layers() const { return layers_; }  // Down to the merged one.

  size_t count() const { return payload_.empty() ? 1 : (payload_.size() - 1) / segment_size_ + 1; }

  // Writes packet `index` at the start of `out`, for which the frame's own size is enough, and returns it.
  // Its checksums are right whatever the frame's were, but a tunnel without a UDP checksum gets none.
  std::span<uint8_t> write(size_t index, std::span<uint8_t> out) const;

 private:
  Segmenter() = default;

  void write_fragment(size_t index, std::span<uint8_t> packet) const;
  void write_segment(size_t index, std::span<uint8_t> packet) const;

  Bytes headers_;  // From the start of the frame.
  Bytes payload_;
  size_t segment_size_ = 0;
  std::array<bool, Layers::static_capacity> keeps_id_{};  // By layer.
  bool keeps_cwr_ = false;
  bool fragments_ = false;
  bool spoils_ = false;
  Layers layers_;
};

// Fills in the checksums of a frame that the kernel says were left to an offload (CHECKSUM_PARTIAL), from the
// innermost packet outwards. Use it on no other frame, since it also mends a checksum that is wrong.
void finish_checksums(std::span<uint8_t> frame, Link link = Link::kEthernet);

}  // namespace cw::packet
