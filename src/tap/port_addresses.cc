#include "tap/port_addresses.h"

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

PortAddresses either(const PortAddresses& a, const PortAddresses& b) {
  PortAddresses both{.has_others = a.has_others || b.has_others};
  std::ranges::set_union(a.addresses, b.addresses, std::back_inserter(both.addresses));
  return a.empty() || b.empty() || both.addresses.size() > PortAddresses::kMostAddresses ? PortAddresses()
                                                                                         : both;
}

void write_port_addresses(Writer& out, const PortAddresses& port) {
  out.varint(port.addresses.size() << 1 | (port.has_others ? 1 : 0));
  for (const MacAddress& address : port.addresses) write_address(out, address);
}

PortAddresses read_port_addresses(Reader& in) {
  const uint64_t head = in.varint();
  if (head >> 1 == 0 || head >> 1 > PortAddresses::kMostAddresses) in.fail();
  PortAddresses port{.has_others = (head & 1) != 0};
  while (in.ok() && port.addresses.size() < head >> 1) port.addresses.push_back(read_address(in));
  if (!std::ranges::is_sorted(port.addresses)) in.fail();
  return port;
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
