#include "verify/pairing.h"

#include "verify/shed_claims.h"

namespace cw::verify {
namespace {

// How many places an altered packet may have moved, and how many that stand there are tried.
constexpr uint64_t kSlack = 4;
constexpr uint64_t kSlackInABurst = 256;  // If it came promptly, and none is nearer.
constexpr int kMostTries = 64;

constexpr uint64_t kMostLoose = 4096;

// An altered packet that came later than this may as well be an injection that followed a drop.
constexpr Nanos kPrompt = 20 * kMillisecond;

uint64_t distance(uint64_t a, uint64_t b) { return std::max(a, b) - std::min(a, b); }

}  // namespace

void Pairing::advance(Nanos listed) {
  boost::container::small_vector<uint8_t, 8> busy;
  for (uint8_t hop = 0; hop < static_cast<uint8_t>(evidence_.hops.size()); ++hop) {
    if (!evidence_.hops[hop].settled()) busy.push_back(hop);
  }
  while (true) {
    std::tuple<Nanos, Step, uint8_t> next{listed, Step::kTry, 0};
    for (const uint8_t hop : busy) {
      for (const Step step : {Step::kTry, Step::kRetry, Step::kDecide, Step::kDecideBlocked})
        next = std::min(next, {time_of(hop, step), step, hop});
    }
    const auto [time, step, hop] = next;
    if (time >= listed) return;
    now_ = time;
    take(hop, step);
  }
}

Nanos Pairing::time_of(uint8_t hop, Step step) {
  Differences& differences = evidence_.hops[hop];
  const ExtraList& extra = differences.extra;
  if (step == Step::kTry) return extra.tried < extra.end() ? extra[extra.tried].seen : kForever;
  if (step == Step::kRetry)
    return extra.retried < extra.tried ? evidence_.retry_time(hop, extra[extra.retried]) : kForever;

  const bool blocked = step == Step::kDecideBlocked;
  MissingList& list = differences.list(blocked);
  while (list.open < list.end() && list[list.open].fate != Missing::Fate::kOpen) ++list.open;
  if (list.open == list.end()) return kForever;
  // A packet that arrived just in time may be known only by the end of its run.
  const Missing& missing = list[list.open];
  return std::max(missing.put_off_until,
                  evidence_.limit(hop, missing, blocked) + (blocked ? 0 : tap::kMaxRunTime));
}

// Whatever clears an extra packet is tried before anything that accuses.
void Pairing::take(uint8_t hop, Step step) {
  ExtraList& list = evidence_.hops[hop].extra;
  if (step == Step::kTry) {
    const uint64_t number = list.tried++;
    Extra& extra = list[number];
    if (extra.permitted()) return;
    if (CopyGroup* group = copies_.group_at(extra.digest, extra.arrived, extra.seen))
      group->note({hop, false, now_});
    // Copies are paired oldest first, so that one which came too early is not left behind.
    const auto older = list.waiting.lower_bound({extra.digest, 0});
    if (older != list.waiting.end() && older->first == extra.digest)
      pair_here(hop, list[older->second], extra.seen_by);
    if (pair_here(hop, extra, extra.seen_by)) return;
    extra.expected = claim_shed_arrival(evidence_, hop, extra);
    if (extra.expected) return;
    if (extra.chatter() && (extra.follower || extra.shed_at)) claim_shed_chatter(evidence_, hop, extra);
    list.waiting.emplace(extra.digest, number);
    if (hold_as_rerouted(hop, number, extra.seen) || claim_shed_stray(evidence_, hop, extra)) return;
    if (!extra.may_be_altered()) return;
    extra.replaces = !evidence_.hops[hop].shed.empty() && !proof_.in_doubt(hop, extra) &&
                     claim_shed_place(evidence_, hop, extra, kSlack);
    if (!extra.replaces) list.unpaired.emplace(extra.tag, extra.position, number);
  } else if (step == Step::kRetry) {
    // An earlier run may have taken the wrong copy, and so have left this one over and a later one missing.
    const uint64_t number = list.retried++;
    Extra& extra = list[number];
    list.waiting.erase({extra.digest, number});
    const Nanos sent_by = evidence_.retry_time(hop, extra);
    if (extra.paired || extra.expected || extra.permitted() || pair_here(hop, extra, sent_by)) return;
    const bool in_doubt =
        proof_.in_doubt(hop, extra) || extra.segment.run < evidence_.logs[hop + 1].first_new_run;
    extra.expected = claim_returned(hop, extra) || (!in_doubt && proof_.spend_on_old(hop, extra));
    extra.surplus = !extra.expected && !in_doubt && proof_.spend_on_surplus(hop, extra);
    if (extra.expected || extra.surplus || evidence_.tangled(extra.digest)) return release(hop, number);
    if (extra.maybe_rerouted || hold_as_rerouted(hop, number, sent_by))
      pair(*extra.maybe_rerouted, Missing::Fate::kBypassed, hop, extra);
  } else {
    decide(hop, step == Step::kDecideBlocked);
  }
}

// The extra packet is no longer free to be any missing one's other half.
void Pairing::release(uint8_t hop, uint64_t number) {
  ExtraList& list = evidence_.hops[hop].extra;
  Extra& extra = list[number];
  list.unpaired.erase({extra.tag, extra.position, number});
  list.waiting.erase({extra.digest, number});
  if (!extra.maybe_rerouted) return;
  const Ref ref = *std::exchange(extra.maybe_rerouted, std::nullopt);
  evidence_.list_of(ref).put_back(ref.number);
  Missing& missing = *evidence_.find(ref);
  missing.rejoined_as.reset();
  missing.found_at = kLongAgo;
}

// An open packet of the hop `left` with this one's digest, which was sent by then and `fits`.
std::optional<Ref> Pairing::find_open(uint8_t left, const Extra& extra, Nanos sent_by, const auto& fits,
                                      bool free_only) {
  for (const bool blocked : {false, true}) {
    MissingList& list = evidence_.hops[left].list(blocked);
    // Among many copies, a witness may list a later one as blocked than the one that was.
    const Nanos latest =
        !blocked ? sent_by : std::max(extra.seen_by, evidence_.tangled(extra.digest) ? sent_by : kLongAgo);
    const auto number = list.find(extra.digest, list.open, list.end(),
                                  [&](const Missing& missing) {
                                    return missing.fate == Missing::Fate::kOpen &&
                                           extra.arrived <= evidence_.limit(left, missing, blocked) &&
                                           fits(missing, blocked);
                                  },
                                  {latest, free_only});
    if (number) return Ref{*number, left, blocked};
  }
  return std::nullopt;
}

// The same packet arrived after all: unharmed, or else with its envelope changed, or killed.
bool Pairing::pair_here(uint8_t hop, Extra& extra, Nanos sent_by) {
  // If a dead copy took a live one's arrival, its own is left for that one.
  Exposure::Entry* copies = evidence_.hops[hop].exposure.find_recent(extra.digest, kLongAgo);
  const bool swapped = extra.health == Health::kDead && copies != nullptr && copies->mended > 0;
  const Sighting arrived{.digest = extra.digest,
                         .health = swapped ? Health::kHealthy : extra.health,
                         .envelope = extra.envelope};
  const auto unharmed = [&](const Missing& missing, bool /*blocked*/) {
    return same_packet(missing, arrived, !Layout::is_function(hop));
  };
  if (const std::optional<Ref> ref = find_open(hop, extra, sent_by, unharmed)) {
    if (swapped) --copies->mended;
    if (ref->blocked) claim_returned(hop, extra);
    proof_.note_arrival(hop, *evidence_.find(*ref), extra, ref->blocked);
    pair(*ref, Missing::Fate::kArrived, hop, extra);
    return true;
  }
  const auto proven = [&](const Missing& missing, bool blocked) {
    return !proof_.in_doubt(hop, extra) || !proof_.in_doubt(hop, missing, blocked);
  };
  if (evidence_.layout.may_change(hop)) return false;
  std::optional<Ref> ref = find_open(hop, extra, sent_by, [&](const Missing& missing, bool blocked) {
    return !proof_.in_doubt(hop, missing, blocked);
  });
  // One that a tap may have lost is the last resort.
  if (!ref && sent_by > extra.seen_by && !extra.maybe_rerouted) ref = find_open(hop, extra, sent_by, proven);
  if (!ref) return false;
  Missing& missing = *evidence_.find(*ref);
  missing.loose =
      missing.sent > extra.seen || proof_.in_doubt(hop, extra) || proof_.in_doubt(hop, missing, ref->blocked);
  pair(*ref, Missing::Fate::kAltered, hop, extra);
  return true;
}

// Looks for the same packet at the nearest hop above.
bool Pairing::hold_as_rerouted(uint8_t hop, uint64_t number, Nanos sent_by) {
  Extra& extra = evidence_.hops[hop].extra[number];
  if ((evidence_.layout.may_send(hop) && !proof_.in_doubt(hop, extra)) || evidence_.tangled(extra.digest))
    return false;
  // Of several copies it is one that may have passed unlogged, or else one whose loss nothing else explains.
  enum Choice : uint8_t { kUnlogged, kUnexplained, kAny };
  const bool may_be_late = find_lost(hop, hop, extra).has_value();
  for (const Choice choice : {kUnlogged, kUnexplained, kAny}) {
    for (uint8_t left = hop; left-- > 0 && !extra.maybe_rerouted;) {
      if (choice == kUnlogged && !proof_.may_be_unlogged(left + 1, extra)) break;
      const bool any = choice == kAny && !may_be_late;
      if (choice != kUnlogged && !any && evidence_.layout.may_drop(left)) continue;
      const auto fits = [&](const Missing& missing, bool blocked) {
        if (choice == kUnlogged) return extra.arrived <= missing.sent_by + kOvertakenLimit;
        if (any) return true;
        if (may_be_late && find_altered(left, missing, extra.seen)) return false;
        return !proof_.in_doubt(left, missing, blocked);
      };
      extra.maybe_rerouted = find_open(left, extra, sent_by, fits, true);
    }
  }
  if (!extra.maybe_rerouted) return false;
  Missing& missing = *evidence_.find(*extra.maybe_rerouted);
  missing.rejoined = hop;
  missing.rejoined_as = number;
  evidence_.list_of(*extra.maybe_rerouted).set_aside(extra.maybe_rerouted->number);
  missing.found_at = extra.seen;
  missing.loose = missing.sent > extra.seen || may_be_late;
  missing.paid |= extra.paid;
  proof_.spend_on_bypass(extra.maybe_rerouted->hop, missing);
  extra.paid = missing.paid;
  return true;
}

void Pairing::decide(uint8_t hop, bool blocked) {
  MissingList& list = evidence_.hops[hop].list(blocked);
  ExtraList& extras = evidence_.hops[hop].extra;
  const uint64_t number = list.open;
  Missing& missing = list[number];
  const Nanos limit = evidence_.limit(hop, missing, blocked);
  const bool may_change = evidence_.layout.may_change(hop);
  const auto altered = extras.unpaired.empty() || may_change || missing.shed
                           ? std::nullopt
                           : find_altered(hop, missing, limit);

  // Its other half must first have had its own chances.
  const uint8_t there = missing.rejoined_as ? missing.rejoined : hop;
  const ExtraList& others = evidence_.hops[there].extra;
  if (const auto other = missing.rejoined_as ? missing.rejoined_as : altered;
      other && *other >= others.retried) {
    missing.put_off_until = std::max({evidence_.retry_time(there, others[*other]),
                                      evidence_.retry_time(there, others[others.retried]), now_}) +
                            1;
    return;
  }

  ++list.open;
  missing.fate = Missing::Fate::kLost;
  missing.decided_at = now_;
  if (extras.unpaired.empty() || may_change) return;
  if (altered) {
    Extra& extra = extras[*altered];
    if (proof_.in_doubt(hop, missing, blocked)) {
      // Its altered form must be a finding of its own.
      if (evidence_.layout.may_send(hop)) return;
      if (extra.arrived > evidence_.deadline(hop, missing.sent_by, kOvertakenLimit)) return;
      // It is left for a packet in the same place that no tap can have lost.
      for (uint64_t next = list.open; next < std::min(list.end(), list.open + kMostLoose); ++next) {
        const Missing& other = list[next];
        if (other.sent > extra.seen) break;
        const bool as_near =
            distance(other.position, extra.position) <= distance(missing.position, extra.position);
        if (other.fate == Missing::Fate::kOpen && other.tag == missing.tag && as_near &&
            !proof_.in_doubt(hop, other, blocked))
          return;
      }
      missing.replaced = extra.replaces = true;
      extras.unpaired.erase({extra.tag, extra.position, *altered});
      return;
    }
    const bool next_missing_too = number + 1 < list.end() && list[number + 1].position == missing.position;
    missing.loose = extra.position != missing.position || extra.arrived > missing.sent_by + kPrompt ||
                    next_missing_too || proof_.in_doubt(hop, extra) ||
                    missing.doubt != tap::Absent::Doubt::kNone;
    return pair({number, hop, blocked}, Missing::Fate::kAltered, hop, extra);
  }

  // Any extra packet of that time may yet be this one, moved or with other addresses.
  const uint64_t oldest =
      std::max(extras.begin(), extras.tried - std::min<uint64_t>(extras.tried, kMostLoose));
  for (const uint64_t each : std::views::iota(oldest, extras.tried) | std::views::reverse) {
    if (extras[each].seen < missing.sent - kOvertakenLimit) break;
    const bool could_be_it = extras[each].seen >= missing.sent || extras[each].tag == missing.tag;
    if (extras[each].paired || extras[each].expected || extras[each].arrived > limit || !could_be_it)
      continue;
    missing.loose = true;
    if (std::exchange(extras[each].loose, true)) break;
  }
}

// A packet of the same connection that stands where this one should.
std::optional<uint64_t> Pairing::find_altered(uint8_t hop, const Missing& missing, Nanos limit) {
  if (const auto near = find_altered(hop, missing, kSlack, limit)) return near;
  return find_altered(hop, missing, kSlackInABurst, std::min(limit, missing.sent_by + kPrompt));
}

std::optional<uint64_t> Pairing::find_altered(uint8_t hop, const Missing& missing, uint64_t slack,
                                              Nanos limit) {
  ExtraList& extras = evidence_.hops[hop].extra;
  std::optional<std::pair<uint64_t, uint64_t>> best;
  auto entry = extras.unpaired.lower_bound(
      {missing.tag, missing.copy_position - std::min(missing.copy_position, slack), 0});
  for (int tries = 0; tries < kMostTries && entry != extras.unpaired.end(); ++tries, ++entry) {
    const auto [tag, position, number] = *entry;
    if (tag != missing.tag || position > missing.position + slack) break;
    const Extra& extra = extras[number];
    if (extra.seen < missing.copy_sent || extra.arrived > limit) continue;
    // A tagger's unlogged packet cannot be told from an altered one, but the missing one is a finding either
    // way.
    const bool either_way = hop == 0 && position == missing.position &&
                            !proof_.in_doubt(hop, missing, false) &&
                            !evidence_.logs[0].trouble.unbounded(extra.earliest_sent, extra.seen);
    if (proof_.in_doubt(hop, extra) && !either_way) continue;
    const std::pair rank(distance(position, std::clamp(position, missing.copy_position, missing.position)),
                         number);
    best = std::min(best.value_or(rank), rank);
  }
  return best ? std::optional(best->second) : std::nullopt;
}

void Pairing::pair(Ref ref, Missing::Fate fate, uint8_t hop, Extra& extra) {
  ExtraList& extras = evidence_.hops[hop].extra;
  extra.paired = true;
  release(hop, extras.begin() + (&extra - &extras[extras.begin()]));
  // An altered or rerouted packet may yet arrive by the ordinary way, and is then only late.
  if (fate == Missing::Fate::kArrived) evidence_.list_of(ref).turned_up(ref.number);
  if (fate == Missing::Fate::kBypassed) evidence_.list_of(ref).set_aside(ref.number);

  Missing& missing = *evidence_.find(ref);
  missing.fate = fate;
  // The extra packet that was taken for it may have left the chain at a hop in between.
  if (const auto number = std::exchange(missing.rejoined_as, std::nullopt)) {
    ExtraList& others = evidence_.hops[missing.rejoined].extra;
    Extra& other = others[*number];
    other.maybe_rerouted.reset();
    if (!hold_as_rerouted(missing.rejoined, *number, other.seen))
      others.unpaired.emplace(other.tag, other.position, *number);
  }
  missing.rejoined = hop;
  missing.found_at = extra.seen;
  missing.found_in = extra.segment.run;
  missing.found_run_last = extra.segment.last;
  missing.found_until = extra.last_seen;
  missing.decided_at = now_;
  if (!missing.connection) missing.connection = extra.connection;
  missing.lacks = extra.lacks;
  missing.follower = extra.follower;
  missing.shed_at = extra.shed_at;
  if (missing.home && missing.follower)
    set_home(*missing.follower, *missing.home, missing.foreign, missing.origin);
  for (std::optional<Ref> next = missing.follower; next; next = evidence_.find(*next)->follower)
    evidence_.find(*next)->group = missing.group;
}

void Pairing::set_home(Ref ref, const Home& home, bool foreign, Nanos origin) {
  for (std::optional<Ref> next = ref; next;) {
    Missing& missing = *evidence_.find(*next);
    missing.home = home;
    missing.foreign = foreign;
    missing.origin = origin = std::min(origin, missing.sent);
    if (origin < missing.sent) followed.emplace_back(home, missing.sent_by);
    next = missing.follower;
  }
}

bool Pairing::claim_returned(uint8_t hop, const Extra& extra) {
  MissingList& list = evidence_.hops[hop].returned;
  // Another copy may have been taken for it, and so on until one is left over.
  const auto number = list.find(extra.digest, list.begin(), list.end(), [&](const Missing& returned) {
    return returned.sent <= evidence_.retry_time(hop, extra) &&
           extra.arrived <= returned.sent_by + kStallLimit;
  });
  if (!number) return false;
  list.turned_up(*number);
  MissingList& blocked = evidence_.hops[hop].blocked;
  const auto lost = [](const Missing& missing) { return missing.fate == Missing::Fate::kLost; };
  if (const auto given_up = blocked.find(extra.digest, blocked.begin(), blocked.open, lost))
    blocked.turned_up(*given_up);
  return true;
}

// A packet that the hop `left` lost, and that this extra one of `hop` may be. One that was told comes first.
std::optional<Ref> Pairing::find_lost(uint8_t left, uint8_t hop, const Extra& extra) {
  for (const auto& pass : {std::pair(false, false), {false, true}, {true, true}}) {
    const bool blocked = pass.first;
    const bool excused = pass.second;
    MissingList& list = evidence_.hops[left].list(blocked);
    const auto number = list.find(
        extra.digest, list.begin(), list.end(),
        [&](const Missing& missing) {
          // What a function lets out late is in `returned`, unless its witness was in trouble.
          const bool forgotten =
              left == hop && blocked && evidence_.logs[hop + 1].trouble.blind(missing.sent, extra.seen);
          if (left == hop && blocked && !missing.excused && !forgotten) return false;
          const bool harmed_here = left == hop && missing.fate != Missing::Fate::kOpen && !missing.excused;
          return (harmed_here || missing.fate == Missing::Fate::kLost) && (excused || !missing.excused) &&
                 extra.arrived <= missing.sent_by + (blocked && !forgotten ? kStallLimit : kLateLimit);
        },
        {extra.seen, left != hop});
    if (number) return Ref{*number, left, blocked};
  }
  return std::nullopt;
}

std::optional<Proof::Lost> Pairing::claim_lost(uint8_t hop, const Extra& extra) {
  if (extra.expected) return Proof::Lost{hop, extra.arrived};
  if (extra.was_shed) return Proof::Lost{extra.was_shed->first, extra.was_shed->second, true};
  for (uint8_t left = hop + 1; left-- > (evidence_.layout.may_send(hop) ? hop : 0);) {
    const std::optional<Ref> ref = find_lost(left, hop, extra);
    if (!ref) continue;
    // One that is seen further down may be a copy, so its own hop may still deliver it.
    Missing& missing = *evidence_.find(*ref);
    missing.seen_below = true;
    MissingList& list = evidence_.list_of(*ref);
    left == hop ? list.turned_up(ref->number) : list.set_aside(ref->number);
    return Proof::Lost{left, missing.sent, missing.excused || ref->blocked};
  }
  return std::nullopt;
}

}  // namespace cw::verify
