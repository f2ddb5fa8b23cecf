#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/connection.h"
#include "base/result.h"
#include "base/time.h"

// Values as users write and read them. Each error quotes the text and shows a right example.
namespace cw {

// Drops a leading byte-order mark, and white space at both ends.
std::string_view trim(std::string_view text);

// Keeps empty parts, so there is always at least one.
std::vector<std::string_view> split(std::string_view text, char separator);

Result<std::string> parse_hex(std::string_view text);  // Its error does not quote the text.
std::string format_hex(std::string_view raw);

// "3ms", "200us", "1.5s", "1h30m", "7d" or "0". Never negative, and at most 100 years.
Result<Nanos> parse_duration(std::string_view text);

// In the largest unit that fits, to at most three decimals: "200us", "1.5s", "2h".
std::string format_duration(Nanos duration);

// RFC 3339 with any offset, from 1970 to 2261, to nanoseconds since 1970.
Result<Nanos> parse_time(std::string_view text);

// In UTC and whole microseconds: "2027-01-05T11:37:39.000250Z".
std::string format_time(Nanos since_1970);
void append_time(std::string& out, Nanos since_1970);

// Laid out as in Connection.
struct IpAddress {
  std::array<uint8_t, 16> bytes{};
  uint8_t family = 0;  // 4 or 6.

  bool operator==(const IpAddress&) const = default;
};

Result<IpAddress> parse_ip(std::string_view text);
std::string format_ip(const IpAddress& address);

Result<uint16_t> parse_port(std::string_view text);

struct HostPort {
  std::string host;  // A name or an address, without brackets.
  uint16_t port = 0;

  bool operator==(const HostPort&) const = default;
};

// "edge3:7400", "10.0.0.1:7400" or "[::1]:7400". Names are not resolved.
Result<HostPort> parse_host_port(std::string_view text);
std::string format_host_port(const HostPort& address);

// "TCP", "UDP", "ICMP" and a few more, in any case when parsed; the number for the rest.
Result<uint8_t> parse_proto(std::string_view text);
std::string format_proto(uint8_t proto);

// "UDP 192.0.2.7:16384 > 198.51.100.9:20000", "ICMP 192.0.2.7 > 198.51.100.9" or "non-IP".
std::string format_connection(const Connection& connection);

}  // namespace cw
