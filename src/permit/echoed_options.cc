#include "permit/echoed_options.h"

#include <algorithm>

#include "permit/option_list.h"

namespace cw::packet {
namespace {

// Whoever answers writes its own address, time or signature into these.
constexpr std::array<uint8_t, 4> kOpenInIpv4{7, 68, 131, 137};  // Timestamps, and recorded or source routes.
constexpr std::array<uint8_t, 4> kOpenInTcp{8, 19, 29, 30};     // Timestamps, MD5, AO and multipath.

// Each of our options needs one of theirs to itself.
bool echoes_list(Bytes theirs, Bytes ours, Bytes open) {
  std::array<bool, UINT8_MAX + 1> is_used{};  // By how much of their list follows.
  if (theirs.size() >= ours.size() && std::ranges::equal(theirs.first(ours.size()), ours)) return true;
  while (!ours.empty()) {
    const Bytes option = take_option(ours);
    const uint8_t kind = option[0];
    if (kind <= kNoOperation) continue;
    const bool is_open = std::ranges::count(open, kind) != 0;
    bool found = false;
    for (Bytes rest = theirs; !rest.empty() && !found;) {
      const Bytes other = take_option(rest);
      found = is_open ? other[0] == kind && option.size() <= other.size() : std::ranges::equal(other, option);
      found = found && !std::exchange(is_used.at(rest.size()), true);
    }
    if (!found) return false;
  }
  return true;
}

bool echoes_ip(const Shape& dropped, Bytes ours, Bytes open) {
  if (dropped.ends.family == 4) return echoes_list(dropped.ip_options, ours, open);
  if (ours.empty() || std::ranges::equal(ours, dropped.ip_options)) return true;
  // A function may have taken a whole packet's fragment header off, as `rest` has.
  if (!dropped.atomic_id) return false;
  if (!dropped.scrubbable.options.empty()) return std::ranges::equal(ours, dropped.scrubbable.options);
  return std::ranges::equal(ours, Bytes(dropped.rest.data(), dropped.rest.size())
                                      .subspan(kIpv6Size, dropped.ip_options.size() - kFragmentHeaderSize));
}

}  // namespace

Echo echo_of_options(const Shape& dropped, const Shape& answer, Permissions allowed) {
  const auto echoes = [&](Bytes open_in_ip, Bytes open_in_tcp) {
    return echoes_ip(dropped, answer.own_ip_options, open_in_ip) &&
           echoes_ip(dropped, answer.ip_options, open_in_ip) &&
           ((allowed & kNormalize) != 0 || echoes_list(dropped.options, answer.options, open_in_tcp));
  };
  if (echoes({}, {})) return Echo::kSame;
  return echoes(kOpenInIpv4, answer.quoted ? Bytes() : Bytes(kOpenInTcp)) ? Echo::kFilledIn : Echo::kOther;
}

}  // namespace cw::packet
