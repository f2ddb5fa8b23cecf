// How the sieve follows packets down the chain.
#include <algorithm>
#include <ranges>

#include "decide/sieve.h"

namespace cw::decide {
namespace {

// How many of the first `count` numbers pass a test that the later ones fail.
size_t count_while(size_t count, const auto& test) {
  if (count == 0 || test(count - 1)) return count;
  return *std::ranges::partition_point(std::views::iota(size_t{0}, count), test);
}

const Sighting& sighting_at(const Log::Parcel& parcel, size_t index, Sighting& scratch) {
  return parcel.full.empty() ? scratch = parcel.briefs[index] : parcel.full[index];
}

// How many from that one on have its route, at most.
uint32_t count_on_route(const Briefs& briefs, uint32_t at, uint32_t most) {
  if (!briefs.routes || !briefs.routes->fork) return most;
  const uint32_t route = briefs.route_of(at);
  uint32_t count = 1;
  while (count < most && briefs.route_of(at + count) == route) ++count;
  return count;
}

}  // namespace

// If another packet has that name, neither is sifted.
inline void Core::State::Sieve::claim(uint64_t name, Index index) {
  uint64_t& slot = slot_of(name);
  if (slot == 0) {
    slot = key_of(name) | index;
  } else if (const Index owner = slot & kMostPackets; owner != index) {
    kept_.set(owner);
    kept_.set(index);
  }
}

void Core::State::Sieve::claim_names(const Band& band) {
  if (band.parcel->full.empty()) {
    const Trace* const packets = &band.parcel->briefs.packets[band.at];
    for (uint32_t each = 0; each < band.count; ++each)
      __builtin_prefetch(&slots_[home_of(packets[each].digest)], 1, 2);
    for (uint32_t each = 0; each < band.count; ++each) claim(packets[each].digest, band.first + each);
    return;
  }
  for (uint32_t each = 0; each < band.count; ++each) {
    const Sighting& sighting = band.parcel->full[band.at + each];
    claim(sighting.digest, band.first + each);
    if (rewrites_) claim(sighting.family, band.first + each);
  }
}

// The name by which that hop counts an exit.
inline uint64_t Core::State::Sieve::name_above(int hop, const Log::Parcel& parcel, size_t at) const {
  if (!state_->chain_[hop].rules.rewrites) return name_in(hop, parcel, at);
  if (parcel.full.empty())
    return (parcel.briefs.entered ? parcel.briefs.entered : parcel.briefs.packets)[at].digest;
  return parcel.full[at].was != 0 ? parcel.full[at].was : parcel.full[at].family;
}

// Or kLeft, or kOdd unless it is plain.
inline uint8_t Core::State::Sieve::hop_entered(int point, const Log::Parcel& parcel, size_t at) const {
  const auto may_be_renamed = [&] { return point > 0 && state_->chain_[point - 1].rules.rewrites; };
  const auto is_plain = [&](const Sighting& sighting) {
    return sighting.health == Health::kHealthy && sighting.role == Sighting::kWhole && !sighting.again &&
           (sighting.was == 0 || may_be_renamed()) &&
           (sighting.alias | sighting.left_as | sighting.unpadded) == 0 &&
           (sighting.has_family || !rewrites_) && sighting.sent_by < sighting.hi + kTick;
  };
  const bool is_brief = parcel.full.empty();
  if (is_brief ? parcel.briefs.held >= kTick || (parcel.briefs.entered && !may_be_renamed())
               : !is_plain(parcel.full[at]))
    return kOdd;
  const uint32_t hops =
      state_->hops_entered(point, is_brief ? parcel.briefs.route_of(at) : parcel.full[at].route);
  return (hops & (hops - 1)) != 0 ? kOdd : hops == 0 ? kLeft : point + std::countr_zero(hops);
}

// How many of its first packets go on as the first does.
uint32_t Core::State::Sieve::count_alike(const Band& band) const {
  if (band.parcel->full.empty()) return count_on_route(band.parcel->briefs, band.at, band.count);
  const uint8_t hop = hop_entered(band.source.point, *band.parcel, band.at);
  uint32_t count = 1;
  while (count < band.count && hop_entered(band.source.point, *band.parcel, band.at + count) == hop) ++count;
  return count;
}

// How many of the first entries come out as the first exits, unharmed and at once, and all go one way.
uint32_t Core::State::Sieve::count_passing(const Band& entries, const Band& exits,
                                           const Counter::Leeway& leeway) const {
  const int hop = exits.source.point - 1;
  const Log::Parcel& in = *entries.parcel;
  const Log::Parcel& out = *exits.parcel;
  uint32_t most = std::min(entries.count, exits.count);
  const uint8_t next = hop_entered(hop + 1, out, exits.at);
  const uint64_t back = state_->chain_[hop].rules.back;
  const auto is_unharmed = [&](uint64_t changed, int fall) {
    return (changed & leeway.envelope) == 0 && fall >= leeway.least_fall && fall <= leeway.most_fall;
  };
  uint32_t count = 0;
  if (next == kOdd) return 0;
  if (in.full.empty() && out.full.empty()) {
    most = count_on_route(out.briefs, exits.at, most);
    const Trace* const entered = &in.briefs.packets[entries.at];
    const Trace* const left = &out.briefs.packets[exits.at];
    const Trace* const was = out.briefs.entered ? &out.briefs.entered[exits.at] : left;
    if (entered == left && entered == was && back == 0) count = most;
    while (count < most && entered[count].digest == was[count].digest &&
           ((left[count].envelope ^ left->envelope) & back) == 0 &&
           is_unharmed(entered[count].envelope_bits() ^ left[count].envelope_bits(),
                       entered[count].ttl() - left[count].ttl()))
      ++count;
  } else {
    std::array<Sighting, 2> scratch;
    const uint64_t first = sighting_at(out, exits.at, scratch[1]).envelope;
    for (; count < most && name_in(hop, in, entries.at + count) == name_above(hop, out, exits.at + count);
         ++count) {
      const Sighting& entry = sighting_at(in, entries.at + count, scratch[0]);
      const Sighting& exit = sighting_at(out, exits.at + count, scratch[1]);
      if (!is_unharmed(entry.envelope ^ exit.envelope, entry.ttl - exit.ttl) ||
          ((exit.envelope ^ first) & back) != 0 || hop_entered(hop + 1, out, exits.at + count) != next)
        break;
    }
  }
  // Bounds never fall, so the ends often show that all between are in time.
  const auto is_in_time = [&](uint32_t first, uint32_t last) {
    return in.lo(entries.at + last) <= out.hi(exits.at + first) &&
           out.lo(exits.at + last) <= in.hi(entries.at + first) + leeway.time;
  };
  if (count == 0 || is_in_time(0, count - 1)) return count;
  uint32_t in_time = 0;
  while (in_time < count && is_in_time(in_time, in_time)) ++in_time;
  return in_time;
}

// Counting would doubt each exit at that source up to this time. A shadow may yet let later ones be vouched
// for.
Nanos Core::State::Sieve::doubts_until(Source source) const {
  const Shadow* shadow = state_->counter(source.point - 1, source.instance).only_shadow();
  return shadow == nullptr ? kLongAgo : std::min(shadow->unvouched_until(), state_->now + kOvertakenLimit);
}

// For the first `count` of those exits. The first hop to doubt a packet gives the cause.
void Core::State::Sieve::doubt(const Band& exits, size_t count) {
  for (uint8_t& hop : std::span(doubted_by_).subspan(exits.first, count))
    hop = std::min<uint8_t>(hop, exits.source.point - 1);
}

// Its packets are all alike.
void Core::State::Sieve::arrive(const Band& band) {
  const Log::Parcel& parcel = *band.parcel;
  const uint8_t hop = hop_entered(band.source.point, parcel, band.at);
  if (hop == kOdd) return;
  const auto count_by = [&](Nanos time) {
    return count_while(band.count, [&](size_t each) { return parcel.lo(band.at + each) <= time; });
  };
  if (parcel.lo(band.at) <= after_) {
    const Index end = band.first + count_by(after_);
    in_shadow_ ? early_.set(band.first, end) : kept_.set(band.first, end);
    if (in_shadow_ && band.source.point > 0) doubt(band, count_by(doubts_until(band.source)));
  }
  if (hop == kLeft) {
    const auto has_left = [&](size_t each) { return parcel.hi(band.at + each) <= through_; };
    return sifted_.set(band.first, band.first + count_while(band.count, has_left));
  }
  if (parcel.last_lo > through_) kept_.set(band.first + count_by(through_), band.first + band.count);
  // Packets that went different ways are one band again.
  std::vector<Band>& inside = inside_[hop];
  if (Band* last = inside.empty() ? nullptr : &inside.back();
      last != nullptr && last->parcel == band.parcel && last->first + last->count == band.first &&
      last->at + last->count == band.at) {
    last->count += band.count;
  } else {
    inside.push_back(band);
  }
}

void Core::State::Sieve::begin(Source tagger, const Log& log, std::vector<Stretch>& stretches) {
  const Index first = next_;
  for (const Log::Parcel& parcel : log.parcels()) {
    const size_t end = parcel.end_by(horizon_);
    Band rest{next_, static_cast<uint32_t>(end - parcel.head), &parcel, static_cast<uint32_t>(parcel.head),
              tagger};
    if (rest.count > 0) claim_names(rest);
    for (next_ += rest.count; rest.count > 0;) {
      Band band = rest;
      rest = rest.after(band.count = count_alike(band));
      arrive(band);
    }
    if (end < parcel.end()) break;
  }
  stretches = {{0, first}, {next_ - first, 0}};
}

void Core::State::Sieve::begin_hop(int hop) {
  has_looked_up_ &= !has_other_names(hop);
  passed_.reset(sent_);
  // Those of one source are mostly in order, and most hops have one or two.
  std::vector<Band>& inside = inside_[hop];
  const auto second = std::ranges::is_sorted_until(inside, {}, &Band::first);
  if (second == inside.end()) return;
  if (!std::ranges::is_sorted(second, inside.end(), {}, &Band::first))
    std::ranges::sort(second, inside.end(), {}, &Band::first);
  std::ranges::inplace_merge(inside, second, {}, &Band::first);
}

void Core::State::Sieve::follow(Source source, const Log& log, std::vector<Stretch>& stretches) {
  const int hop = source.point - 1;
  const Counter& counter = state_->counter(hop, source.instance);
  keep_recalled(hop, counter);
  const Counter::Leeway leeway = counter.leeway();
  const bool is_function = state_->chain_[hop].kind == Hop::kFunction;
  const bool is_renamed = state_->chain_[hop].rules.rewrites;
  const std::vector<Band>& inside = inside_[hop];
  auto next_band = inside.begin();
  Band entries;  // Those that would come out next, if all kept their order.
  Index before = 0;
  Index last_due = 0;
  uint32_t at = 0;
  stretches.assign(1, {});
  for (const Log::Parcel& parcel : log.parcels()) {
    const size_t end = parcel.end_by(horizon_);
    for (Band exits{0, static_cast<uint32_t>(end - parcel.head), &parcel, static_cast<uint32_t>(parcel.head),
                    source};
         exits.count > 0;) {
      const uint64_t name = name_above(hop, parcel, exits.at);
      if (entries.count == 0 && next_band != inside.end()) entries = *next_band++;
      Index index = entries.first;
      bool is_inside = entries.count > 0 && name_in(hop, *entries.parcel, entries.at) == name;
      if (!is_inside) index = find(name);
      if (!is_inside && index != 0) {
        const auto after = std::ranges::upper_bound(inside, index, {}, &Band::first);
        is_inside = after != inside.begin() && index - after[-1].first < after[-1].count;
        if (is_inside) entries = after[-1].after(index - after[-1].first), next_band = after;
      }
      Band band = exits;
      band.first = index;
      band.count = !is_inside || (is_function && entries.source.instance != source.instance)
                       ? 0
                       : count_passing(entries, exits, leeway);
      const bool passes = band.count > 0 && passed_.count(index, index + band.count) == 0;
      if (!passes) band.count = 1;
      // Packets that no tagger's log has yet, or has any more, come in great numbers.
      while (index == 0 && parcel.full.empty() && !is_renamed && band.count < exits.count &&
             find(parcel.briefs.packets[band.at + band.count].digest) == 0)
        ++band.count;
      if (is_renamed || (rewrites_ && !parcel.full.empty())) claim_names(band);
      if (passes) {
        passed_.set(index, index + band.count);
        passages_.push_back({entries, band});
        arrive(band);
        entries = entries.after(band.count);
      } else {
        kept_.set(index);
        kept_.set(before);
        if (!parcel.full.empty() || parcel.briefs.entered) {
          const Sighting odd = parcel[exits.at];
          for (const uint64_t other : {odd.was, odd.alias}) spoil(other);
        }
      }
      if (index != (before == 0 ? 0 : before + 1)) stretches.push_back({at, index});
      before = index == 0 ? 0 : index + band.count - 1;
      const auto is_due = [&](size_t each) { return parcel.lo(band.at + each) <= through_; };
      const size_t due = parcel.last_lo <= through_ ? band.count : count_while(band.count, is_due);
      if (due > 0) last_due = index == 0 ? 0 : index + due - 1;
      at += band.count;
      exits = exits.after(band.count);
    }
    if (end < parcel.end()) break;
  }
  stretches.push_back({at, 0});
  if (counter.may_drop() || !state_->chain_[hop].legs.empty()) kept_.set(last_due);
}

// A packet that is kept already may be a copy, which overtakes nothing. So it takes no other's place here.
void Core::State::Sieve::keep_overtakers() {
  overtakers_.clear();
  Few<Way> ways;
  for (auto passage = passages_.begin(); passage != passages_.end(); ++passage) {
    overtake(ways, passage->entries, passage->exits);
    if (passage + 1 != passages_.end() && passage[1].exits.source == passage->exits.source) continue;
    for (const Way& way : ways) note(way);
    ways.clear();
  }
  for (const Index index : overtakers_) kept_.set(index);
}

// Only those that are the newest at the end of a tick set a limit.
void Core::State::Sieve::overtake(Few<Way>& ways, const Band& entries, const Band& exits) {
  const Rules& rules = state_->chain_[exits.source.point - 1].rules;
  const std::pair from(entries.source, rules.back != 0 && rules.is_back((*exits.parcel)[exits.at]));
  auto way = std::ranges::find(ways, from, &Way::from);
  if (way == ways.end()) way = ways.insert(way, {from});
  const Nanos latest = entries.parcel->lo(entries.at + exits.count - 1);
  for (uint32_t each = 0; each < exits.count && latest > way->newest[0].first; ++each) {
    const Nanos entered = entries.parcel->lo(entries.at + each);
    if (entered <= way->newest[0].first || kept_.has(exits.first + each)) continue;
    const Nanos tick = (exits.parcel->hi(exits.at + each) - state_->now - 1) / kTick;
    if (std::exchange(way->tick, tick) != tick) note(*way);
    way->newest[0] = {entered, exits.first + each};
    for (size_t at = 0; at + 1 < way->newest.size() && way->newest[at] > way->newest[at + 1]; ++at)
      std::swap(way->newest[at], way->newest[at + 1]);
  }
}

void Core::State::Sieve::note(const Way& way) {
  for (const auto& [entered, index] : way.newest) overtakers_.push_back(index);
}

// Short lists are left to spoil_known().
void Core::State::Sieve::keep_recalled(int hop, const Counter& counter) {
  const auto keep_if = [&](const auto& test) {
    for (const Band& band : inside_[hop]) {
      for (uint32_t each = 0; each < band.count; ++each) {
        if (test(name_in(hop, *band.parcel, band.at + each))) kept_.set(band.first + each);
      }
    }
  };
  const Forgotten& forgotten = counter.forgotten();
  if (in_shadow_ && !counter.may_drop() && forgotten.until() > state_->now &&
      !takes_twins(counter, through_)) {
    if (forgotten.own_until() > state_->now || !std::exchange(has_looked_up_, true))
      keep_if([&](uint64_t name) { return forgotten.may_have(name, state_->now); });
  }
  for (const Recall* list : counter.lists()) {
    if (is_long(*list)) keep_if([&](uint64_t name) { return list->may_have(name); });
  }
}

}  // namespace cw::decide
