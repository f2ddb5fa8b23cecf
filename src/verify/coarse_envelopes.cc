#include "verify/coarse_envelopes.h"

#include "base/bit_field.h"
#include "decide/transit.h"

namespace cw::verify {
namespace {

// A state has the envelope below these.
constexpr int kHealthAt = 8 * kEnvelopeBytes;
constexpr uint64_t kStaysUnmarked = uint64_t{4} << kHealthAt;

Health health_in(uint64_t state) { return static_cast<Health>(state >> kHealthAt & 3); }
Envelope envelope_in(uint64_t state) { return state & ((uint64_t{1} << kHealthAt) - 1); }
uint64_t short_length_in(uint64_t state) { return (state & kUnpadded) != 0 ? state & kTtlMask : 0; }

}  // namespace

void Tallied::add(std::span<const uint64_t> more, tap::Tally::Alike alike) {
  names.insert(names.end(), more.begin(), more.end());
  alike.packets = static_cast<uint32_t>(more.size());
  alike.add_to(envelopes);
}

EnvelopeRule::EnvelopeRule(const decide::Hop& hop, bool has_two_headers)
    : is_function_(hop.kind == decide::Hop::kFunction), rules_(hop.rules) {
  if (is_function_) return;
  if (rules_.may_mark != 0) unmarked_ = hop.unmarked;
  in_name_ = rules_.envelope & ~rules_.may_lower;
  if (rules_.ttl_fall != 0) in_name_ &= ~(kTtlMask | (has_two_headers ? kHeaderMask : 0));
}

const EnvelopeRule::Packets& EnvelopeRule::read(const Tallied& packets, decide::Source source,
                                                Packets& out) const {
  constexpr uint64_t kOdd = 0x9e37'79b9'7f4a'7c15;
  const uint64_t unmarked = std::ranges::count(unmarked_, source) > 0 ? kStaysUnmarked : 0;
  out.names.resize(packets.names.size());
  out.states.resize(packets.names.size());
  for (size_t index = 0; const tap::Tally::Alike& alike : packets.envelopes) {
    // The digest is keyed, so nobody can make up for it with an envelope.
    const uint64_t bound = (padded(alike.envelope) & in_name_) * kOdd & decide::Transit::kNameMask;
    const uint64_t state = (is_function_ ? 0 : alike.envelope) |
                           uint64_t{static_cast<uint8_t>(alike.health)} << kHealthAt | unmarked |
                           (alike.is_unentered ? decide::Transit::kUnentered : 0);
    for (const size_t end = index + alike.packets; index < end; ++index) {
      out.names[index] = packets.names[index] ^ bound;
      out.states[index] = state;
    }
  }
  return out;
}

bool EnvelopeRule::allows(uint64_t entered, uint64_t left, std::span<const tap::RoutedHeader> routed) const {
  if (is_harm(health_in(entered), health_in(left))) return false;
  if (is_function_) return true;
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
