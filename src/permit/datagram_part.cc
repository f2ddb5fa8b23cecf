#include "permit/datagram_part.h"

#include <algorithm>

#include "packet/bytes.h"
#include "permit/option_list.h"
#include "permit/recorded_options.h"

namespace cw::packet {
namespace {

constexpr uint8_t kCopiedOption = 0x80;
constexpr uint8_t kDestinationOptions = 60;

void append_to(auto& to, Bytes bytes) { to.insert(to.end(), bytes.begin(), bytes.end()); }

void split_options(Bytes options, DatagramPart& part) {
  while (!options.empty()) {
    const Bytes option = take_option(options);
    if (option[0] > kNoOperation)
      append_to((option[0] & kCopiedOption) != 0 ? part.shared : part.own, option);
  }
}

}  // namespace

boost::container::static_vector<DatagramPart, 2> DatagramPart::of(const Parsed& packet) {
  const Fragment fragment = fragment_of(packet);
  if (packet.cut || fragment.reserved) return {};
  const Bytes body = packet.body;
  DatagramPart part{.offset = fragment.offset, .last = !fragment.more, .shared = {packet.connection.family}};
  boost::container::static_vector<DatagramPart, 2> parts;
  if (packet.connection.family == 4) {
    split_options(body.subspan(kIpv4Size, packet.transport - kIpv4Size), part);
  } else {
    append_to(part.shared, std::array<uint8_t, 3>{static_cast<uint8_t>(body[1] & 0x0f), body[2], body[3]});
    uint8_t type = body[6];
    for (size_t at = kIpv6Size; at < packet.transport;) {
      const size_t size = type == kFragmentHeader ? kFragmentHeaderSize : 8 + 8 * body[at + 1];
      if (type != kFragmentHeader) part.shared.push_back(type);
      if (type == kDestinationOptions && at + size == packet.transport) {
        parts.push_back(part);
        parts.back().bytes = body.subspan(at);
      }
      if (type != kFragmentHeader) append_to(part.shared, body.subspan(at + 1, size - 1));
      type = body[at];
      at += size;
    }
  }
  part.shared.push_back(packet.connection.proto);
  part.ports = Ports::of(packet);
  part.bytes = body.subspan(packet.transport);
  parts.push_back(std::move(part));
  return parts;
}

bool DatagramPart::goes_with(const DatagramPart& piece) const {
  const bool needs_none = piece.offset == 0 ? offset != 0 : piece.own.empty();
  return shared == piece.shared &&
         (needs_none || is_recorded_in({own.data(), own.size()}, {piece.own.data(), piece.own.size()}));
}

bool DatagramPart::differs(const DatagramPart& piece, uint32_t from, uint32_t size) const {
  const uint8_t* ours = &bytes[from - offset];
  const uint8_t* theirs = &piece.bytes[from - piece.offset];
  uint32_t at = 0;
  if (from == 0 && ports && piece.ports && size >= ports->checksum_at + 2U) {
    const Ports::Head kept = ports->kept_of({ours, size});
    if (kept != piece.ports->kept_of({theirs, size})) return true;
    at = kept.size();
  }
  return !std::equal(ours + at, ours + size, theirs + at);
}

uint64_t opening_of(const Parsed& packet, uint32_t seq_offset) {
  const uint8_t proto = packet.connection.proto;
  const Bytes bytes = packet.body.subspan(packet.transport);
  // A cut may move the start to an extension header.
  const bool is_extended = packet.connection.family == 6 &&
                           (proto == kDestinationOptions ||
                            packet.transport > kIpv6Size + (packet.fragment ? kFragmentHeaderSize : 0));
  if (is_extended || bytes.size() < kUdpSize) return 0;
  uint64_t kept = load_be32(&bytes[4]) - seq_offset;
  if (proto == kUdp || proto == kUdpLite)
    kept = kept >> 16 << 16 | Ports::of(packet).value_or(Ports()).other_sum;
  if (proto == kIcmp || proto == kIcmp6) kept = load_be16(&bytes[6]);
  return kept << 8 | proto;
}

}  // namespace cw::packet
