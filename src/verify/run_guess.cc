#include "verify/run_guess.h"

#include <span>

namespace cw::verify {
namespace {

struct Sums {
  uint64_t digests = 0;
  uint64_t tags = 0;
  uint32_t unhealthy = 0;
  uint32_t unhealthy_sum = 0;
  bool has_dead = false;

  void add(const Trace& packet) {
    digests += packet.digest;
    tags += packet.tag;
    if (packet.health == Health::kHealthy) return;
    ++unhealthy;
    unhealthy_sum += packet.digest;
  }
};

std::span<const Trace> traces_of(const HopEnds& ends, const Guess& guess) {
  return ends.below.between(guess.begin, guess.end);
}

// Nearly always the traces are all free and healthy, which takes no branch to see.
bool gather_plain(std::span<const Trace> traces, Sums& sums) {
  uint64_t digests = 0;
  uint64_t tags = 0;
  unsigned unusual = 0;
  for (const Trace& trace : traces) {
    digests += trace.digest;
    tags += trace.tag;
    unusual |= (trace.flags & Trace::kSpokenFor) | static_cast<unsigned>(trace.health);
  }
  static_assert(Health{} == Health::kHealthy);
  if (unusual == 0) sums = {digests, tags};
  return unusual == 0;
}

// Extends the guess to the run's count. Returns how many it still lacks.
size_t gather(const HopEnds& ends, Guess& guess, Sums& sums) {
  size_t lacking = ends.run().passed();
  guess.all_free = true;
  guess.end = guess.begin + lacking;
  if (guess.end <= ends.below.end() && gather_plain(traces_of(ends, guess), sums)) return 0;
  for (guess.end = guess.begin; lacking > 0 && guess.end < ends.below.end(); ++guess.end) {
    const Trace& trace = ends.below[guess.end];
    guess.all_free &= !trace.is(Trace::kSpokenFor);
    if (trace.is(Trace::kSpokenFor)) continue;
    sums.add(trace);
    sums.has_dead |= trace.health >= Health::kDead;
    --lacking;
  }
  return lacking;
}

// Whether the guess's free traces add up to `wanted`.
bool sums_to(const HopEnds& ends, const Guess& guess, tap::Sum wanted, const auto& term) {
  for (const Trace& trace : traces_of(ends, guess)) wanted -= trace.is(Trace::kSpokenFor) ? 0 : term(trace);
  return (wanted & tap::kSumMask) == 0;
}

// A guess hands each packet's envelope and health to the hop above, so it must have every one right.
bool adds_up_at_witness(const HopEnds& ends, Guess& guess, Sums sums) {
  const PointLog::Entry& run = ends.run();
  tap::Sum wanted = run.envelopes;
  for (const tap::Absent& absent : run.absent) {
    sums.digests += absent.digest;
    wanted -= tap::witness_term(absent);
  }
  if ((sums.digests & tap::kSumMask) != run.sum) return false;
  if (sums_to(ends, guess, wanted, [](const Trace& trace) { return tap::witness_term(trace); })) return true;
  if (ends.is_link()) return false;
  const auto undone = [&](Trace trace) {
    trace.envelope = guess.rewrite.undo(trace.envelope);
    return tap::witness_term(trace);
  };
  for (const uint8_t ttl_drop : {1, 0}) {
    guess.rewrite = {run.header, ttl_drop};
    if (sums_to(ends, guess, wanted, undone)) return true;
  }
  return false;
}

bool adds_up_at_tagger(const HopEnds& ends, const Guess& guess, const Sums& sums) {
  const PointLog::Entry& run = ends.run();
  // A capture's packets have no envelopes to show this.
  const bool none_killed = !sums.has_dead || run.unhealthy == run.count ||
                           (run.unhealthy == sums.unhealthy && run.unhealthy_sum == sums.unhealthy_sum);
  if (!none_killed || run.unhealthy > sums.unhealthy) return false;
  if (run.sum_state == PointLog::SumState::kKnown)
    return sums_to(ends, guess, run.sum, [](const Trace& trace) { return tap::mac_term(trace); });
  // A forged packet of a flow that has ended would make its block look recent until the MAC failed.
  if (run.sum != 0 && run.sum != sums.tags) return false;
  return tap::marker_of(ends.below[guess.end - 1].digest) == run.marker &&
         sums_to(ends, guess, run.envelopes, [](const Trace& trace) { return tap::tagger_term(trace); });
}

bool adds_up(const HopEnds& ends, Guess& guess, const Sums& sums) {
  guess.rewrite = {};
  return ends.point == 0 ? adds_up_at_tagger(ends, guess, sums) : adds_up_at_witness(ends, guess, sums);
}

// Copies that were gone before the run's last packet came cannot be the whole run.
bool too_early(const HopEnds& ends, const Guess& guess) {
  const PointLog::Entry& run = ends.run();
  const bool last_passed = run.absent.empty() || run.absent.back().index + 1 < run.count;
  return last_passed && ends.below.seen(guess.end - 1) < run.lasted_until;
}

// How many of the guess's traces arrived after `time`.
size_t later_than(const HopEnds& ends, const Guess& guess, Nanos time) {
  uint64_t first = guess.end;
  while (first > guess.begin && ends.below.segment_of(first - 1).first > time) --first;
  return guess.end - first;
}

}  // namespace

// The answer follows from the logs, and not from how much of them has been read: it is kWait until then.
Fit guess_run(const HopEnds& ends, Guess& guess) {
  Sums sums;
  const size_t lacking = gather(ends, guess, sums);
  const Nanos soon = ends.horizon(0);
  const size_t late = lacking + later_than(ends, guess, soon);
  if (late > 0) {
    if (ends.below.through() <= soon && late == lacking) return Fit::kWait;
    const Nanos horizon = ends.horizon(late);
    if (later_than(ends, guess, horizon) > 0) return Fit::kDiffers;
    if (lacking > 0) return ends.below.through() <= horizon ? Fit::kWait : Fit::kDiffers;
  }
  return !too_early(ends, guess) && adds_up(ends, guess, sums) ? Fit::kWhole : Fit::kDiffers;
}

Fit find_run(const HopEnds& ends, Guess& guess) {
  const TraceStream& below = ends.below;
  const PointLog::Entry& run = ends.run();
  if (run.passed() == 0) return Fit::kDiffers;
  uint64_t sum = 0;
  for (const tap::Absent& absent : run.absent) sum += absent.digest;
  const auto term = [&](const Trace& trace) { return ends.point == 0 ? tap::mac_term(trace) : trace.digest; };
  const uint64_t from = guess.begin;
  for (uint64_t place = from; place < from + run.passed() + HopEnds::kReach; ++place) {
    if (place == below.end()) return below.through() <= ends.horizon(0) ? Fit::kWait : Fit::kDiffers;
    sum += term(below[place]);
    if (place + 1 < from + run.passed()) continue;
    guess.begin = place + 1 - run.passed();
    if ((sum & tap::kSumMask) == run.sum) return guess_run(ends, guess);
    sum -= term(below[guess.begin]);
  }
  return Fit::kDiffers;
}

}  // namespace cw::verify
