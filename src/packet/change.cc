#include "packet/change.h"

#include <algorithm>

#include "packet/checksum.h"

namespace cw::packet {
namespace {

constexpr size_t kIcmpSize = 8;
constexpr size_t kPortsSize = 4;
constexpr size_t kEchoIdAt = 4;
constexpr size_t kIcmpChecksumAt = 2;
constexpr size_t kUdpChecksumAt = 6;
constexpr size_t kTcpChecksumAt = 16;

bool is_icmp(const Connection& ends) { return ends.proto == (ends.family == 4 ? kIcmp : kIcmp6); }
bool has_ports(const Connection& ends) { return ends.proto == kTcp || ends.proto == kUdp; }

bool is_echo(const Connection& ends, Bytes segment) {
  if (!is_icmp(ends) || segment.size() < kIcmpSize) return false;
  return ends.family == 4 ? segment[0] == 0 || segment[0] == 8 : segment[0] == 128 || segment[0] == 129;
}

bool is_error(const Connection& ends, Bytes segment) {
  if (!is_icmp(ends) || segment.size() < kIcmpSize) return false;
  const uint8_t type = segment[0];
  return ends.family == 4 ? type == 3 || type == 11 || type == 12 : type >= 1 && type <= 4;
}

void zero(std::span<uint8_t> bytes, size_t at, size_t size) {
  if (at < bytes.size()) std::fill_n(&bytes[at], std::min(size, bytes.size() - at), 0);
}

// Adds to `rest`, and returns what it added.
std::span<uint8_t> append(auto& rest, Bytes bytes) {
  rest.insert(rest.end(), bytes.begin(), bytes.end());
  return {rest.data() + rest.size() - bytes.size(), bytes.size()};
}

void zero_ip_fields(std::span<uint8_t> header, uint8_t family, bool is_quote) {
  if (family == 4) {
    zero(header, 2, 4);
    zero(header, 10, 10);
    if (!is_quote) header[1] = header[8] = 0;
  } else {
    zero(header, 4, 2);
    zero(header, 8, 32);
    if (!is_quote) store_be16(header.data(), load_be16(header.data()) & 0xf00f);
    if (!is_quote) header[7] = 0;
  }
}

bool quotes(const Shape& error, const Shape& packet) {
  if (error.quoted != packet.ends || error.ends.dest != packet.ends.src) return false;
  if (error.id != packet.id || error.seq != packet.seq) return false;
  const size_t both = std::min(error.data.size(), packet.data.size());
  return std::ranges::equal(error.data.first(both), packet.data.first(both)) &&
         std::ranges::all_of(error.data.subspan(both), [](uint8_t byte) { return byte == 0; });
}

}  // namespace

Shape::Shape(const Parsed& packet) {
  ends = split(packet, false);
  const Bytes segment = packet.body.subspan(packet.transport);
  if (packet.fragment || !is_error(ends, segment)) return;
  const Parsed quote = parse_body(data, packet.ether_type);
  if (quote.connection.family != ends.family) return;
  const Bytes whole = data;
  quoted = split(quote, true);
  data = whole.subspan(data.data() - whole.data());  // With any padding and extensions after the quote.
}

Connection Shape::split(const Parsed& packet, bool is_quote) {
  Connection found = packet.connection;
  found.vlans = {};
  const Bytes segment = packet.body.subspan(packet.transport);
  const Fragment fragment = fragment_of(packet);
  id = fragment.id;
  zero_ip_fields(append(rest, packet.body.first(packet.transport)), found.family, is_quote);

  size_t header_size = 0;
  if (fragment.offset == 0 && has_ports(found) && segment.size() >= kUdpSize) {
    found.src_port = load_be16(&segment[0]);
    found.dest_port = load_be16(&segment[2]);
    header_size = found.proto == kUdp || segment.size() < kTcpSize
                      ? (found.proto == kUdp ? kUdpSize : segment.size())
                      : std::clamp<size_t>(4 * (segment[12] >> 4), kTcpSize, segment.size());
    if (found.proto == kTcp) split_tcp(segment, header_size);
    if (found.proto == kUdp) append(rest, segment.subspan(kPortsSize, 2));
  } else if (fragment.offset == 0 && is_icmp(found) && segment.size() >= kIcmpSize) {
    header_size = kIcmpSize;
    const std::span<uint8_t> header = append(rest, segment.first(kIcmpSize));
    zero(header, kIcmpChecksumAt, 2);
    if (is_echo(found, segment)) {
      found.src_port = found.dest_port = load_be16(&segment[kEchoIdAt]);
      zero(header, kEchoIdAt, 2);
    }
  }
  data = segment.subspan(header_size);
  const size_t stated =
      found.family == 4 ? load_be16(&packet.body[2]) : kIpv6Size + load_be16(&packet.body[4]);
  size = packet.cut ? stated - packet.transport - header_size : data.size();
  return found;
}

// A quote may end anywhere after the sequence number.
void Shape::split_tcp(Bytes segment, size_t header_size) {
  seq = load_be32(&segment[4]);
  const std::span<uint8_t> header = append(rest, segment.first(std::min(header_size, kTcpSize)));
  zero(header, 0, 8);
  zero(header, kTcpChecksumAt, 2);
  if (header_size < kTcpSize) return;
  flags = std::exchange(header[kTcpFlagsAt], 0);
  if ((flags & kTcpAck) != 0) {
    ack = load_be32(&segment[8]);
    zero(header, 8, 4);
  }
  // A length that is out of range is no matter of options.
  if (size_t{4} * (header[12] >> 4) == header_size) header[12] &= 0x0f;
  options = segment.subspan(kTcpSize, header_size - kTcpSize);
}

Connection reversed(Connection connection) {
  std::swap(connection.src, connection.dest);
  std::swap(connection.src_port, connection.dest_port);
  return connection;
}

std::optional<Permissions> needed_for(const Shape& entered, const Shape& left) {
  if (entered.size != left.size || entered.flags != left.flags || entered.rest != left.rest ||
      entered.quoted.has_value() != left.quoted.has_value() || !std::ranges::equal(entered.data, left.data)) {
    return std::nullopt;
  }
  const bool translated = entered.ends != left.ends || entered.quoted != left.quoted;
  const bool normalized = entered.id != left.id || entered.seq != left.seq || entered.ack != left.ack ||
                          !std::ranges::equal(entered.options, left.options);
  return (translated ? kNat : 0) | (normalized ? kNormalize : 0);
}

bool cut_alike(const Shape& entered, const Shape& left) {
  constexpr uint8_t kOfOneSegment = kTcpPsh | kTcpFin | kTcpCwr;
  return entered.rest == left.rest && ((entered.flags ^ left.flags) & ~kOfOneSegment) == 0 &&
         (left.flags & (kTcpSyn | kTcpRst)) == 0 && entered.size == entered.data.size() &&
         left.size == left.data.size();
}

std::optional<DatagramPart> DatagramPart::of(const Parsed& packet) {
  const Connection& ends = packet.connection;
  const size_t plain = ends.family == 4 ? kIpv4Size : kIpv6Size + (packet.fragment ? 8 : 0);
  const Fragment fragment = fragment_of(packet);
  if (packet.transport != plain || packet.cut || fragment.reserved) return std::nullopt;
  const Bytes segment = packet.body.subspan(packet.transport);
  DatagramPart part{.offset = fragment.offset,
                    .last = !fragment.more,
                    .label = ends.family == 6 ? load_be32(packet.body.data()) & 0xfffff : 0,
                    .bytes = {segment.begin(), segment.end()}};
  const size_t checksum = ends.proto == kTcp   ? kTcpChecksumAt
                          : ends.proto == kUdp ? kUdpChecksumAt
                                               : kIcmpChecksumAt;
  if (part.offset != 0 || segment.size() < checksum + 2 || !(has_ports(ends) || is_echo(ends, segment)))
    return part;

  const Bytes ports = has_ports(ends) ? segment.first(kPortsSize) : segment.subspan(kEchoIdAt, 2);
  const uint64_t addresses = ends.proto == kIcmp ? 0 : sum_words(ends.src) + sum_words(ends.dest);
  const uint16_t field = load<uint16_t>(&segment[checksum]);
  if (field != 0 || ends.proto != kUdp)
    store(&part.bytes[checksum], fold(field + addresses + sum_words(ports)));
  zero(part.bytes, ports.data() - segment.data(), ports.size());
  return part;
}

// RFC 9293 says which numbers a reset has. No reset answers a reset, and no error an error.
Answer answer_to(const Shape& dropped, const Shape& left) {
  if (dropped.quoted) return Answer::kNone;
  if (left.quoted) return quotes(left, dropped) ? Answer::kToSender : Answer::kNone;
  if ((left.flags & (kTcpRst | kTcpSyn)) != kTcpRst || left.size != 0 || (dropped.flags & kTcpRst) != 0)
    return Answer::kNone;
  const uint32_t next = dropped.seq + dropped.size + ((dropped.flags & kTcpSyn) != 0 ? 1 : 0) +
                        ((dropped.flags & kTcpFin) != 0 ? 1 : 0);
  if (left.ends == dropped.ends && (left.seq == dropped.seq || left.seq == next)) return Answer::kToReceiver;
  const bool numbered = (dropped.flags & kTcpAck) != 0 ? left.seq == dropped.ack : left.ack == next;
  return left.ends == reversed(dropped.ends) && numbered ? Answer::kToSender : Answer::kNone;
}

}  // namespace cw::packet
