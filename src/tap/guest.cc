#include "tap/guest.h"

#include <algorithm>

#include "tap/records.h"

namespace cw::tap {
namespace {

void write_address(Writer& out, const MacAddress& address) {
  for (const uint8_t byte : address) out.fixed(byte, 1);
}

MacAddress read_address(Reader& in) {
  MacAddress address{};
  for (uint8_t& byte : address) byte = in.fixed(1);
  return address;
}

}  // namespace

Guest either(const Guest& a, const Guest& b) {
  Guest both{.has_others = a.has_others || b.has_others};
  std::ranges::set_union(a.addresses, b.addresses, std::back_inserter(both.addresses));
  return a.empty() || b.empty() || both.addresses.size() > Guest::kMostAddresses ? Guest() : both;
}

void write_guest(Writer& out, const Guest& guest) {
  out.varint(guest.addresses.size() << 1 | (guest.has_others ? 1 : 0));
  for (const MacAddress& address : guest.addresses) write_address(out, address);
}

Guest read_guest(Reader& in) {
  const uint64_t head = in.varint();
  if (head >> 1 == 0 || head >> 1 > Guest::kMostAddresses) in.fail();
  Guest guest{.has_others = (head & 1) != 0};
  while (in.ok() && guest.addresses.size() < head >> 1) guest.addresses.push_back(read_address(in));
  if (!std::ranges::is_sorted(guest.addresses)) in.fail();
  return guest;
}

void write_headers(Writer& out, const std::vector<Header>& headers) {
  out.varint(headers.size());
  for (const Header& header : headers) {
    out.fixed(header.keyed, kEnvelopeBytes);
    write_address(out, header.to);
    write_address(out, header.from);
  }
}

std::vector<Header> read_headers(Reader& in) {
  const size_t count = in.count();
  if (count > kMaxListed) in.fail();
  std::vector<Header> headers;
  while (in.ok() && headers.size() < count)
    headers.push_back({in.fixed(kEnvelopeBytes) & kHeaderMask, read_address(in), read_address(in)});
  return headers;
}

}  // namespace cw::tap
