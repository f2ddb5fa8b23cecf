#include "base/point.h"

#include <algorithm>

#include "base/text.h"

namespace cw {
namespace {

constexpr size_t kLongestName = 15;

// As Linux has it.
bool is_interface_name(std::string_view name) {
  const auto is_barred = [](unsigned char byte) { return byte <= ' ' || byte == '/' || byte == 0x7f; };
  return !name.empty() && name != "." && name != ".." && std::ranges::none_of(name, is_barred);
}

}  // namespace

Result<Point> parse_point(std::string_view text) {
  const std::vector<std::string_view> parts = split(text, ':');
  const Result<uint16_t> port = parts.size() == 3 ? parse_port(parts[2]) : Result<uint16_t>(0);
  if (parts.size() < 2 || parts.size() > 3 || !is_interface_name(parts[0]) ||
      (parts[1] != "rx" && parts[1] != "tx") || !port || (parts.size() == 3 && *port == 0)) {
    return fail(Code::kInvalid,
                "\"{}\" is not an interface and a direction like \"fw0:tx\", or with a VXLAN port like "
                "\"eth0:rx:4789\"",
                text);
  }
  if (parts[0].size() > kLongestName)
    return fail(Code::kInvalid, "\"{}\": an interface's name has at most {} bytes", text, kLongestName);
  return Point{std::string(parts[0]), parts[1] == "rx" ? Point::Direction::kRx : Point::Direction::kTx,
               *port};
}

std::string format_point(const Point& point) {
  const std::string plain = point.interface + (point.direction == Point::Direction::kRx ? ":rx" : ":tx");
  return point.port == 0 ? plain : fmt::format("{}:{}", plain, point.port);
}

}  // namespace cw
