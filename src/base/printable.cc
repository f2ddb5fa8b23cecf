#include "base/printable.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/locale/utf.hpp>

#include "base/text.h"

namespace cw {
namespace {

bool steers(char32_t point) {
  return point < 0x20 || (point >= 0x7f && point < 0xa0) || (point >= 0x2028 && point <= 0x202e) ||
         (point >= 0x2066 && point <= 0x2069);
}

}  // namespace

std::string printable(std::string_view text) {
  namespace utf = boost::locale::utf;
  std::string shown;
  while (!text.empty()) {
    const auto* end = text.begin();
    const utf::code_point point = utf::utf_traits<char>::decode(end, text.end());
    const bool is_valid = point != utf::illegal && point != utf::incomplete;
    const size_t bytes = is_valid ? end - text.begin() : 1;
    if (is_valid && !steers(point)) {
      shown += text.substr(0, bytes);
    } else {
      shown += fmt::format("\\u{:04x}", is_valid ? point : 0xfffd);
    }
    text.remove_prefix(bytes);
  }
  return shown;
}

std::string printable_lines(std::string_view text) {
  std::vector<std::string> lines;
  std::ranges::transform(split(text, '\n'), std::back_inserter(lines), printable);
  return fmt::format("{}", fmt::join(lines, "\n"));
}

}  // namespace cw
