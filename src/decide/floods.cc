#include "decide/floods.h"

#include <ranges>

#include "decide/state.h"

namespace cw::decide {

void Floods::count(const Half& half, bool is_sequel, uint32_t packets, std::optional<uint64_t> way) {
  const Sort sort{half.label(),
                  half.hop,
                  half.extra,
                  half.seen.source,
                  half.clue,
                  half.clue_hop,
                  half.lone,
                  is_sequel,
                  half.was_lost && half.clue == Half::kNoClue,
                  way};
  auto& [all, counted] = counts_.try_emplace(sort, half).first->second;
  all.seen.lo = std::min(all.seen.lo, half.seen.lo);
  all.seen.hi = std::max(all.seen.hi, half.seen.hi);
  all.from = std::min(all.from, half.from);
  all.to = std::max(all.to, half.to);
  all.may_be_late |= half.may_be_late;
  counted += packets;
}

void Floods::tell(const Readings& readings, Output& out) {
  for (const auto& [sort, count] : std::exchange(counts_, {})) {
    Finding finding = sort.extra ? readings.of_extra(count.all) : readings.of_missing(count.all);
    finding.label = sort.label;
    finding.beside.reset();
    finding.sure = finding.named = false;
    finding.counted = count.packets;
    finding.envelope = sort.way;
    finding.is_likely_late = sort.was_lost;
    (sort.is_sequel ? out.sequels : out.findings).push_back(std::move(finding));
  }
}

// A stranger's other half can only be an entry that is inside a hop or already missing: one with its bytes,
// or one of its connection in its own hop. So one stranger is kept for each such entry, and all the rest are
// deeds by themselves. The latest are kept, since they fit every entry that an earlier one does.
//
// None is kept for junk that is inside a hop. One that fits such junk is forgotten, so that what then goes
// missing is not counted again.
void Core::State::count_flood(int hop, std::span<Stranger> strangers) {
  // Its link's half may be among the counted.
  for (Stranger& stranger : strangers) stranger.is_echo = stranger.at_mirror;
  const auto stays = [this](const Stranger& each) { return each.excused || teller_.gap_may_pay(each); };
  if (strangers.size() <= Floods::kNamed || std::ranges::all_of(strangers, stays)) return;

  struct Wanted {
    uint32_t named = 0;
    uint32_t junk = 0;
  };
  boost::unordered_flat_map<uint64_t, Wanted> by_bytes;
  boost::unordered_flat_map<uint64_t, Wanted> by_connection;
  const auto connection_of = [&](const Names& names) {
    return chain_[hop].rules.rewrites ? 0 : names.connection;
  };
  const auto can_reach = [&](int other) { return chain_[other].from.front() <= hop; };
  const auto want_bytes = [&](const Names& names, uint32_t Wanted::* sort) {
    ++(by_bytes[names.digest].*sort);
    if (names.family != names.digest) ++(by_bytes[names.family].*sort);
  };
  for (const auto& [where, counter] : counters_) {
    if (!can_reach(where.first)) continue;
    // Until the hop above has read an entry as its exit, a tagger's packet is known only up there.
    counter.for_each_entry([&, other = where.first](const Names& names, Id entry) {
      const std::optional<Fates::Origin> origin = fates.origin(entry);
      const bool is_sent = origin && origin->packet;
      const auto sort = is_sent ? &Wanted::named : &Wanted::junk;
      want_bytes(names, sort);
      if (other == hop || (is_sent && other < hop)) ++(by_connection[connection_of(names)].*sort);
    });
  }
  teller_.for_each_half([&](const Half& half) {
    if (half.budget == 0 &&
        (half.extra ? chain_[half.hop].kind == Hop::kMirror && !half.is_echo : can_reach(half.hop)))
      want_bytes(half.names, &Wanted::named);
  });

  const auto take = [&](const Names& names, uint32_t Wanted::* sort) {
    const auto take_from = [&](auto& wanted, uint64_t key) {
      const auto found = wanted.find(key);
      if (found == wanted.end() || found->second.*sort == 0) return false;
      --(found->second.*sort);
      return true;
    };
    return take_from(by_bytes, names.digest) || take_from(by_bytes, names.family) ||
           take_from(by_connection, connection_of(names));
  };
  for (Stranger& stranger : strangers | std::views::reverse) {
    if (stranger.excused || take(stranger.names, &Wanted::named)) continue;
    stranger.is_counted = teller_.try_to_count(stranger, take(stranger.names, &Wanted::junk));
  }
}

}  // namespace cw::decide
