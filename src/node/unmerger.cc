#include "node/unmerger.h"

#include <algorithm>

#include "packet/offload.h"

namespace cw::node {
namespace {

using packet::kVxlanSize;

constexpr size_t kLeastFullSegment = 256;  // As a datagram. Shorter ones are not worth parsing.
constexpr size_t kEthernetMtu = 1500;
constexpr size_t kSafeMtu = 1280;  // For segments of unknown size. TCP may be cut anywhere.

std::optional<packet::Parsed> long_tcp_in(Bytes datagram) {
  if (datagram.size() < kLeastFullSegment) return std::nullopt;
  packet::Parsed parsed = packet::parse(datagram.subspan(kVxlanSize));
  if (parsed.connection.proto != packet::kTcp || parsed.checksum == 0) return std::nullopt;
  return parsed;
}

// Its sequence and acknowledgement numbers, which a NAT leaves as they are.
uint64_t numbers(const packet::Parsed& tcp) { return packet::load<uint64_t>(&tcp.body[tcp.transport + 4]); }

}  // namespace

void Unmerger::note(std::span<const tap::Arrival> arrivals) {
  for (const tap::Arrival& arrival : arrivals) {
    if (const auto tcp = long_tcp_in(arrival.datagram))
      noted_.push_back({numbers(*tcp), tcp->body.size() - tcp->payload});
  }
}

size_t Unmerger::segment_size(Bytes datagram) const {
  const std::optional<packet::Parsed> tcp = long_tcp_in(datagram);
  if (!tcp || !packet::awaits_offload(*tcp)) return 0;
  const auto first = std::find_if(noted_.rbegin(), noted_.rend(),
                                  [key = numbers(*tcp)](const Segment& each) { return each.numbers == key; });
  if (first != noted_.rend()) return first->payload;
  return tcp->body.size() > kEthernetMtu && tcp->payload < kSafeMtu / 2 ? kSafeMtu - tcp->payload : 0;
}

void Unmerger::cut(std::vector<tap::Arrival>& arrivals) {
  cutter_.clear();
  result_.clear();
  for (const tap::Arrival& arrival : arrivals) {
    const size_t size = segment_size(arrival.datagram);
    const auto segmenter = size == 0 ? std::nullopt
                                     : packet::Segmenter::of(arrival.datagram.subspan(kVxlanSize), size,
                                                             packet::Segmenter::Layer::kOutermost);
    segmenter ? cutter_.cut(arrival, *segmenter, result_) : result_.push_back(arrival);
  }
  arrivals.swap(result_);
}

}  // namespace cw::node
