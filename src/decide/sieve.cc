// Nearly every packet has no copies, and passes all hops unharmed and at once. Counting could only vouch for
// it, so the sieve does that, and takes it out of the logs before any hop has to hold it.
//
// A packet is sifted only if all that could bear on it is known: it has left the chain, no gap is near, and
// no other packet in the logs or in a hop's memory has its digest. What it would have shown of other packets
// is shown by those that are kept: the overtakers that set each limit, the last exit, and each stranger's
// neighbour.
//
// A busy chain could not afford to count all through the shadow of a great gap. So it is sifted there too,
// from when the shadow lets packets be vouched for. A stranger then ends that vouching only from the next
// sifting on.
#include <algorithm>
#include <ranges>

#include "decide/state.h"

namespace cw::decide {

class Core::State::Sieve {
 public:
  // It takes in the sightings up to `until`. The logs are whole up to `through`.
  void sift(State& state, Nanos until, Nanos through, bool is_busy);

 private:
  // One of the taggers' packets, as far as it has been followed.
  struct Passage {
    static constexpr uint8_t kLeft = 254;
    static constexpr uint8_t kOdd = 255;  // It is not plain, or not alone.

    uint64_t digest = 0;
    const Sighting* last = nullptr;
    Source at;
    uint8_t hop = kOdd;  // The one that it is in.
    bool kept = false;

    bool is_sifted() const { return hop == kLeft && !kept; }
  };
  using Index = uint32_t;  // Passage 0 stands for all sightings of none.

  // The packets of one source that would be the Overtakers on the way to the log at hand.
  struct Way {
    std::pair<Source, bool> from;  // And whether they are on the way back.
    std::array<std::pair<Nanos, Index>, kOvertakers> newest{{{kLongAgo, 0}, {kLongAgo, 0}, {kLongAgo, 0}}};
    Nanos tick = -1;
  };

  Index& slot_of(uint64_t digest);
  void spoil(uint64_t digest) { passages_[slot_of(digest)].hop = Passage::kOdd; }
  void arrive(Passage& passage, const Sighting& sighting, Source source);
  void begin(Source tagger, std::span<const Sighting> sightings, Index* indices);
  void follow(Source source, std::span<const Sighting> sightings, Index* indices);
  void overtake(Way& way, Index index, Nanos left);
  void keep(const Way& way);
  void spoil_known();
  void take_out(Source source, Log& log, std::span<const Index> indices);

  State* state_ = nullptr;
  Nanos after_ = 0;  // No gap keeps a later packet from being vouched for.
  bool in_shadow_ = false;
  Nanos until_ = 0;
  Nanos through_ = 0;
  std::vector<Passage> passages_;
  std::vector<Index> slots_;    // By digest, with open addressing.
  std::vector<Index> indices_;  // Of all the logs' sightings.
};

inline Core::State::Sieve::Index& Core::State::Sieve::slot_of(uint64_t digest) {
  constexpr uint64_t kMix = 0x9e37'79b9'7f4a'7c15;
  for (size_t at = digest * kMix >> 32;; ++at) {
    Index& slot = slots_[at & (slots_.size() - 1)];
    if (slot == 0 || passages_[slot].digest == digest) return slot;
  }
}

inline void Core::State::Sieve::arrive(Passage& passage, const Sighting& sighting, Source source) {
  const uint32_t hops = state_->hops_entered(source.point, sighting);
  const bool is_plain = sighting.health == Health::kHealthy && sighting.role == Sighting::kWhole &&
                        !sighting.again && (sighting.was | sighting.alias | sighting.left_as) == 0 &&
                        sighting.sent_by < sighting.hi + kTick && (hops & (hops - 1)) == 0;
  passage.last = &sighting;
  passage.at = source;
  passage.hop = !is_plain || sighting.lo <= after_ ? Passage::kOdd
                : hops == 0                        ? Passage::kLeft
                                                   : source.point + std::countr_zero(hops);
  passage.kept |= sighting.lo > until_ || (hops == 0 && sighting.hi > through_);
}

void Core::State::Sieve::begin(Source tagger, std::span<const Sighting> sightings, Index* indices) {
  for (const Sighting& sighting : sightings) {
    if (sighting.again) {  // It was sifted last time.
      *indices++ = 0;
      continue;
    }
    Index& slot = slot_of(sighting.digest);
    if (slot == 0) {
      slot = passages_.size();
      arrive(passages_.emplace_back(sighting.digest), sighting, tagger);
    } else {
      passages_[slot].hop = Passage::kOdd;
    }
    *indices++ = slot;
  }
}

void Core::State::Sieve::follow(Source source, std::span<const Sighting> sightings, Index* indices) {
  const int hop = source.point - 1;
  const Counter& counter = state_->counter(hop, source.instance);
  const bool is_function = state_->chain_[hop].kind == Hop::kFunction;
  const Rules& rules = state_->chain_[hop].rules;
  Few<Way> ways;
  Index index = 0;
  Index last_due = 0;
  for (const Sighting& exit : sightings) {
    const Index before = index++;
    if (index == passages_.size() || passages_[index].digest != exit.digest) index = slot_of(exit.digest);
    *indices++ = index;
    if (exit.lo <= until_) last_due = index;
    if (exit.was != 0) spoil(exit.was);
    if (exit.alias != 0) spoil(exit.alias);
    Passage& passage = passages_[index];
    if (passage.hop != hop || (is_function && passage.at.instance != source.instance) ||
        !counter.passes_at_once(*passage.last, exit)) {
      passage.hop = Passage::kOdd;
      passages_[before].kept = true;
      continue;
    }
    const std::pair from(passage.at, rules.is_back(exit));
    auto way = std::ranges::find(ways, from, &Way::from);
    if (way == ways.end()) way = ways.insert(way, {from});
    if (passage.last->lo > way->newest[0].first) overtake(*way, index, exit.hi);
    arrive(passage, exit, source);
  }
  for (const Way& way : ways) keep(way);
  if (counter.may_drop() || !state_->chain_[hop].legs.empty()) passages_[last_due].kept = true;
}

// Only those that are the newest at the end of a tick set a limit.
void Core::State::Sieve::overtake(Way& way, Index index, Nanos left) {
  const Nanos tick = (left - state_->now - 1) / kTick;
  if (std::exchange(way.tick, tick) != tick) keep(way);
  way.newest[0] = {passages_[index].last->lo, index};
  for (size_t at = 0; at + 1 < way.newest.size() && way.newest[at] > way.newest[at + 1]; ++at)
    std::swap(way.newest[at], way.newest[at + 1]);
}

void Core::State::Sieve::keep(const Way& way) {
  for (const auto& [entered, index] : way.newest) passages_[index].kept = true;
}

void Core::State::Sieve::spoil_known() {
  for (const auto& [source, log] : state_->logs) {
    for (const Sighting& exit : log.unread()) {
      for (const uint64_t name : {exit.digest, exit.was, exit.alias}) spoil(name);
    }
  }
  for (const auto& [where, counter] : state_->counters_) {
    counter.for_each_class([&](const Names& names, uint32_t /*count*/) { spoil(names.digest); });
    if (in_shadow_ && !counter.may_drop() && counter.forgotten().until() > state_->now) {
      for (Passage& passage : passages_)
        passage.kept |= passage.is_sifted() && counter.forgotten().may_have(passage.digest, state_->now);
    }
    for (const Recall* list : counter.lists()) {
      if (4 * list->indexed() < passages_.size()) {
        list->for_each([&](uint64_t digest) { spoil(digest); });
        continue;
      }
      for (Passage& passage : passages_) passage.kept |= passage.is_sifted() && list->has(passage.digest);
    }
  }
}

void Core::State::Sieve::take_out(Source source, Log& log, std::span<const Index> indices) {
  const auto is_sifted = [&](size_t at) { return passages_[indices[at]].is_sifted(); };
  if (source.point < state_->chain_.size()) {
    Counter& below = state_->counter(source.point, source.instance);
    const std::span<const Sighting> entries = log.untaken(below.recalls_until(in_shadow_));
    for (size_t at = 0; at < std::min(entries.size(), indices.size()); ++at) {
      if (is_sifted(at)) below.recall_passed(entries[at], state_->now);
    }
  }
  log.sift(indices.size(), is_sifted, until_);
}

void Core::State::Sieve::sift(State& state, Nanos until, Nanos through, bool is_busy) {
  state_ = &state;
  through_ = state.gaps_.empty() ? through : std::min(through, state.gaps_.begin()->first - 1);
  until_ = until = std::min(until, through_);
  after_ = state.troubled_until();
  const auto counters = state.counters_ | std::views::values;
  in_shadow_ = is_busy && after_ > state.now && state.unsent_.empty() &&
               std::ranges::none_of(counters, &Counter::is_branched);
  if (in_shadow_) after_ = std::ranges::max(counters | std::views::transform(&Counter::unvouched_until));
  if (std::max(after_, state.now) >= until) return;

  // A copy counts if it may have come before any sighting that is due.
  Nanos horizon = through_;
  for (const auto& [source, log] : state.logs) {
    if (const auto due = log.untaken(until); !due.empty()) horizon = std::max(horizon, due.back().hi);
  }
  size_t sent = 0;
  size_t all = 0;
  for (const auto& [source, log] : state.logs) {
    all += log.untaken(horizon).size();
    if (source.point == 0) sent = all;
  }
  passages_.assign(1, {});
  slots_.assign(std::bit_ceil(3 * sent + 1), 0);
  if (indices_.size() < all) indices_.resize(all);
  const auto for_each_log = [&](const auto& visit) {
    Index* indices = indices_.data();
    for (auto& [source, log] : state.logs) {
      const std::span<const Sighting> sightings = log.untaken(horizon);
      visit(source, sightings, std::exchange(indices, indices + sightings.size()));
    }
  };

  for_each_log([&](Source source, std::span<const Sighting> sightings, Index* indices) {
    source.point == 0 ? begin(source, sightings, indices) : follow(source, sightings, indices);
  });
  spoil_known();
  for_each_log([&](Source source, std::span<const Sighting> sightings, const Index* indices) {
    take_out(source, state.log(source), {indices, sightings.size()});
  });
}

void Core::State::sift(Nanos through, size_t least) {
  if (through < now + kTick || through == kForever) return;
  // It looks past the last tick, or any run across that would keep its packets from being sifted at other
  // points. But a caller has more to say of the runs of a function that answers, and goes by the core's
  // present.
  const bool answers = std::ranges::any_of(chain_, [](const Hop& hop) { return hop.rules.may_answer; });
  const Nanos until = answers ? through - (through - now) % kTick : through;
  size_t sent = 0;
  for (auto at = logs.begin(); at->first.point == 0; ++at) sent += at->second.untaken(until).size();
  if (sent < least || std::ranges::any_of(chain_, [](const Hop& hop) { return hop.rules.rewrites; })) return;
  thread_local Sieve sieve;  // So its memory stays in the cache from one chain to the next.
  constexpr size_t kBusy = 1024;
  sieve.sift(*this, until, through, sent >= kBusy);
}

}  // namespace cw::decide
