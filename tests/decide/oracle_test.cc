// Makes small logs of one hop at random, tries every way to explain them, and holds the core's answers to
// that.
#include <algorithm>
#include <array>

#include "tests/decide/tally.h"
#include "tests/decide/trial.h"

namespace cw::decide::test {
namespace {

// With exact times, and at most one gap on each side.
struct SmallLogs {
  Rules rules;
  std::vector<Sighting> in;
  std::vector<Sighting> out;
  std::optional<Gap> above;
  std::optional<Gap> below;
};

SmallLogs small_logs(Random& r) {
  SmallLogs logs{{.may_drop = r.odds(0.15), .may_send = r.odds(0.1)}};
  const Nanos step = std::array{50, 100, 200, 400, 500, 1000}[r.pick(0, 5)] * ms;
  const auto grid = [&](int most) {
    return r.in(0, most) * step + r.in(0, 1);
  };  // On the limits, and just past.
  const int classes = r.pick(1, 7);
  const int slowness = r.pick(0, 8);
  for (int n = r.pick(1, 7); n > 0; --n) {
    const uint32_t name = r.pick(1, classes);
    const Nanos entered = sec + grid(8);
    const Nanos left = entered + grid(r.odds(0.7) ? slowness : 8);
    if (r.odds(0.93)) logs.in.push_back({{name, name, 0, name}, entered, entered});
    if (r.odds(0.88)) logs.out.push_back({{name, name, 0, name}, left, left});
  }
  for (auto* log : {&logs.in, &logs.out}) std::ranges::stable_sort(*log, {}, &Sighting::lo);
  for (const uint8_t point : {0, 1}) {
    if (!r.odds(0.15)) continue;
    const Nanos from = sec / 2 + grid(10);
    (point == 0 ? logs.above : logs.below) =
        Gap{{point}, Gap::kUnlogged, from, from + grid(2), r.odds(0.4) ? Gap::kUnbounded : r.pick(1, 2)};
  }
  return logs;
}

// Gives each entry each exit that it can have, or none.
class Search {
 public:
  // `slack` is how far out two times may be that the core compares. Each limit is longer by `grace`.
  Search(const SmallLogs& logs, Nanos slack, Nanos grace = 0)
      : may_be_lost(logs.in.size()),
        logs_(logs),
        slack_(slack),
        grace_(grace),
        exit_of_(logs.in.size()),
        taken_(logs.out.size()) {
    try_from(0);
  }

  int fewest_deeds = INT32_MAX;
  std::vector<bool> may_be_lost;  // In some history in which nobody added a copy of it.

 private:
  static constexpr int kDropped = -1;
  static constexpr int kLeftUnlogged = -2;

  bool is_in_shadow(const Sighting& exit) const {
    return logs_.above && exit.lo >= logs_.above->from && exit.lo <= logs_.above->to + 3 * sec;
  }

  bool is_overdue(Nanos entered, Nanos left) const {
    left -= grace_;
    std::set<uint64_t> passed;
    for (size_t i = 0; i < logs_.in.size(); ++i) {
      const bool has_passed = exit_of_[i] >= 0 && logs_.out[exit_of_[i]].lo + 400 * ms < left;
      if (has_passed && logs_.in[i].lo > entered) passed.insert(logs_.in[i].digest);
    }
    // The limit goes by bytes: a forged copy passes as the later packet that it copies. Some may be unlogged
    // twins.
    std::set<uint64_t> in_shadow;
    for (size_t j = 0; j < logs_.out.size() && !logs_.rules.may_send; ++j) {
      const Sighting& exit = logs_.out[j];
      // So does a copy that a forged one has made one too many.
      const auto count_before = [&](const std::vector<Sighting>& log, Nanos time) {
        return std::ranges::count_if(
            log, [&](const Sighting& each) { return each.digest == exit.digest && each.lo <= time; });
      };
      const bool is_surplus = count_before(logs_.out, exit.lo) > count_before(logs_.in, entered);
      if ((taken_[j] && !is_surplus) || exit.lo + 400 * ms >= left) continue;
      for (const Sighting& entry : logs_.in) {
        if (entry.digest != exit.digest || entry.lo <= entered || entry.lo > exit.lo + slack_) continue;
        (is_in_shadow(exit) ? in_shadow : passed).insert(entry.digest);
      }
    }
    in_shadow.insert(passed.begin(), passed.end());
    const size_t twins = logs_.above ? logs_.above->count : 0;
    return left > entered + 3 * sec || passed.size() >= 3 || in_shadow.size() >= twins + 3;
  }

  void judge() {
    int deeds = 0;
    uint32_t left_unlogged = 0;
    std::set<uint64_t> added;
    for (size_t i = 0; i < logs_.in.size(); ++i) {
      const Nanos entered = logs_.in[i].lo;
      if (exit_of_[i] == kLeftUnlogged) {
        if (++left_unlogged > logs_.below->count || is_overdue(entered, std::max(entered, logs_.below->from)))
          return;
      } else if (exit_of_[i] == kDropped || is_overdue(entered, logs_.out[exit_of_[i]].lo)) {
        deeds += !logs_.rules.may_drop;
        if (exit_of_[i] != kDropped) added.insert(logs_.in[i].digest);
      }
    }
    uint32_t entered_unlogged = 0;
    for (size_t j = 0; j < logs_.out.size(); ++j) {
      const Sighting& exit = logs_.out[j];
      if (taken_[j]) continue;
      const bool may_be_unlogged = is_in_shadow(exit) && !is_overdue(logs_.above->to, exit.lo);
      if (may_be_unlogged && ++entered_unlogged <= logs_.above->count) continue;
      deeds += !logs_.rules.may_send;
      if (!may_be_unlogged) added.insert(exit.digest);
    }
    fewest_deeds = std::min(fewest_deeds, deeds);
    for (size_t i = 0; i < logs_.in.size(); ++i) {
      if (exit_of_[i] < 0 && !added.contains(logs_.in[i].digest)) may_be_lost[i] = true;
    }
  }

  void try_from(size_t i) {
    if (i == logs_.in.size()) return judge();
    const Sighting& entry = logs_.in[i];
    const auto with = [&](int exit) {
      exit_of_[i] = exit;
      try_from(i + 1);
    };
    with(kDropped);
    if (logs_.below && logs_.below->to >= entry.lo) with(kLeftUnlogged);
    for (int j = 0; j < std::ssize(logs_.out); ++j) {
      const Sighting& exit = logs_.out[j];
      if (taken_[j] || exit.digest != entry.digest || exit.lo < entry.lo || exit.lo > entry.lo + 30 * sec)
        continue;
      taken_[j] = true;
      with(j);
      taken_[j] = false;
    }
  }

  const SmallLogs& logs_;
  Nanos slack_;
  Nanos grace_;
  std::vector<int> exit_of_;
  std::vector<bool> taken_;
};

// The core gets the exact times, or wider bounds on them.
Logs logs_for_core(const SmallLogs& small, bool exact, Random& r) {
  Logs logs{.chain = {{Hop::kLink, small.rules}}, .sent = small.in.size()};
  logs.at[{0}].sightings = small.in;
  logs.at[{1}].sightings = small.out;
  for (int i = 0; i < std::ssize(small.in); ++i) logs.at[{0}].sent.push_back(i);
  for (auto& [source, log] : logs.at) {
    const Nanos early = exact ? 0 : r.in(0, 300 * ms);
    const Nanos late = exact ? 0 : r.in(0, 300 * ms);
    for (Sighting& sighting : log.sightings) sighting.lo -= early, sighting.hi += late;
  }
  for (const auto& gap : {small.above, small.below}) {
    if (gap) logs.gaps.push_back(*gap);
  }
  std::ranges::sort(logs.gaps, {}, &Gap::from);
  return logs;
}

void print(const SmallLogs& logs, const Search& search, const Answers& got) {
  for (size_t i = 0; const Sighting& entry : logs.in) {
    fmt::print("in {} class {} fate {} may be lost {}\n", entry.lo, entry.digest, int(got.fates[i]),
               bool{search.may_be_lost[i]});
    ++i;
  }
  for (const Sighting& exit : logs.out) fmt::print("out {} class {}\n", exit.lo, exit.digest);
  for (const auto& gap : {logs.above, logs.below}) {
    if (gap) fmt::print("gap at {} {}-{} count {}\n", gap->source.point, gap->from, gap->to, gap->count);
  }
  for (const Finding& found : got.shown())
    fmt::print("shown {} at {}-{}\n", int(found.kind), found.seen.lo, found.seen.hi);
  fmt::print("drop {} send {} fewest deeds {}\n", logs.rules.may_drop, logs.rules.may_send,
             search.fewest_deeds);
}

TEST(Oracle, AgreesOnSmallLogsOfOneHop) {
  Tally tally;
  const auto all = seeds(20'000);
  for (const uint64_t seed : all) {
    tally.start(seed);
    Random r(mix(seed, 7));
    const SmallLogs logs = small_logs(r);
    const bool exact = r.odds(0.6);
    const Search search(logs, exact ? 0 : 600 * ms);
    const Answers got = decide(logs_for_core(logs, exact, r), {.pull = sec}, r);
    if (std::ranges::size(all) == 1) print(logs, search, got);
    tally.count("logs");
    tally.count("logs that an honest history fits", search.fewest_deeds == 0);
    if (search.fewest_deeds == 0 && !got.shown().empty())
      tally.fail("it accuses, though an honest history fits");
    if (std::ssize(got.out.findings) > search.fewest_deeds)
      tally.fail("it has more findings than the fewest deeds");
    for (size_t i = 0; i < logs.in.size() && !logs.rules.may_drop; ++i) {
      if (got.fates[i] == Fate::kVouched && search.may_be_lost[i])
        tally.fail("it vouches for what may be lost with no copy added");
    }
    if (!exact || logs.above || logs.below) continue;
    tally.count("exact logs with no gap that no honest history fits", search.fewest_deeds > 0);
    if (search.fewest_deeds == 0 || !got.shown().empty()) continue;
    tally.count("of those, logs with no finding");
    if (logs.rules.may_send) continue;  // U9.
    if (Search(logs, 0, kTick).fewest_deeds > 0)
      tally.fail("it is silent, though a limit was passed by over a tick");
  }
}

}  // namespace
}  // namespace cw::decide::test
