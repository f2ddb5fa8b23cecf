#pragma once

#include <optional>

#include "base/text.h"

namespace cw::push {

// Where the operator lets gateways connect for one tenant. An entry is a name, "*.domain", "*", an address or
// a prefix, each with an optional port: "siem.example.com:6514", "10.8.0.0/24", "[fd00::/64]:443".
//
// A tenant decides what its own names resolve to. So a name opens only public addresses, and any other
// address needs an entry of its own.
class Allowance {
 public:
  static constexpr size_t kMaxEntries = 32;

  static Result<Allowance> parse(const std::vector<std::string>& entries);

  // Whether a destination may name this host.
  bool admits(const HostPort& receiver) const;

  // Whether a gateway may connect to this address of that host.
  bool admits(const HostPort& receiver, const IpAddress& address) const;

 private:
  struct Prefix {
    IpAddress address;
    int bits = 0;

    static Result<Prefix> parse(std::string_view text);
    bool contains(const IpAddress& other) const;
  };
  struct Entry {
    std::optional<Prefix> prefix;
    std::string name;   // Instead.
    uint16_t port = 0;  // 0: any.

    static Result<Entry> parse(std::string_view text);
  };

  static bool is_public(const IpAddress& address);
  bool lists_name(const HostPort& receiver) const;
  bool lists_address(const IpAddress& address, uint16_t port) const;

  std::vector<Entry> entries_;
};

}  // namespace cw::push
