#include "base/text.h"

#include <arpa/inet.h>
#include <fmt/compile.h>
#include <google/protobuf/util/time_util.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/split.hpp>
#include <charconv>
#include <chrono>
#include <cmath>
#include <optional>

namespace cw {
namespace {

struct Unit {
  std::string_view name;
  Nanos size;
};

constexpr Nanos kMinute = 60 * kSecond;
constexpr Nanos kHour = 60 * kMinute;
constexpr Nanos kDay = 24 * kHour;
constexpr int64_t kYear2262 = 9'214'646'400;  // In seconds.
constexpr Nanos kMaxDuration = 36525 * kDay;
constexpr std::array<Unit, 7> kUnits{{{"d", kDay},
                                      {"h", kHour},
                                      {"m", kMinute},
                                      {"s", kSecond},
                                      {"ms", kMillisecond},
                                      {"us", kMicrosecond},
                                      {"ns", 1}}};

struct Proto {
  std::string_view name;
  uint8_t number;
};

constexpr std::array<Proto, 9> kProtos{{{"ICMP", 1},
                                        {"IGMP", 2},
                                        {"TCP", 6},
                                        {"UDP", 17},
                                        {"GRE", 47},
                                        {"ESP", 50},
                                        {"AH", 51},
                                        {"IPv6-ICMP", 58},
                                        {"SCTP", 132}}};

template <typename Number>
std::optional<Number> to_number(std::string_view text) {
  Number value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

std::string_view take_prefix(std::string_view& text, size_t size) {
  const std::string_view prefix = text.substr(0, size);
  text.remove_prefix(prefix.size());
  return prefix;
}

}  // namespace

std::string_view trim(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  constexpr std::string_view kSpace = " \t\r\n";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  take_prefix(text, text.find_first_not_of(kSpace));
  return text.substr(0, text.find_last_not_of(kSpace) + 1);
}

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  boost::algorithm::split(parts, text, [&](char c) { return c == separator; });
  return parts;
}

Result<std::string> parse_hex(std::string_view text) {
  if (text.size() % 2 != 0 || text.find_first_not_of("0123456789abcdefABCDEF") != std::string_view::npos) {
    return fail(Code::kInvalid, "expected pairs of hex digits");
  }
  return boost::algorithm::unhex(std::string(text));
}

std::string format_hex(std::string_view raw) { return boost::algorithm::hex_lower(std::string(raw)); }

Result<Nanos> parse_duration(std::string_view text) {
  if (text == "0") return Nanos{0};
  constexpr std::string_view kDigits = "0123456789.";
  long double total = 0;
  std::string_view rest = text;
  do {
    const auto amount = to_number<double>(take_prefix(rest, rest.find_first_not_of(kDigits)));
    const auto* unit = std::ranges::find(kUnits, take_prefix(rest, rest.find_first_of(kDigits)), &Unit::name);
    if (!amount || unit == kUnits.end()) {
      return fail(Code::kInvalid, "'{}' is not a duration such as 200us, 3ms, 1.5s, 10m, 2h or 7d", text);
    }
    total += static_cast<long double>(*amount) * unit->size;
  } while (!rest.empty());
  if (total > kMaxDuration) return fail(Code::kInvalid, "the duration '{}' is over 100 years", text);
  return Nanos{std::llround(total)};
}

std::string format_duration(Nanos duration) {
  const double size = std::abs(static_cast<double>(duration));
  for (const Unit& unit : kUnits) {
    if (size < unit.size) continue;
    return fmt::format("{:g}{}", std::round(1000.0 * duration / unit.size) / 1000, unit.name);
  }
  return "0s";
}

Result<Nanos> parse_time(std::string_view text) {
  using google::protobuf::util::TimeUtil;
  constexpr size_t kDateSize = 10;

  // RFC 3339 allows small letters and a space, which the library does not.
  std::string strict(text);
  if (strict.size() > kDateSize && (strict[kDateSize] == ' ' || strict[kDateSize] == 't'))
    strict[kDateSize] = 'T';
  if (strict.ends_with('z')) strict.back() = 'Z';
  google::protobuf::Timestamp time;
  if (strict.find('T') == kDateSize && strict.find('\0') == std::string::npos &&
      TimeUtil::FromString(strict, &time) && time.seconds() >= 0 && time.seconds() < kYear2262) {
    return TimeUtil::TimestampToNanoseconds(time);
  }
  return fail(Code::kInvalid, "'{}' is not a time such as 2027-01-05T11:37:39Z", text);
}

void append_time(std::string& out, Nanos since_1970) {
  using namespace std::chrono;
  // So that parse_time() takes it back, whatever a clock or a verifier said.
  const nanoseconds readable(std::clamp<Nanos>(since_1970, 0, kYear2262 * kSecond - 1));
  const auto time = floor<microseconds>(sys_time<nanoseconds>(readable));
  const year_month_day date(floor<days>(time));
  const hh_mm_ss clock(time - floor<days>(time));
  auto text = std::to_array("YYYY-MM-DDThh:mm:ss.uuuuuuZ");
  const auto put = [&](size_t first, size_t digits, uint32_t value) {
    for (; digits > 0; --digits, value /= 10) text[first + digits - 1] = static_cast<char>('0' + value % 10);
  };
  put(0, 4, static_cast<int>(date.year()));
  put(5, 2, static_cast<unsigned>(date.month()));
  put(8, 2, static_cast<unsigned>(date.day()));
  put(11, 2, clock.hours().count());
  put(14, 2, clock.minutes().count());
  put(17, 2, clock.seconds().count());
  put(20, 6, clock.subseconds().count());
  out.append(text.data(), text.size() - 1);
}

std::string format_time(Nanos since_1970) {
  std::string text;
  append_time(text, since_1970);
  return text;
}

Result<IpAddress> parse_ip(std::string_view text) {
  IpAddress address;
  address.family = text.find(':') == std::string_view::npos ? 4 : 6;
  if (text.find('\0') != std::string_view::npos ||
      inet_pton(address.family == 4 ? AF_INET : AF_INET6, std::string(text).c_str(), address.bytes.data()) !=
          1) {
    return fail(Code::kInvalid, "'{}' is not an IP address such as 192.0.2.7 or 2001:db8::7", text);
  }
  return address;
}

std::string format_ip(const IpAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> text;
  const auto& bytes = address.bytes;
  if (address.family == 6) return inet_ntop(AF_INET6, bytes.data(), text.data(), text.size());
  return {text.data(),
          fmt::format_to(text.data(), FMT_COMPILE("{}.{}.{}.{}"), bytes[0], bytes[1], bytes[2], bytes[3])};
}

Result<uint16_t> parse_port(std::string_view text) {
  if (const auto port = to_number<uint16_t>(text)) return *port;
  return fail(Code::kInvalid, "'{}' is not a port from 0 to 65535", text);
}

Result<HostPort> parse_host_port(std::string_view text) {
  const Error error = fail(Code::kInvalid, "'{}' is not an address such as host:7400 or [::1]:7400", text);
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return error;
  std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  const auto port = to_number<uint16_t>(text.substr(colon + 1));
  if (!port || host.empty() || host.find_first_of(bracketed ? "[]/ " : "[]/ :") != std::string_view::npos) {
    return error;
  }
  return HostPort{std::string(host), *port};
}

std::string format_host_port(const HostPort& address) {
  if (address.host.find(':') != std::string::npos) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

Result<uint8_t> parse_proto(std::string_view text) {
  for (const Proto& proto : kProtos) {
    if (boost::iequals(text, proto.name)) return proto.number;
  }
  if (const auto number = to_number<uint8_t>(text)) return *number;
  return fail(Code::kInvalid, "'{}' is not a protocol such as TCP, UDP, ICMP or a number to 255", text);
}

std::string format_proto(uint8_t proto) {
  const auto* known = std::ranges::find(kProtos, proto, &Proto::number);
  return known == kProtos.end() ? std::to_string(proto) : std::string(known->name);
}

std::string format_connection(const Connection& connection) {
  const auto [outer, inner] = connection.vlans;
  const std::string vlans = outer == 0   ? ""
                            : inner == 0 ? fmt::format(" vlan {}", outer)
                                         : fmt::format(" vlan {}.{}", outer, inner);
  if (connection.family == 0) return "non-IP" + vlans;
  const bool has_ports = connection.src_port != 0 || connection.dest_port != 0;
  const auto end = [&](const std::array<uint8_t, 16>& address, uint16_t port) {
    const std::string ip = format_ip({address, connection.family});
    return has_ports ? format_host_port({ip, port}) : ip;
  };
  return fmt::format("{} {} > {}{}", format_proto(connection.proto), end(connection.src, connection.src_port),
                     end(connection.dest, connection.dest_port), vlans);
}

}  // namespace cw
