#include "verify/recover/port_doubts.h"

#include "base/stages.h"
#include "decide/limits.h"
#include "packet/group.h"
#include "verify/recover/shape.h"

namespace cw::recover {
namespace {

using Kind = tap::Lapse::Kind;

// A tap may hold a packet that it has logged, and so may the link.
constexpr Nanos kLongestWay = decide::kStallLimit + 500 * kMillisecond;
constexpr Nanos kAllIsAskedAfter = 15 * kSecond;

uint64_t key_of(const MacAddress& address) {
  uint64_t key = 0;
  std::ranges::copy(address, reinterpret_cast<uint8_t*>(&key));
  return key;
}

bool has(const tap::PortAddresses& guest, const MacAddress& address) {
  return std::ranges::binary_search(guest.addresses, address);
}

// Only then must a row list every address that its guest uses.
bool takes_listed_only(const pb::Chain& chain) {
  return std::ranges::all_of(taps_at(chain, exit_stage(chain)), [](const pb::Tap* exit) {
    return std::ranges::all_of(exit->points(), [](const std::string& text) {
      const Result<Point> point = parse_point(text);
      return !point || point->set().empty() || std::ranges::count(point->ends.macs, kOwnMac) > 0;
    });
  });
}

// Otherwise an address that a tap has logged may be a second one of the very guest that is in doubt.
bool are_guests_listed(std::span<const MacAddress> of_settings) {
  return std::ranges::count(of_settings, kOwnMac) > 0;
}

}  // namespace

PortDoubts::PortDoubts(const pb::Chain& chain) : shape_(shape_of(chain)) {
  for (const pb::Tap* tap : taps_of(chain)) {
    for (const std::string& text : tap->points()) {
      if (const Result<Point> point = parse_point(text))
        std::ranges::copy(point->ends.macs, std::back_inserter(of_settings_));
    }
  }
  if (!takes_listed_only(chain)) std::erase(of_settings_, kOwnMac);
}

bool PortDoubts::add(decide::Source source, const tap::Lapse& lapse, Bounds time) {
  const bool is_of_exit = source.point == shape_.size();
  const bool is_unlogged =
      lapse.kind == Kind::kUnlogged || lapse.kind == Kind::kDoubt || lapse.kind == Kind::kUnwatched;
  const bool is_unlisted = lapse.kind == Kind::kMisaddressed;
  if (lapse.port.empty() || !(is_unlisted || is_unlogged) || !(is_of_exit || source.point == 0)) return false;
  // Frames only may wait for a new guest. That is too little to doubt a packet that may be a neighbour's.
  const bool is_guess = is_of_exit && lapse.kind == Kind::kUnlogged;
  if (is_guess && shape_.back().rules.ttl_fall > 0) return true;
  Doubt doubt{source,
              is_unlisted  ? Excuses::kMissingIfUnlogged
              : is_of_exit ? Excuses::kMissing
                           : Excuses::kExtra,
              time, lapse.port, is_unlisted || tap::is_boundless(lapse) ? UINT64_MAX : lapse.packets};
  if (is_guess && !are_guests_listed(of_settings_)) doubt.guest.has_others = false;
  const auto earlier = std::ranges::find_if(doubts_, [&](const Doubt& each) {
    return each.source == source && each.excuses == doubt.excuses && each.guest == doubt.guest &&
           (each.count == UINT64_MAX) == (doubt.count == UINT64_MAX) && each.time.lo <= time.lo &&
           time.lo <= each.time.hi + (doubt.count == UINT64_MAX ? 0 : tap::kMaxRunTime);
  });
  if (earlier != doubts_.end()) {
    earlier->time.hi = std::max(earlier->time.hi, time.hi);
    earlier->count += std::min(doubt.count, UINT64_MAX - earlier->count);
    return true;
  }
  if (doubts_.size() == kMostDoubts) return false;
  doubts_.push_back(doubt);
  return true;
}

void PortDoubts::learn(decide::Source source, std::span<const tap::Header> headers, Nanos time) {
  for (const tap::Header& header : headers) {
    headers_.put(header.keyed, header, time);
    if (source.point == 0) senders_.put(key_of(header.from), true, time);
    if (source.point == shape_.size()) receivers_.put(key_of(header.to), true, time);
  }
}

void PortDoubts::advance(Nanos now) {
  now_ = now;
  std::erase_if(doubts_, [now](const Doubt& doubt) { return doubt.time.hi + kAllIsAskedAfter < now; });
}

bool PortDoubts::is_from_taggers(int hop) const {
  return hop == 0 ||
         (shape_[hop].kind != decide::Hop::kFunction && std::ranges::count(shape_[hop].from, 0) > 0);
}

// A router gives a frame other addresses.
const tap::Header* PortDoubts::header_of(int hop, Envelope envelope) const {
  return shape_[hop].rules.ttl_fall > 0 ? nullptr : header_of(envelope);
}

bool PortDoubts::may_have_sent(const Doubt& doubt, const decide::Seen& exit) {
  return doubt.excuses == Excuses::kExtra && doubt.time.lo <= exit.hi &&
         exit.lo <= doubt.time.hi + kLongestWay;
}

bool PortDoubts::may_be_for(const Doubt& doubt, int hop, Envelope envelope) const {
  if (doubt.excuses == Excuses::kExtra || std::cmp_not_equal(hop + 1, shape_.size())) return false;
  const tap::Header* header = header_of(hop, envelope);
  if (header == nullptr || packet::is_group(header->to[0])) return doubt.excuses == Excuses::kMissing;
  const bool goes_by_logs = doubt.excuses == Excuses::kMissingIfUnlogged || are_guests_listed(of_settings_);
  const bool is_known = std::ranges::count(of_settings_, header->to) > 0 ||
                        (goes_by_logs && receivers_.find(key_of(header->to)) != nullptr);
  return has(doubt.guest, header->to) ? doubt.excuses == Excuses::kMissing || !is_known
                                      : doubt.guest.has_others && !is_known;
}

bool PortDoubts::may_excuse_missing(int hop, Envelope envelope) const {
  return std::ranges::any_of(doubts_, [&](const Doubt& doubt) {
    return now_ <= doubt.time.hi + kLongestWay && may_be_for(doubt, hop, envelope);
  });
}

std::optional<decide::Source> PortDoubts::take_missing(int hop, const decide::Seen& entry,
                                                       Envelope envelope) {
  for (Doubt& doubt : doubts_) {
    const bool is_in_time = entry.lo <= doubt.time.hi && doubt.time.lo <= entry.hi + kLongestWay;
    if (is_in_time && may_be_for(doubt, hop, envelope) && doubt.spend(hop)) return doubt.source;
  }
  return std::nullopt;
}

std::optional<decide::Source> PortDoubts::take_extra(int hop, const decide::Seen& exit, Envelope envelope) {
  if (doubts_.empty() || !is_from_taggers(hop)) return std::nullopt;
  const tap::Header* header = header_of(hop, envelope);
  const bool is_known =
      header != nullptr && are_guests_listed(of_settings_) &&
      (senders_.find(key_of(header->from)) != nullptr || receivers_.find(key_of(header->from)) != nullptr);
  for (Doubt& doubt : doubts_) {
    const bool fits =
        header == nullptr || has(doubt.guest, header->from) || (doubt.guest.has_others && !is_known);
    if (fits && may_have_sent(doubt, exit) && doubt.spend(hop)) return doubt.source;
  }
  return std::nullopt;
}

std::vector<decide::Source> PortDoubts::senders_of(const decide::Finding& found) const {
  std::vector<decide::Source> senders;
  if (found.kind != cw::Kind::kInject || !is_from_taggers(found.hop)) return senders;
  for (const Doubt& doubt : doubts_) {
    const auto used = doubt.used.find(found.hop);
    const bool has_room = (used == doubt.used.end() ? 0 : used->second) < doubt.count;
    if (has_room && doubt.guest.has_others && may_have_sent(doubt, found.seen) &&
        std::ranges::count(senders, doubt.source) == 0)
      senders.push_back(doubt.source);
  }
  return senders;
}

}  // namespace cw::recover
