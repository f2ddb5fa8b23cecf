#include "verify/pairing.h"

#include "verify/shed_claims.h"
#include "verify/stand_ins.h"

namespace cw::verify {
namespace {

// How many places an altered packet may have moved, and how many that stand there are tried.
constexpr uint64_t kSlack = 4;
constexpr uint64_t kSlackInABurst = 256;  // If it came promptly, and none is nearer.
constexpr int kMostTries = 64;

constexpr uint64_t kMostLoose = 4096;

// With more extra copies than this waiting, they all choose anew only now and then.
constexpr size_t kFewToChooseFor = 8;

// How often a step that waits for copies looks whether it still needs to.
constexpr Nanos kLookAgain = 50 * kMillisecond;

// An altered packet that came later than this may as well be an injection that followed a drop.
constexpr Nanos kPrompt = 20 * kMillisecond;

uint64_t distance(uint64_t a, uint64_t b) { return std::max(a, b) - std::min(a, b); }

}  // namespace

bool Pairing::step(Nanos listed) {
  std::tuple<Nanos, Step, uint8_t> next{listed, Step::kTry, 0};
  for (uint8_t hop = 0; hop < static_cast<uint8_t>(evidence_.hops.size()); ++hop) {
    if (evidence_.hops[hop].settled()) continue;
    for (const Step step : {Step::kTry, Step::kRetry, Step::kDecide, Step::kDecideBlocked})
      next = std::min(next, {time_of(hop, step), step, hop});
  }
  const auto [time, step, hop] = next;
  now_ = std::min(std::max(time, ahead_), listed);
  copies_.set_now(now_);
  if (now_ == listed) return false;
  if (step == Step::kTry) {
    try_extra(hop);
  } else if (!put_off(hop, step, time)) {
    step == Step::kRetry ? retry_extra(hop) : decide(hop, step == Step::kDecideBlocked);
  }
  return true;
}

Nanos Pairing::time_of(uint8_t hop, Step step) {
  Differences& differences = evidence_.hops[hop];
  const ExtraList& extra = differences.extra;
  if (step == Step::kTry) {
    const Nanos seen = extra.tried < extra.end() ? extra[extra.tried].seen : kForever;
    return seen <= ahead_ ? seen - kLateLimit : seen;  // Ahead of the other steps, and still in order.
  }
  if (step == Step::kRetry)
    return extra.retried < extra.tried ? evidence_.retry_time(hop, extra[extra.retried]) : kForever;

  const bool blocked = step == Step::kDecideBlocked;
  MissingList& list = differences.list(blocked);
  list.pass_decided();
  if (list.open == list.end()) return kForever;
  // A packet that arrived just in time may be known only by the end of its run.
  const Missing& missing = list[list.open];
  const Nanos limit = evidence_.limit(hop, missing, blocked);
  if (blocked) return std::max(missing.put_off_until, limit);
  // The packets that are seen to have passed a tap unlogged have the first claim on its budget.
  const bool shares = evidence_.logs[hop + 1].trouble.lapsed_unlogged(missing.sent, limit);
  return std::max(missing.put_off_until, limit + tap::kMaxRunTime + (shares ? kOvertakenLimit : 0));
}

// Whether the step is not to be taken yet: its packet's copies are still to be counted, or some have
// cancelled.
bool Pairing::put_off(uint8_t hop, Step step, Nanos time) {
  Differences& differences = evidence_.hops[hop];
  Nanos closes = kLongAgo;
  if (step == Step::kRetry) {
    const Extra& extra = differences.extra[differences.extra.retried];
    if (extra.paired || extra.expected || extra.permitted()) return false;
    if (copies_.window(hop, extra).group != nullptr && cancel_copies(extra.digest)) return true;
    closes = window_closes(hop, extra);
  } else if (step == Step::kDecideBlocked) {
    // If it was led round its function, a late copy may take its arrival. That copy's own is then the extra
    // one.
    closes = std::min(copies_.window(differences.blocked[differences.blocked.open]).closes,
                      time + kOvertakenLimit);
  } else {
    const Missing& missing = differences.missing[differences.missing.open];
    const Copies::Window window = copies_.window(missing);
    if (window.group != nullptr && cancel_copies(missing.digest)) return true;
    if (!proof_.is_blind_to(hop, missing, false)) closes = window.closes;
  }
  if (std::min(closes, time + kLongestCount) <= now_) return false;
  ahead_ = now_ + kLookAgain;
  return true;
}

// Of its own copies, and of those that it may be an altered one of.
Nanos Pairing::window_closes(uint8_t hop, const Extra& extra) const {
  const Nanos closes = std::max(copies_.inside_until(extra.seen), copies_.window(hop, extra).closes);
  if (!extra.may_be_altered() || evidence_.layout.may_send(hop)) return closes;
  return std::max(closes, copies_.closes_for_connection(evidence_.sent_tag(hop, extra), extra));
}

// A missing packet that was awaited then may have had copies since.
Nanos Pairing::may_be_altered_until(uint8_t hop, const Extra& extra) const {
  const Nanos closes = extra.counted_early ? kLongAgo : window_closes(hop, extra);
  const Nanos retried = evidence_.retry_time(hop, extra);
  // The packets that are known to have passed a tap unlogged have the first claim on its budget.
  const bool shares = evidence_.logs[hop].trouble.lapsed_unlogged(extra.earliest_sent, extra.seen);
  return std::max({extra.counted_until - 1, std::min(closes, retried + kLongestCount),
                   shares ? retried + tap::kMaxRunTime : kLongAgo});
}

// Only by way of other copies can an extra packet stand for one that was sent after it came.
Nanos Pairing::latest_copy(uint8_t hop, const Extra& extra) const {
  return std::max(extra.seen_by, std::min(copies_.window(hop, extra).closes, now_));
}

// At each hop, pairs the extra copies with the missing ones, in whichever order they came.
bool Pairing::cancel_copies(Digest digest) {
  bool any = false;
  for (uint8_t hop = 0; hop < static_cast<uint8_t>(evidence_.hops.size()); ++hop) {
    ExtraList& list = evidence_.hops[hop].extra;
    auto next = list.waiting.lower_bound({digest, 0});
    for (int failures = 0; failures < kMostTries && next != list.waiting.end() && next->first == digest;) {
      Extra& extra = list[(next++)->second];
      const bool paired = pair_arrival(hop, extra, latest_copy(hop, extra));
      any |= paired;
      failures += !paired;
    }
  }
  return any;
}

// Whatever clears an extra packet is tried before anything that accuses.
void Pairing::try_extra(uint8_t hop) {
  ExtraList& list = evidence_.hops[hop].extra;
  const uint64_t number = list.tried++;
  Extra& extra = list[number];
  if (extra.permitted()) return;
  extra.expected = extra.old && copies_.spanned_the_cut(extra.digest);
  if (extra.expected) return;
  if (Missing* follower = extra.follower ? evidence_.find(*extra.follower) : nullptr) follower->led = true;
  find_other_half(hop, number);
  const Missing* half = extra.maybe_rerouted ? evidence_.find(*extra.maybe_rerouted) : nullptr;
  copies_.add_extra(hop, extra, half != nullptr ? !half->led : !extra.was_led);
}

void Pairing::find_other_half(uint8_t hop, uint64_t number) {
  ExtraList& list = evidence_.hops[hop].extra;
  Extra& extra = list[number];
  if (CopyGroup* group = copies_.group_at(extra.digest, extra.arrived, extra.seen))
    group->troubled_at = std::min(group->troubled_at, extra.arrived);
  // Copies are paired oldest first, so that one which came too early is not left behind.
  const auto older = list.waiting.lower_bound({extra.digest, 0});
  const auto pair_here = [&](Extra& each) {
    const Nanos sent_by = std::min(extra.seen_by, latest_copy(hop, each));
    // Among copies, the missing one may still arrive. But many changed ones must not pile up.
    const auto first = list.waiting.lower_bound({each.digest, 0});
    const auto many = std::ranges::next(first, kFewToChooseFor, list.waiting.end());
    const bool waits = copies_.window(hop, each).group != nullptr &&
                       (many == list.waiting.end() || many->first != each.digest);
    return pair_arrival(hop, each, sent_by) || (!waits && pair_changed(hop, each, sent_by, false));
  };
  if (older != list.waiting.end() && older->first == extra.digest) pair_here(list[older->second]);
  if (pair_here(extra)) return;
  extra.expected = claim_shed_arrival(evidence_, hop, extra);
  if (extra.expected) return;
  if (extra.chatter() && (extra.follower || extra.shed_at)) claim_shed_chatter(evidence_, hop, extra);
  list.waiting.emplace(extra.digest, number);
  if (hold_as_rerouted(hop, number, extra.seen, kAny) || claim_shed_stray(evidence_, hop, extra)) return;
  if (!extra.may_be_altered()) return;
  extra.replaces = !evidence_.hops[hop].shed.empty() && !proof_.in_doubt(hop, extra) &&
                   claim_shed_place(evidence_, hop, extra, kSlack);
  if (!extra.replaces) list.unpaired.emplace(extra.tag, extra.position, number);
}

// An earlier run may have taken the wrong copy, and so have left this one over and a later one missing.
void Pairing::retry_extra(uint8_t hop) {
  ExtraList& list = evidence_.hops[hop].extra;
  const uint64_t number = list.retried++;
  Extra& extra = list[number];
  list.waiting.erase({extra.digest, number});
  extra.counted_until = evidence_.retry_time(hop, extra);
  if (extra.paired || extra.expected || extra.permitted()) return;
  const Nanos closes = window_closes(hop, extra);
  extra.counted_early = closes > now_;
  extra.counted_until = std::max(extra.counted_until, std::min(closes, now_));
  const Nanos sent_by = latest_copy(hop, extra);
  if (pair_arrival(hop, extra, sent_by)) return;
  choose_anew(extra.digest, copies_.window(hop, extra).group, std::pair(hop, number));
  if (extra.paired || extra.expected) return;
  if (!extra.maybe_rerouted) return;
  const Ref ref = *extra.maybe_rerouted;
  pair(ref, Missing::Fate::kBypassed, hop, extra);
  proof_.spend_on_bypass(*evidence_.find(ref), extra);
}

// The first choices were made before all the copies had shown. Now each takes the nearest missing one above
// it, those furthest up choosing first.
void Pairing::choose_anew(Digest digest, CopyGroup* group,
                          std::optional<std::pair<uint8_t, uint64_t>> retried) {
  boost::container::small_vector<std::pair<uint8_t, uint64_t>, 4> extras;
  for (uint8_t each = 0; each < static_cast<uint8_t>(evidence_.hops.size()); ++each) {
    if (retried && each == retried->first) extras.push_back(*retried);
    const auto& waiting = evidence_.hops[each].extra.waiting;
    auto next = waiting.lower_bound({digest, 0});
    for (int left = kMostTries; left > 0 && next != waiting.end() && next->first == digest; --left, ++next)
      extras.emplace_back(each, next->second);
  }
  if (extras.size() > kFewToChooseFor && group != nullptr) {
    if (now_ < group->chosen_at + kOvertakenLimit) {
      extras.assign(retried ? 1 : 0, retried.value_or(extras.front()));
    } else {
      group->chosen_at = now_;
    }
  }
  for (const auto& [each, which] : extras) {
    Extra& extra = evidence_.hops[each].extra[which];
    if (!extra.maybe_rerouted) continue;
    let_go(extra);
    if (extra.may_be_altered()) evidence_.hops[each].extra.unpaired.emplace(extra.tag, extra.position, which);
  }
  for (const auto& [hop, number] : extras) choose(hop, number);
}

// The reading that leaves the fewest findings comes first.
void Pairing::choose(uint8_t hop, uint64_t number) {
  Extra& extra = evidence_.hops[hop].extra[number];
  const Nanos sent_by = latest_copy(hop, extra);
  // A copy that was slow may have taken the arrival of any that came meanwhile.
  const Nanos changed_by = std::max(sent_by, std::min(copies_.inside_until(extra.seen), now_));
  if (pair_changed(hop, extra, changed_by, false)) return;
  extra.expected = claim_returned(hop, extra) || claim_blocked(hop, extra);
  if (extra.expected) return release(hop, number);
  if (extra.was_shed || hold_as_rerouted(hop, number, sent_by, kUnexplained)) return;
  if (!pair_changed(hop, extra, changed_by, true)) hold_as_rerouted(hop, number, sent_by, kAny);
}

// The extra packet is no longer free to be any missing one's other half.
void Pairing::release(uint8_t hop, uint64_t number) {
  ExtraList& list = evidence_.hops[hop].extra;
  Extra& extra = list[number];
  list.unpaired.erase({extra.tag, extra.position, number});
  list.waiting.erase({extra.digest, number});
  if (extra.maybe_rerouted) let_go(extra);
}

void Pairing::let_go(Extra& extra) {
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
    if (list.open == list.end()) continue;
    // Among copies, a witness may list a later one as blocked than the one that was.
    const Nanos latest =
        !blocked ? sent_by
                 : std::max(extra.seen_by, copies_.window(left, extra).group != nullptr ? sent_by : kLongAgo);
    const auto number = list.find(extra.digest, list.open, list.end(),
                                  [&](const Missing& missing) {
                                    return missing.fate == Missing::Fate::kOpen && fits(missing, blocked) &&
                                           (extra.arrived <= evidence_.limit(left, missing, blocked) ||
                                            extra.arrived <= copies_.window(missing).closes);
                                  },
                                  {latest, free_only});
    if (number) return Ref{*number, left, blocked};
  }
  return std::nullopt;
}

// Whether its hop still held a packet from well before it when the extra one came, and had let none pass
// that.
bool Pairing::is_queued(const Missing& missing, const Extra& extra) const {
  const MissingList& list = evidence_.hops[missing.hop].missing;
  if (list.open == list.end()) return false;
  const Missing& first = list[list.open];
  return first.fate == Missing::Fate::kOpen && first.digest != missing.digest &&
         first.overtaken > extra.seen && first.sent_by + tap::kMaxRunTime < missing.sent;
}

bool Pairing::pair_arrival(uint8_t hop, Extra& extra, Nanos sent_by) {
  // If a dead copy took a live one's arrival, its own is left for that one.
  Mended& mended = evidence_.hops[hop].mended;
  const bool swapped = extra.health >= Health::kDead && mended.has(extra.digest);
  const Sighting arrived{.digest = extra.digest,
                         .health = swapped ? Health::kHealthy : extra.health,
                         .envelope = extra.envelope};
  // One that came while the upper tap was blind needs no much later copy to explain it, and would hide that
  // one's loss.
  if (evidence_.logs[hop].trouble.blind(extra.seen, extra.seen))
    sent_by = std::min(sent_by, extra.seen_by + kLongestCopies);
  const auto unharmed = [&](const Missing& missing, bool blocked) {
    if (extra.returned && !blocked && missing.sent_by >= extra.arrived) return false;
    if (extra.old && is_queued(missing, extra)) return false;
    return same_packet(missing, arrived, !Layout::is_function(hop)) &&
           missing.earliest_arrival <= extra.seen_by;
  };
  // One that has no group with those before it must not be left over because they took its arrival.
  std::optional<Ref> ref = find_open(hop, extra, sent_by, [&](const Missing& missing, bool blocked) {
    return unharmed(missing, blocked) && extra.seen <= evidence_.limit(hop, missing, blocked);
  });
  // But a held copy's arrival may have gone to another held one, which then leaves its own later still.
  const auto older = find_open(hop, extra, sent_by, [&](const Missing& missing, bool blocked) {
    // One that a blind tap may have missed must not pass its loss on to a later copy.
    return unharmed(missing, blocked) && !proof_.is_blind_to(hop, missing, blocked) &&
           (!ref || (!blocked && missing.group && missing.group == evidence_.find(*ref)->group &&
                     extra.seen <= evidence_.limit(hop, missing, false) + 2 * kOvertakenLimit));
  });
  if (older) ref = older;
  if (!ref) return false;
  if (swapped) mended.spend(extra.digest);
  if (is_mending(evidence_.find(*ref)->health, arrived.health)) mended.add(extra.digest, extra.seen);
  if (ref->blocked) claim_returned(hop, extra);
  // A tap may have missed the one, and another tap the other.
  Missing& missing = *evidence_.find(*ref);
  missing.crossed = copies_.window(missing).group != nullptr && proof_.in_doubt(hop, extra) &&
                    proof_.in_doubt(hop, missing, ref->blocked);
  missing.crossed |= may_stand_in(extra, missing, evidence_);
  pair(*ref, Missing::Fate::kArrived, hop, extra);
  return true;
}

// The same packet arrived with its envelope changed, or killed. One that a tap may have lost is the last
// resort.
bool Pairing::pair_changed(uint8_t hop, Extra& extra, Nanos sent_by, bool last_try) {
  const auto differs = [&](const Missing& missing) {
    return !same_packet(missing, extra, !Layout::is_function(hop));
  };
  const auto proven = [&](const Missing& missing, bool blocked) {
    return differs(missing) &&
           (!proof_.in_doubt(hop, missing, blocked) || (last_try && !proof_.in_doubt(hop, extra)));
  };
  if (evidence_.layout.may_change(hop)) return false;
  const std::optional<Ref> ref = find_open(hop, extra, sent_by, proven);
  if (!ref) return false;
  if (const auto lost = find_lost(hop, hop, extra); lost && !differs(*evidence_.find(*lost))) return false;
  Missing& missing = *evidence_.find(*ref);
  missing.loose =
      missing.sent > extra.seen || proof_.in_doubt(hop, extra) || proof_.in_doubt(hop, missing, ref->blocked);
  pair(*ref, Missing::Fate::kAltered, hop, extra);
  return true;
}

// Looks for the same packet at the nearest hop above. An old one came by the ordinary way.
bool Pairing::hold_as_rerouted(uint8_t hop, uint64_t number, Nanos sent_by, Choice last) {
  Extra& extra = evidence_.hops[hop].extra[number];
  if (extra.old) return false;
  const bool may_send = evidence_.layout.may_send(hop);
  const std::optional<Ref> lost = find_lost(hop, hop, extra);
  const bool may_be_late = lost.has_value();
  const bool has_copies = copies_.window(hop, extra).group != nullptr;
  const bool in_doubt = proof_.in_doubt(hop, extra);
  for (const Choice choice : {kUnlogged, kUnexplained, kInDoubt, kAny}) {
    if (choice > last || (may_send && choice > kUnlogged) || (may_be_late && choice > kUnexplained)) break;
    for (uint8_t left = hop; left-- > 0 && !extra.maybe_rerouted;) {
      if (choice == kUnlogged && !proof_.may_be_unlogged(left + 1, hop, extra)) break;
      if (choice != kUnlogged && (choice == kAny) != evidence_.layout.may_drop(left)) continue;
      const auto fits = [&](const Missing& missing, bool blocked) {
        const Copies::Window window = copies_.window(missing);
        if (choice == kUnlogged) {
          return extra.arrived <= std::max(missing.sent_by + kOvertakenLimit, window.closes) &&
                 proof_.may_have_passed(missing, hop, extra);
        }
        // With another excuse of its own, it does not turn an innocent copy into a finding.
        if (choice != kUnexplained) return !in_doubt || (window.group == nullptr && !has_copies);
        if (may_be_late ? find_altered(left, missing, extra.seen).has_value()
                        : window.group != nullptr &&
                              find_altered(left, missing, {kSlack, kSlack}, missing.sent, extra.seen))
          return false;
        return !proof_.in_doubt(left, missing, blocked);
      };
      extra.maybe_rerouted = find_open(left, extra, sent_by, fits, true);
      // If it is the packet that has been told as dropped, the one above may still arrive.
      if (extra.maybe_rerouted && choice == kUnexplained && may_be_late && !evidence_.find(*lost)->excused) {
        evidence_.find(*std::exchange(extra.maybe_rerouted, std::nullopt))->maybe_rejoined = hop;
        return false;
      }
    }
  }
  if (!extra.maybe_rerouted) return false;
  Missing& missing = *evidence_.find(*extra.maybe_rerouted);
  evidence_.hops[hop].extra.unpaired.erase({extra.tag, extra.position, number});
  missing.rejoined = hop;
  missing.rejoined_as = number;
  evidence_.list_of(*extra.maybe_rerouted).set_aside(extra.maybe_rerouted->number);
  missing.found_at = extra.seen;
  missing.loose = missing.sent > extra.seen || may_be_late || extra.repeats;
  return true;
}

void Pairing::decide(uint8_t hop, bool blocked) {
  MissingList& list = evidence_.hops[hop].list(blocked);
  ExtraList& extras = evidence_.hops[hop].extra;
  const uint64_t number = list.open;
  Missing& missing = list[number];
  if (CopyGroup* group = blocked || missing.rejoined_as ? nullptr : copies_.window(missing).group) {
    choose_anew(missing.digest, group, std::nullopt);
    if (missing.fate != Missing::Fate::kOpen) return;
  }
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
                    next_missing_too || extra.repeats || proof_.in_doubt(hop, extra) ||
                    copies_.window(missing).group != nullptr || missing.doubt != tap::Absent::Doubt::kNone;
    evidence_.layout.may_drop(hop) ? mark_rivals(missing, extra) : loosen_later_ones(missing, extra);
    return pair({number, hop, blocked}, Missing::Fate::kAltered, hop, extra);
  }

  if (!blocked && evidence_.layout.may_drop(hop)) missing.rivalled |= has_rival(missing, limit);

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

// For a packet that its witness did not list as blocked: whether a new one may be its altered form. Where the
// function rewrites packets, that may go by any connection's name, and too many to look at hide none.
bool Pairing::has_rival(const Missing& missing, Nanos limit) const {
  const ExtraList& extras = evidence_.hops[missing.hop].extra;
  const bool renames = evidence_.layout.may_rewrite(missing.hop);
  auto entry = renames ? extras.unpaired.begin()
                       : extras.unpaired.lower_bound(
                             {missing.tag, missing.position - std::min(missing.position, kMostLoose), 0});
  for (int tries = 0; tries < kMostTries && entry != extras.unpaired.end(); ++tries, ++entry) {
    const auto [tag, position, each] = *entry;
    if (extras[each].seen >= missing.sent &&
        (renames || (tag == missing.tag && extras[each].arrived <= limit)))
      return true;
  }
  return renames && entry != extras.unpaired.end();
}

// Any later packet of the connection that the function kept may be the one that it altered.
void Pairing::mark_rivals(Missing& missing, const Extra& extra) {
  for (const bool blocked : {false, true}) {
    MissingList& list = evidence_.hops[missing.hop].list(blocked);
    for (uint64_t next = list.open; next < std::min(list.end(), list.open + kMostLoose); ++next) {
      Missing& other = list[next];
      if (other.sent > extra.seen) break;
      if (other.fate != Missing::Fate::kOpen || other.tag != missing.tag) continue;
      other.rivalled |= !other.home || !missing.home || other.home->serial != missing.home->serial;
      if (other.home && missing.home && other.home->whole_flow() == missing.home->whole_flow())
        missing.last_rival = std::max(missing.last_rival.value_or(0), other.home->number);
    }
  }
}

// The extra packet goes to the oldest missing one that it fits, but may as well be any later one that had
// been sent by then. The last of those are the likeliest.
void Pairing::loosen_later_ones(Missing& missing, const Extra& extra) {
  MissingList& list = evidence_.hops[missing.hop].missing;
  const auto later = std::views::iota(list.open, list.end());
  const auto unsent =
      std::ranges::partition_point(later, [&](uint64_t each) { return list[each].sent <= extra.seen; });
  for (const uint64_t each :
       std::ranges::subrange(later.begin(), unsent) | std::views::reverse | std::views::take(kMostTries)) {
    Missing& other = list[each];
    if (other.fate == Missing::Fate::kOpen && other.tag == missing.tag &&
        distance(other.position, extra.position) <= distance(missing.position, extra.position))
      other.loose = missing.loose = true;
  }
}

// A packet of the same connection that stands where this one should.
std::optional<uint64_t> Pairing::find_altered(uint8_t hop, const Missing& missing, Nanos limit) {
  if (const auto near = find_altered(hop, missing, {kSlack, kSlack}, missing.sent, limit)) return near;
  // After a stall, its time comes when its neighbours arrive.
  const Nanos due =
      missing.overtaken == kForever ? missing.sent_by : std::max(missing.sent_by, missing.overtaken);
  const Nanos promptly = std::min(limit, due + kPrompt);
  if (const auto moved = find_altered(hop, missing, {kSlackInABurst, kSlackInABurst}, missing.sent, promptly))
    return moved;
  // Or where any copy before it should.
  const Copies::Window window = copies_.window(missing);
  if (window.group == nullptr) return std::nullopt;
  return find_altered(hop, missing, {missing.position, kSlack}, window.since, limit);
}

std::optional<uint64_t> Pairing::find_altered(uint8_t hop, const Missing& missing, Places places, Nanos since,
                                              Nanos limit) {
  ExtraList& extras = evidence_.hops[hop].extra;
  std::optional<std::pair<uint64_t, uint64_t>> best;
  auto entry = extras.unpaired.lower_bound(
      {missing.tag, missing.position - std::min(missing.position, places.before), 0});
  for (int tries = 0; tries < kMostTries && entry != extras.unpaired.end(); ++tries, ++entry) {
    const auto [tag, position, number] = *entry;
    if (tag != missing.tag || position > missing.position + places.after) break;
    const Extra& extra = extras[number];
    if (extra.seen < since || extra.arrived > limit) continue;
    // It is a late packet, even if something else has been taken for that one's altered form.
    if (find_lost(hop, hop, extra)) continue;
    // It may have entered the function before its witness's log began.
    if (evidence_.layout.may_drop(hop) && (proof_.may_be_forgotten(hop, extra) || entered_unseen(hop, extra)))
      continue;
    // A packet that left a tagger or a rewriting function unlogged cannot be told from an altered one, but
    // the missing one is a finding either way.
    const bool either_way = (hop == 0 || evidence_.layout.may_rewrite(hop - 1)) &&
                            !proof_.in_doubt(hop, missing, false) &&
                            !evidence_.logs[hop].trouble.blind(extra.earliest_sent, extra.seen);
    if (proof_.in_doubt(hop, extra) && !either_way) continue;
    const std::pair rank(distance(position, missing.position), number);
    best = std::min(best.value_or(rank), rank);
  }
  return best ? std::optional(best->second) : std::nullopt;
}

// Whether it is a packet that was lost on the link before this function, while the witness was blind.
bool Pairing::entered_unseen(uint8_t hop, const Extra& extra) {
  const std::optional<Ref> lost = find_lost(hop - 1, hop, extra);
  return lost && proof_.is_blind_to(hop - 1, *evidence_.find(*lost), false);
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
  extra.was_led = missing.led;
  // The extra packet that was taken for it may have left the chain at a hop in between.
  if (const auto number = std::exchange(missing.rejoined_as, std::nullopt)) {
    ExtraList& others = evidence_.hops[missing.rejoined].extra;
    Extra& other = others[*number];
    other.maybe_rerouted.reset();
    if (!hold_as_rerouted(missing.rejoined, *number, other.seen, kAny))
      others.unpaired.emplace(other.tag, other.position, *number);
  }
  missing.rejoined = hop;
  missing.found_at = extra.seen;
  missing.found_as = extra.digest;
  missing.found_in = extra.segment.run;
  missing.found_place = extra.place;
  missing.found_run_last = extra.segment.last;
  missing.found_until = extra.last_seen;
  missing.decided_at = now_;
  if (!missing.connection) missing.connection = extra.connection;
  missing.lacks = extra.lacks;
  missing.follower = extra.follower;
  missing.shed_at = extra.shed_at;
  missing.lowered |= missing.health == Health::kHealthy && is_steep(missing.envelope, extra.envelope);
  missing.found_dead = extra.health == Health::kDead && missing.health < Health::kDead;
  copies_.note_found(missing);
  if (!missing.follower) return;
  if (missing.home) set_home(*missing.follower, *missing.home, missing.foreign, missing.origin);
  for (const Home& home : missing.other_homes)
    set_home(*missing.follower, home, missing.foreign, missing.origin);
  for (Missing* next = evidence_.find(*missing.follower); next != nullptr;
       next = next->follower ? evidence_.find(*next->follower) : nullptr) {
    next->group = missing.group;
    next->lowered |= missing.lowered;
  }
}

void Pairing::set_home(Ref ref, const Home& home, bool foreign, Nanos origin) {
  for (boost::container::small_vector<Ref, 2> waiting{ref}; !waiting.empty();) {
    Missing* missing = evidence_.find(waiting.back());
    waiting.pop_back();
    if (missing == nullptr || (missing->home && missing->home->serial == home.serial) ||
        std::ranges::count(missing->other_homes, home.serial, &Home::serial) > 0)
      continue;
    if (missing->home) {
      missing->other_homes.push_back(home);
    } else {
      missing->home = home;
      missing->foreign = foreign;
    }
    origin = std::min(origin, missing->sent);
    missing->origin = std::min(missing->origin, origin);
    if (origin < missing->sent) followed.emplace_back(home, missing->sent_by);
    if (missing->follower) waiting.push_back(*missing->follower);
    waiting.insert(waiting.end(), missing->siblings.begin(), missing->siblings.end());
  }
}

bool Pairing::claim_returned(uint8_t hop, const Extra& extra) {
  MissingList& list = evidence_.hops[hop].returned;
  if (list.size() == 0) return false;
  const Copies::Window window = copies_.window(hop, extra);
  // Another copy may have been taken for it, and so on until one is left over.
  const auto number = list.find(extra.digest, list.begin(), list.end(), [&](const Missing& returned) {
    return returned.sent <= std::max(evidence_.retry_time(hop, extra), std::min(now_, window.closes)) &&
           std::min(extra.arrived, window.since) <= returned.sent_by + kStallLimit;
  });
  if (!number) return false;
  list.turned_up(*number);
  MissingList& blocked = evidence_.hops[hop].blocked;
  const auto lost = [](const Missing& missing) { return missing.fate == Missing::Fate::kLost; };
  if (const auto given_up = blocked.find(extra.digest, blocked.begin(), blocked.open, lost)) {
    blocked.turned_up(*given_up);
    copies_.doubt_let_go(blocked[*given_up], extra);
  }
  return true;
}

// A function that let out no more copies than went in has added none, whichever its witness listed as
// blocked.
bool Pairing::claim_blocked(uint8_t hop, const Extra& extra) {
  MissingList& list = evidence_.hops[hop].blocked;
  if (list.size() == 0) return false;
  Nanos since = copies_.window(hop, extra).since;
  // One that waited out a stall may have been ticked off by an earlier one's return.
  const Nanos entered = evidence_.logs[hop].trouble.stalled_from(extra.arrived - kOvertakenLimit, extra.seen);
  if (entered < extra.arrived - kOvertakenLimit) since = std::min(since, entered - kStallLimit);
  if (since == kForever) return false;
  const auto number = list.find(extra.digest, list.begin(), list.open, [&](const Missing& missing) {
    return missing.fate == Missing::Fate::kLost && missing.sent_by >= since &&
           same_packet(missing, extra, false);
  });
  if (number) list.turned_up(*number);
  return number.has_value();
}

// A packet that the hop `left` lost, and that this extra one of `hop` may be. One that was told comes first,
// and then one that would be within its limit.
std::optional<Ref> Pairing::find_lost(uint8_t left, uint8_t hop, const Extra& extra) {
  enum Pass : uint8_t { kTold, kInTime, kExcused, kBlocked };
  for (const Pass pass : {kTold, kInTime, kExcused, kBlocked}) {
    const bool blocked = pass == kBlocked;
    const bool excused = pass != kTold;
    MissingList& list = evidence_.hops[left].list(blocked);
    const auto number = list.find(
        extra.digest, list.begin(), list.end(),
        [&](const Missing& missing) {
          if (pass == kInTime && extra.arrived > evidence_.deadline(hop, missing.sent_by, kStallLimit))
            return false;
          // What a function lets out late is in `returned`, unless its witness was in trouble.
          const bool forgotten =
              left == hop && blocked && evidence_.logs[hop + 1].trouble.blind(missing.sent, extra.seen);
          if (left == hop && blocked && !missing.excused && !forgotten) return false;
          const bool harmed_here = left == hop && missing.fate != Missing::Fate::kOpen;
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
    if (ref->blocked && left < hop) copies_.doubt_blocked(missing);
    // One that a slow function's witness had yet to list counts as blocked too.
    if (left == hop && evidence_.layout.may_drop(hop)) copies_.doubt_let_go(missing, extra);
    if (left == hop)
      std::tie(missing.came_late_in, missing.found_place) = std::pair(extra.segment.run, extra.place);
    MissingList& list = evidence_.list_of(*ref);
    left == hop ? list.turned_up(ref->number) : list.set_aside(ref->number);
    const bool only_slow =
        left == hop && missing.stood_in() && extra.arrived <= evidence_.limit(hop, missing, false);
    return Proof::Lost{left, missing.sent, (missing.excused && !only_slow) || ref->blocked};
  }
  return std::nullopt;
}

}  // namespace cw::verify
