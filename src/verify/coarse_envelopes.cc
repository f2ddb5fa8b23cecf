#include "verify/coarse_envelopes.h"

#include "base/bit_field.h"
#include "verify/recover/shape.h"

namespace cw::verify {
namespace {

constexpr uint64_t kOdd = 0x9e37'79b9'7f4a'7c15;

// A state in a link has the envelope below these.
constexpr int kHealthAt = 8 * kEnvelopeBytes;
constexpr uint64_t kStaysUnmarked = uint64_t{4} << kHealthAt;

Health health_in(uint64_t state) { return static_cast<Health>(state >> kHealthAt & 3); }
Envelope envelope_in(uint64_t state) { return state & ((uint64_t{1} << kHealthAt) - 1); }
uint64_t short_length_in(uint64_t state) { return (state & kUnpadded) != 0 ? state & kTtlMask : 0; }

}  // namespace

Tallied Tallied::take(std::span<const uint64_t> names, std::span<tap::Tally::Alike>& envelopes) {
  Tallied taken;
  taken.names.reserve(names.size());
  while (!names.empty()) {
    tap::Tally::Alike& alike = envelopes.front();
    const size_t packets = std::min<size_t>(alike.packets, names.size());
    taken.add(names.first(packets), alike);
    names = names.subspan(packets);
    alike.packets -= packets;
    if (alike.packets == 0) envelopes = envelopes.subspan(1);
  }
  return taken;
}

void Tallied::add(std::span<const uint64_t> more, tap::Tally::Alike alike) {
  names.insert(names.end(), more.begin(), more.end());
  alike.packets = static_cast<uint32_t>(more.size());
  alike.add_to(envelopes);
}

EnvelopeRule::EnvelopeRule(const decide::Hop& hop, bool has_two_headers)
    : is_function_(hop.kind == decide::Hop::kFunction), rules_(hop.rules) {
  if (is_function_) return;
  if (rules_.may_mark != 0) unmarked_ = hop.unmarked;
  in_name_ = recover::kept_by(rules_, has_two_headers);
}

uint64_t EnvelopeRule::in_instance(uint64_t name, uint8_t instance) {
  return name ^ (instance * kOdd & decide::Transit::kNameMask);
}

decide::Transit::Packets EnvelopeRule::read(const Tallied& packets, std::span<const tap::RoutedHeader> routed,
                                            decide::Source source, Room& room) const {
  using decide::Transit;
  const uint64_t unmarked = std::ranges::count(unmarked_, source) > 0 ? kStaysUnmarked : 0;
  room.names.resize(packets.names.size());
  room.states.resize(packets.names.size());
  for (size_t index = 0; const tap::Tally::Alike& alike : packets.envelopes) {
    // The digest is keyed, so nobody can make up for it with an envelope.
    const uint64_t bound = is_function_ ? in_instance(0, source.instance)
                                        : (padded(alike.envelope) & in_name_) * kOdd & Transit::kNameMask;
    const uint64_t state =
        is_function_
            ? Transit::condition(alike.health, padded(alike.envelope) & kTtlMask) |
                  (alike.is_unentered ? Transit::kUnentered : 0) | (alike.is_harmed ? Transit::kCameSound : 0)
            : alike.envelope | uint64_t{static_cast<uint8_t>(alike.health)} << kHealthAt | unmarked;
    for (const size_t end = index + alike.packets; index < end; ++index) {
      room.names[index] = packets.names[index] ^ bound;
      room.states[index] = state;
    }
  }
  room.aliases = packets.aliases;
  for (size_t index = 0; uint64_t& alias : room.aliases) {
    const uint64_t name = packets.names[index];
    if (alias != 0) alias ^= (name & ~Transit::kNameMask) ^ name ^ room.names[index];
    ++index;
  }
  for (const uint32_t piece : packets.pieces) room.states[piece] |= Transit::kPiece;
  return {room.names,
          room.states,
          [this, routed](uint64_t entered, uint64_t left) { return allows(entered, left, routed); },
          room.aliases,
          {},
          keeps_levels_ ? std::span(packets.levels) : std::span<const uint8_t>()};
}

uint8_t EnvelopeRule::ttl_in(uint64_t state) const {
  return is_function_ ? decide::Transit::ttl_in(state) : padded(envelope_in(state)) & kTtlMask;
}

bool EnvelopeRule::allows(uint64_t entered, uint64_t left, std::span<const tap::RoutedHeader> routed) const {
  using decide::Transit;
  if (is_function_) return !is_harm(Transit::health_in(entered), Transit::health_in(left));
  if (is_harm(health_in(entered), health_in(left))) return false;
  if (short_length_in(left) != 0 && short_length_in(left) != short_length_in(entered)) return false;
  const Envelope before = padded(envelope_in(entered));
  const Envelope after = padded(envelope_in(left));
  if ((before & kTtlMask) - (after & kTtlMask) > rules_.ttl_fall) return false;  // A rise wraps round.
  const Envelope marks = rules_.may_mark;
  const bool may_be_marked = (before & marks) != 0 && (entered & kStaysUnmarked) == 0;
  if (((before ^ after) & marks) != 0 && !(may_be_marked && (after & marks) == marks)) return false;
  const auto is_kept = [&](Envelope envelope) {
    const Envelope kept = rules_.envelope & ~kTtlMask;
    return ((before ^ envelope) & kept) == 0 || ((before ^ raised(envelope, rules_.may_lower)) & kept) == 0;
  };
  if (is_kept(after)) return true;
  const auto other = std::ranges::lower_bound(routed, after & kHeaderMask, {}, &tap::RoutedHeader::plain);
  return other != routed.end() && other->plain == (after & kHeaderMask) &&
         is_kept(other->routed | (after & ~kHeaderMask));
}

}  // namespace cw::verify
