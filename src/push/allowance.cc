#include "push/allowance.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <charconv>

#include "os/host.h"

namespace cw::push {
namespace {

// From IANA's registries of special-purpose addresses, with multicast, and 6to4, which wraps any IPv4
// address.
constexpr auto kNotPublic = std::to_array<std::string_view>(
    {"0.0.0.0/8", "10.0.0.0/8", "100.64.0.0/10", "127.0.0.0/8", "169.254.0.0/16", "172.16.0.0/12",
     "192.0.0.0/24", "192.0.2.0/24", "192.88.99.0/24", "192.168.0.0/16", "198.18.0.0/15", "198.51.100.0/24",
     "203.0.113.0/24", "224.0.0.0/3", "2001::/23", "2001:db8::/32", "2002::/16", "3fff::/20"});
constexpr std::string_view kGlobalIpv6 = "2000::/3";

}  // namespace

Result<Allowance::Prefix> Allowance::Prefix::parse(std::string_view text) {
  const size_t slash = text.find('/');
  const auto address = parse_ip(text.substr(0, slash));
  if (!address) return address.error();
  const int most = address->family == 4 ? 32 : 128;
  if (slash == std::string_view::npos) return Prefix{*address, most};
  int bits = -1;
  const char* end = std::from_chars(text.begin() + slash + 1, text.end(), bits).ptr;
  if (end != text.end() || bits < 0 || bits > most) return fail(Code::kInvalid, "'{}' is not a prefix", text);
  return Prefix{*address, bits};
}

bool Allowance::Prefix::contains(const IpAddress& other) const {
  if (other.family != address.family) return false;
  for (int bit = 0; bit < bits; ++bit) {
    if (((address.bytes.at(bit / 8) ^ other.bytes.at(bit / 8)) & 0x80 >> bit % 8) != 0) return false;
  }
  return true;
}

Result<Allowance::Entry> Allowance::Entry::parse(std::string_view text) {
  Entry entry;
  std::string_view host = text;
  if (std::ranges::count(text, ':') == 1 || text.find("]:") != std::string_view::npos) {
    const auto port = parse_port(text.substr(text.rfind(':') + 1));
    if (!port) return port.error();
    if (*port == 0) return fail(Code::kInvalid, "'{}' names port 0", text);
    entry.port = *port;
    host = text.substr(0, text.rfind(':'));
  }
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  if (const auto prefix = Prefix::parse(host)) {
    entry.prefix = *prefix;
    return entry;
  }
  entry.name = boost::algorithm::to_lower_copy(std::string(host));
  if (host == "*" || io::is_host(entry.name.substr(host.starts_with("*.") ? 2 : 0))) return entry;
  return fail(Code::kInvalid, "'{}' is not a name, *.domain, *, address or prefix, with an optional :port",
              text);
}

Result<Allowance> Allowance::parse(const std::vector<std::string>& entries) {
  if (entries.size() > kMaxEntries)
    return fail(Code::kInvalid, "a tenant may be allowed {} receivers at most", kMaxEntries);
  Allowance allowance;
  for (const std::string& text : entries) {
    auto entry = Entry::parse(text);
    if (!entry) return entry.error();
    allowance.entries_.push_back(std::move(*entry));
  }
  return allowance;
}

bool Allowance::admits(const HostPort& receiver) const {
  const auto address = parse_ip(receiver.host);
  return address ? lists_address(*address, receiver.port) : lists_name(receiver);
}

bool Allowance::admits(const HostPort& receiver, const IpAddress& address) const {
  return admits(receiver) && (is_public(address) || lists_address(address, receiver.port));
}

bool Allowance::is_public(const IpAddress& address) {
  const auto holds = [&](std::string_view prefix) { return Prefix::parse(prefix)->contains(address); };
  return (address.family == 4 || holds(kGlobalIpv6)) && std::ranges::none_of(kNotPublic, holds);
}

bool Allowance::lists_name(const HostPort& receiver) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    if (entry.prefix || (entry.port != 0 && entry.port != receiver.port)) return false;
    return entry.name.starts_with('*') ? receiver.host.ends_with(entry.name.substr(1))
                                       : receiver.host == entry.name;
  });
}

bool Allowance::lists_address(const IpAddress& address, uint16_t port) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.prefix && entry.prefix->contains(address) && (entry.port == 0 || entry.port == port);
  });
}

}  // namespace cw::push
