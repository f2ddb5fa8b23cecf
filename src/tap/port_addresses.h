#pragma once

#include "base/edition.h"
#include "base/point.h"
#include "base/wire.h"
#include "packet/sighting.h"

// What lets a verifier confine a port's trouble to that port. It sees no Ethernet address, but only the keyed
// hash of each packet's headers. So a lapse names its guest, and the taps say which hash has which addresses.
namespace cw::tap {

inline constexpr Edition kEditionOfPortLapses = 6;

// Whose frames a lapse is about. With no addresses they may be anyone's.
struct PortAddresses {
  static constexpr size_t kMostAddresses = 32;

  std::vector<MacAddress> addresses;  // In order.
  bool has_others = false;            // It may also use any address that is not known to be in use elsewhere.

  bool empty() const { return addresses.empty(); }
  auto operator<=>(const PortAddresses&) const = default;
};

PortAddresses either(const PortAddresses& a, const PortAddresses& b);

struct Header {
  Envelope keyed = 0;  // Only the bits under kHeaderMask.
  MacAddress to{};
  MacAddress from{};

  bool operator==(const Header&) const = default;
};

// A log gives each header that is in use at least so often.
inline constexpr Nanos kRepeatHeadersEvery = 3 * kSecond;

// In pull_codec.cc's notation:
//
//   port    = var (count * 2 + has others), u48 address for each
//   headers = [u56 keyed, u48 to, u48 from]
void write_port_addresses(Writer& out, const PortAddresses& port);
PortAddresses read_port_addresses(Reader& in);
void write_headers(Writer& out, const std::vector<Header>& headers);
std::vector<Header> read_headers(Reader& in);

}  // namespace cw::tap
