#include "verify/pairing.h"

namespace cw::verify {
namespace {

// How many places an altered packet may have moved, and how many that stand there are tried.
constexpr uint64_t kSlack = 4;
constexpr int kMostTries = 64;

constexpr uint64_t kMostLoose = 4096;

// An altered packet that came later than this may as well be an injection that followed a drop.
constexpr Nanos kPrompt = 20 * kMillisecond;

uint64_t distance(uint64_t a, uint64_t b) { return std::max(a, b) - std::min(a, b); }

}  // namespace

void Pairing::advance(Nanos listed) {
  boost::container::small_vector<uint8_t, 8> busy;
  for (uint8_t hop = 0; hop < evidence_.hops.size(); ++hop) {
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
    take(hop, step);
  }
}

Nanos Pairing::time_of(uint8_t hop, Step step) {
  Differences& differences = evidence_.hops[hop];
  const ExtraList& extra = differences.extra;
  if (step == Step::kTry) return extra.tried < extra.end() ? extra[extra.tried].seen : kForever;
  if (step == Step::kRetry)
    return extra.retried < extra.tried ? extra[extra.retried].seen + kOvertakenLimit : kForever;

  const bool blocked = step == Step::kDecideBlocked;
  MissingList& list = differences.list(blocked);
  while (list.open < list.end() && list[list.open].fate != Missing::Fate::kOpen) ++list.open;
  if (list.open == list.end()) return kForever;
  // A packet that arrived just in time may be known only by the end of its run.
  return evidence_.limit(hop, list[list.open], blocked) + (blocked ? 0 : tap::kMaxRunTime);
}

void Pairing::take(uint8_t hop, Step step) {
  ExtraList& list = evidence_.hops[hop].extra;
  if (step == Step::kTry) {
    const uint64_t number = list.tried++;
    Extra& extra = list[number];
    if (!pair_same(hop, extra, extra.seen)) list.unpaired.emplace(extra.tag, extra.position, number);
  } else if (step == Step::kRetry) {
    // An earlier run may have taken the wrong copy, and so have left this one over and a later one missing.
    Extra& extra = list[list.retried++];
    if (!extra.paired) pair_same(hop, extra, extra.seen + kOvertakenLimit);
  } else {
    decide(hop, step == Step::kDecideBlocked);
  }
}

// Looks for the same packet among the open ones sent by then: at this hop, and else at the nearest above.
bool Pairing::pair_same(uint8_t hop, Extra& extra, Nanos sent_by) {
  const uint8_t highest = evidence_.layout.may_send(hop) && !proof_.in_doubt(hop, extra) ? hop : 0;
  for (uint8_t left = hop + 1; left-- > highest;) {
    for (const bool blocked : {false, true}) {
      MissingList& list = evidence_.hops[left].list(blocked);
      const auto number = list.find(extra.digest, list.open, list.end(), [&](const Missing& missing) {
        return missing.fate == Missing::Fate::kOpen && missing.sent <= (blocked ? extra.seen : sent_by) &&
               extra.arrived <= evidence_.limit(left, missing, blocked) &&
               (left < hop || same_packet(missing, extra, !Layout::is_function(hop)));
      });
      if (!number) continue;
      list[*number].loose = list[*number].sent > extra.seen;
      pair({*number, left, blocked}, left == hop ? Missing::Fate::kArrived : Missing::Fate::kBypassed, hop,
           extra);
      return true;
    }
  }
  return false;
}

void Pairing::decide(uint8_t hop, bool blocked) {
  MissingList& list = evidence_.hops[hop].list(blocked);
  ExtraList& extras = evidence_.hops[hop].extra;
  const uint64_t number = list.open++;
  Missing& missing = list[number];
  missing.fate = Missing::Fate::kLost;
  if (extras.unpaired.empty() || (evidence_.layout.may_drop(hop) && evidence_.layout.may_send(hop))) return;

  const Nanos limit = evidence_.limit(hop, missing, blocked);
  if (const auto altered = find_altered(hop, missing, limit)) {
    Extra& extra = extras[*altered];
    if (proof_.in_doubt(hop, missing, blocked)) {
      missing.replaced = extra.replaces = true;
      extras.unpaired.erase({extra.tag, extra.position, *altered});
      return;
    }
    const bool next_missing_too = number + 1 < list.end() && list[number + 1].position == missing.position;
    missing.loose =
        extra.digest != missing.digest &&
        (extra.position != missing.position || extra.arrived > missing.sent_by + kPrompt || next_missing_too);
    return pair({number, hop, blocked}, Missing::Fate::kAltered, hop, extra);
  }

  // Any extra packet of that time may yet be this one, moved or with other addresses.
  const uint64_t oldest = std::max(extras.begin(), extras.tried - std::min<uint64_t>(extras.tried, kMostLoose));
  for (uint64_t each = extras.tried; each-- > oldest && extras[each].seen >= missing.sent - kOvertakenLimit;) {
    const bool could_be_it = extras[each].seen >= missing.sent || extras[each].tag == missing.tag;
    if (extras[each].paired || extras[each].arrived > limit || !could_be_it) continue;
    missing.loose = true;
    if (std::exchange(extras[each].loose, true)) break;
  }
}

// A packet of the same connection that stands where this one should.
std::optional<uint64_t> Pairing::find_altered(uint8_t hop, const Missing& missing, Nanos limit) {
  ExtraList& extras = evidence_.hops[hop].extra;
  std::optional<std::pair<uint64_t, uint64_t>> best;
  auto entry =
      extras.unpaired.lower_bound({missing.tag, missing.copy_position - std::min(missing.copy_position, kSlack), 0});
  for (int tries = 0; tries < kMostTries && entry != extras.unpaired.end(); ++tries, ++entry) {
    const auto [tag, position, number] = *entry;
    if (tag != missing.tag || position > missing.position + kSlack) break;
    const Extra& extra = extras[number];
    if (extra.seen < missing.copy_sent || extra.arrived > limit || proof_.in_doubt(hop, extra)) continue;
    const std::pair rank(extra.digest == missing.digest ? 0 : 1 + distance(position, std::clamp(position, missing.copy_position, missing.position)),
                         number);
    best = std::min(best.value_or(rank), rank);
  }
  return best ? std::optional(best->second) : std::nullopt;
}

void Pairing::pair(Ref ref, Missing::Fate fate, uint8_t hop, Extra& extra) {
  ExtraList& extras = evidence_.hops[hop].extra;
  extra.paired = true;
  extras.unpaired.erase({extra.tag, extra.position, extras.begin() + (&extra - &extras[extras.begin()])});
  evidence_.hops[ref.hop].list(ref.blocked).turned_up(ref.number);

  Missing& missing = *evidence_.find(ref);
  missing.fate = fate;
  missing.rejoined = hop;
  missing.found_at = extra.seen;
  missing.found_until = extra.last_seen;
  if (fate == Missing::Fate::kBypassed) proof_.spend_on_bypass(ref.hop, missing);
  if (!missing.connection) missing.connection = extra.connection;
  missing.follower = extra.follower;
  if (missing.home && missing.follower)
    set_home(*missing.follower, *missing.home, missing.foreign, missing.origin);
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

std::optional<uint8_t> Pairing::claim_lost(uint8_t hop, const Extra& extra) {
  for (uint8_t left = hop + 1; left-- > (evidence_.layout.may_send(hop) ? hop : 0);) {
    for (const bool blocked : {false, true}) {
      MissingList& list = evidence_.hops[left].list(blocked);
      const auto number = list.find(extra.digest, list.begin(), list.open, [&](const Missing& missing) {
        return missing.fate == Missing::Fate::kLost && missing.sent <= extra.seen &&
               extra.arrived <= missing.sent_by + (blocked ? kStallLimit : kLateLimit);
      });
      if (!number) continue;
      list.turned_up(*number);
      return left;
    }
  }
  return std::nullopt;
}

}  // namespace cw::verify
