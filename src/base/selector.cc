#include "base/selector.h"

#include <algorithm>
#include <charconv>
#include <map>

namespace cw {
namespace {

using End = Selector::End;

constexpr size_t kMostSelectorWords = 32;
constexpr uint32_t kLastSelectedVlan = 4094;

const std::map<std::string_view, std::string_view> kProtocols{
    {"icmp", "1"}, {"tcp", "6"},    {"udp", "17"},   {"gre", "47"},
    {"esp", "50"}, {"icmp6", "58"}, {"vrrp", "112"}, {"sctp", "132"}};

Status add_net(End end, std::string_view text, Selector& selector) {
  const size_t slash = text.find('/');
  const Result<IpAddress> address = parse_ip(text.substr(0, slash));
  if (!address) return address.error();
  const uint32_t all = address->family == 4 ? 32 : 128;
  const Result<uint32_t> bits = slash == std::string_view::npos
                                    ? all
                                    : parse_number("a prefix's length", text.substr(slash + 1), 0, all);
  if (!bits) return bits.error();
  if (first_bits(address->bytes, static_cast<int>(*bits)) != address->bytes)
    return fail(Code::kInvalid, "{} has bits set past its prefix", text);
  selector.nets.push_back({end, *address, static_cast<uint8_t>(*bits)});
  return {};
}

Status add_ports(End end, std::string_view text, Selector& selector) {
  const size_t dash = text.find('-');
  const Result<uint32_t> first = parse_number("a port", text.substr(0, dash), 1, UINT16_MAX);
  if (!first) return first.error();
  const Result<uint32_t> last =
      dash == std::string_view::npos
          ? first
          : parse_number("the last port", text.substr(dash + 1), *first, UINT16_MAX);
  if (!last) return last.error();
  selector.ports.push_back({end, static_cast<uint16_t>(*first), static_cast<uint16_t>(*last)});
  return {};
}

Status set_once(std::string_view what, std::string_view text, uint32_t most, auto& field) {
  if (field) return fail(Code::kInvalid, "it names a {} twice; write a selector for each", what);
  const Result<uint32_t> number = parse_number(fmt::format("a {}", what), text, 0, most);
  if (!number) return number.error();
  field = *number;
  return {};
}

}  // namespace

Result<uint32_t> parse_number(std::string_view what, std::string_view text, uint32_t least, uint32_t most) {
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error == std::errc() && end == text.data() + text.size() && number >= least && number <= most)
    return number;
  return fail(Code::kInvalid, "{} must be from {} to {}, not \"{}\"", what, least, most, text);
}

std::array<uint8_t, 16> first_bits(std::array<uint8_t, 16> address, int bits) {
  for (uint8_t& byte : address) {
    byte &= 0xff00 >> std::clamp(bits, 0, 8);
    bits -= 8;
  }
  return address;
}

Result<Selector> parse_selector(std::string_view text) {
  std::vector<std::string_view> words = split(text, ' ');
  std::erase(words, "");
  if (words.size() > kMostSelectorWords)
    return fail(Code::kLimit, "a selector has at most {} words", kMostSelectorWords);
  size_t at = 0;
  const auto next = [&] { return at < words.size() ? words[at++] : ""; };
  const auto take = [&](std::string_view word) {
    return at < words.size() && words[at] == word && !next().empty();
  };

  Selector selector{.excepted = take("not")};
  Status added;
  do {
    const End end = take("src") ? End::kSource : take("dst") ? End::kDestination : End::kEither;
    const std::string_view word = next();
    if (word == "net") {
      added = add_net(end, next(), selector);
    } else if (word == "port") {
      added = add_ports(end, next(), selector);
    } else if (end != End::kEither) {
      added = fail(Code::kInvalid, "net or port must follow src and dst");
    } else if (word == "handshake") {
      selector.handshake = true;
    } else if (word == "vlan") {
      added = set_once("VLAN", next(), kLastSelectedVlan, selector.vlan);
    } else if (word == "proto" || kProtocols.contains(word)) {
      added =
          set_once("protocol", word == "proto" ? next() : kProtocols.at(word), UINT8_MAX, selector.protocol);
    } else {
      added = fail(
          Code::kInvalid,
          "\"{}\" is none of tcp, udp, icmp, icmp6, sctp, gre, esp, vrrp, proto N, [src|dst] net PREFIX, "
          "[src|dst] port N[-M], handshake and vlan ID",
          word);
    }
  } while (added && at < words.size());
  if (!added) return fail(Code::kInvalid, "\"{}\": {}", text, added.error().message);
  return selector;
}

bool Selector::fits(const Connection& packet, Traits traits) const {
  const auto at = [traits](End end, bool source, bool destination) {
    if (traits.back) std::swap(source, destination);
    return (source && end != End::kDestination) || (destination && end != End::kSource);
  };
  const auto in_net = [&](const Net& net) {
    return packet.family == net.address.family &&
           at(net.end, first_bits(packet.src, net.bits) == net.address.bytes,
              first_bits(packet.dest, net.bits) == net.address.bytes);
  };
  const auto in_range = [&](const Ports& range) {
    const auto has = [&](uint16_t port) { return range.first <= port && port <= range.last; };
    return at(range.end, has(packet.src_port), has(packet.dest_port));
  };
  return (!handshake || traits.handshake) &&
         (!protocol || (packet.family != 0 && packet.proto == *protocol)) &&
         (!vlan || packet.vlans[0] == *vlan) && std::ranges::all_of(ports, in_range) &&
         std::ranges::all_of(nets, in_net);
}

bool Selection::has(const Connection& packet, Traits traits) const {
  bool is_wanted = std::ranges::all_of(selectors_, &Selector::excepted);
  for (const Selector& selector : selectors_) {
    if (!selector.fits(packet, traits)) continue;
    if (selector.excepted) return false;
    is_wanted = true;
  }
  return is_wanted;
}

}  // namespace cw
