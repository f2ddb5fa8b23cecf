#include "permit/scrubbing.h"

#include <algorithm>
#include <cassert>

#include "packet/bytes.h"
#include "permit/option_list.h"
#include "permit/recorded_options.h"

namespace cw::packet {
namespace {

constexpr uint16_t kReservedIpv4Flag = 0x8000;
constexpr uint16_t kDontFragment = 0x4000;
constexpr uint16_t kReservedTcpBits = 0x0f00;

uint16_t take_bits(uint8_t* field, uint16_t mask) {
  const uint16_t all = load_be16(field);
  store_be16(field, all & ~mask);
  return all & mask;
}

}  // namespace

void Scrubbable::take_ipv4(std::span<uint8_t> header) {
  flags |= take_bits(&header[6], kReservedIpv4Flag | kDontFragment);
  const std::span<uint8_t> list = header.subspan(kIpv4Size);
  if (std::ranges::count(list, kNoOperation) == std::ssize(list)) return;
  options.assign(list.begin(), list.end());
  std::ranges::fill(list, kNoOperation);
}

// A blank header holds one PadN option.
void Scrubbable::take_ipv6(std::span<uint8_t> headers) {
  constexpr uint8_t kHopByHop = 0;
  constexpr uint8_t kFragment = 44;
  constexpr uint8_t kDestination = 60;
  constexpr uint8_t kPadN = 1;
  const std::span<uint8_t> all = headers.subspan(kIpv6Size);
  options.assign(all.begin(), all.end());
  uint8_t type = headers[6];
  for (std::span<uint8_t> rest = all; !rest.empty();) {
    const size_t size = type == kFragment ? kFragmentHeaderSize : 8 + size_t{8} * rest[1];
    assert(size <= rest.size());  // The parser passes only whole headers.
    if (type == kHopByHop || type == kDestination) {
      std::ranges::fill(rest.first(size).subspan(4), 0);
      rest[2] = kPadN;
      rest[3] = size - 4;
    }
    type = rest[0];
    rest = rest.subspan(size);
  }
  if (std::ranges::equal(options, all)) options.clear();
}

void Scrubbable::take_tcp(std::span<uint8_t> header) {
  flags |= take_bits(&header[12], kReservedTcpBits | kTcpCwr | kTcpEce | kTcpUrg);
  number = take_bits(&header[18], UINT16_MAX);
}

void Scrubbable::take_echo_code(std::span<uint8_t> header) { number = std::exchange(header[1], 0); }

bool Scrubbable::dont_fragment() const { return (flags & kDontFragment) != 0; }

bool Scrubbable::may_become(const Scrubbable& left, uint8_t family, uint32_t size) const {
  const bool is_cut_back = (flags & kTcpUrg) != 0 && left.number == size && size < number;
  return (left.flags & ~flags) == 0 && (left.number == number || left.number == 0 || is_cut_back) &&
         (left.options.empty() ||
          (family == 4 ? is_recorded_in(options, left.options) : options == left.options));
}

}  // namespace cw::packet
