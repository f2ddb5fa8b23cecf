#include "permit/given_up.h"

#include <ranges>

namespace cw::packet {
namespace {

// What a mark says that there was.
enum Mark : uint8_t { kStream, kPage, kWhole, kFirstFragment, kDatagram, kTcpStart };

constexpr uint64_t kAnySource = 0;
constexpr uint32_t kPageSize = 4096;

// The stretches of a TCP stream that so many bytes from `seq` on touch.
auto pages_of(uint32_t seq, uint32_t size) {
  return std::views::iota(uint32_t{0}, (seq % kPageSize + size + kPageSize - 1) / kPageSize) |
         std::views::transform([seq](uint32_t nth) { return (seq + nth * kPageSize) / kPageSize; });
}

}  // namespace

void GivenUp::add(const Held& packet, Nanos now) {
  const Keyed& shape = packet.shape;
  const Nanos until = packet.time + longest_stay_;
  if (until < now) return;

  const auto mark = [&](auto... parts) {
    marks_.add(combined(parts..., shape.connection), packet.time);
    if (may_translate_) marks_.add(combined(parts..., kAnySource), packet.time);
  };
  if (is_stream_data(shape)) {
    mark(kStream);
    for (const uint32_t page : pages_of(shape.seq, shape.size))
      marks_.add(combined(kPage, page, shape.connection), packet.time);
  }
  if (!shape.follows) mark(shape.fragment ? kFirstFragment : kWhole, shape.opening);
  if (!shape.follows && shape.ends.proto == kTcp) mark(kTcpStart, shape.fragment);
  if (shape.fragment || !packet.is_whole())
    marks_.add(combined(kDatagram, held_.datagram_of(packet)), packet.time);

  const uint64_t key = hosts_key(shape);
  const Total* known = totals_.find(key);
  const Total before = known != nullptr && known->until >= now ? *known : Total();
  totals_.put(key, {before.bytes + packet.parsed.body.size(), before.packets + 1, until}, now);
}

uint64_t GivenUp::source_of(const Keyed& left, const Translations::Way* way) const {
  if (!may_translate_) return left.connection;
  return way != nullptr ? hash_(way->source()) : kAnySource;
}

bool GivenUp::has_stream(const Keyed& left, const Translations::Way* way) const {
  if (!is_stream_data(left)) return false;
  const uint64_t source = source_of(left, way);
  if (way == nullptr || !way->seq_offset) return marks_.has(combined(kStream, source));
  return std::ranges::any_of(pages_of(left.seq - *way->seq_offset, left.size),
                             [&](uint32_t page) { return marks_.has(combined(kPage, page, source)); });
}

// A packet that is joined can use only a first fragment's mark, so a fragment takes that last.
bool GivenUp::take_opening(const Keyed& left, const Translations::Way* way) {
  const uint64_t source = source_of(left, way);
  // A sequence offset that is not yet known hides the opening.
  if (left.ends.proto == kTcp && (way == nullptr || !way->seq_offset))
    return (left.fragment && marks_.take(combined(kTcpStart, false, source))) ||
           marks_.take(combined(kTcpStart, true, source));
  return (left.fragment && marks_.take(combined(kWhole, left.opening, source))) ||
         marks_.take(combined(kFirstFragment, left.opening, source));
}

bool GivenUp::has_datagram(uint64_t datagram) const { return marks_.has(combined(kDatagram, datagram)); }

// A piece does not say which hosts a NAT has replaced.
uint64_t GivenUp::hosts_key(const Header& header) const {
  return may_translate_ ? header.ends.proto : hash_(hosts_of(header.ends));
}

uint32_t GivenUp::take_bytes(const Keyed& left, Nanos now) {
  const Total* known = totals_.find(hosts_key(left));
  if (known == nullptr || known->until < now || left.size == 0 || known->bytes < left.size) return 0;
  Total total = *known;
  const uint32_t packets = 1 + uint64_t{left.size} * total.packets / total.bytes;
  total.bytes -= left.size;
  total.packets -= std::min(total.packets, packets - 1);
  totals_.put(hosts_key(left), total, now);
  return packets;
}

}  // namespace cw::packet
