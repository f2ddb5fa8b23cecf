#include "tests/verify/tap_logs.h"

#include <algorithm>
#include <set>

#include "tap/log.h"

namespace cw::verify::histories {
namespace {

// How long a witness waits for a packet once a later one has left, and in any case.
constexpr Nanos kOvertakenWait = 20 * kMillisecond;
constexpr Nanos kSilentWait = 100 * kMillisecond;

constexpr Envelope kKeyedPart = ~Envelope{0xffff};

struct Entry {
  Flight flight;
  Nanos decided = 0;
  bool absent = false;
};

class LogWriter {
 public:
  LogWriter(const History& history, const Course& course)
      : history_(history), layout_(history.layout), course_(course), entries_(layout_.points()) {
    for (size_t point = 0; point < layout_.points(); ++point) {
      for (const Flight& flight : course.logged[point]) entries_[point].push_back({flight, flight.time});
    }
  }

  TapLogs write() {
    for (size_t hop = 0; hop < layout_.hops(); ++hop) {
      if (layout_.policy(hop) == Policy::kMayDrop) find_absent(hop);
    }
    for (size_t point = 0; point < layout_.points(); ++point) {
      std::vector<Life>& lives = logs_.lives.emplace_back(1, Life{.log = 16 * (point + 1)});
      if (const auto& blind = course_.blindness; blind && blind->tap == Layout::tap_of(point)) {
        lives[0].until = blind->from;
        lives.push_back({.log = lives[0].log + 3, .since = blind->to});
      }
      for (Life& life : lives) write_life(point, life);
    }
    return std::move(logs_);
  }

 private:
  bool same_life(size_t point, Nanos one, Nanos other) const {
    const auto& blind = course_.blindness;
    return !blind || blind->tap != Layout::tap_of(point) || (one > blind->to) == (other > blind->to);
  }

  Nanos wait_ends(size_t point, const Flight& entered) const {
    Nanos from = entered.time;
    for (const auto& [place, lapse, victim] : course_.lapses) {
      if (lapse.kind == tap::Lapse::Kind::kStall && place == point && lapse.from <= from + kSilentWait)
        from = std::max(from, lapse.to);
    }
    Nanos end = from + kSilentWait;
    for (const Entry& later : entries_[point]) {
      const auto left = std::ranges::find(course_.logged[point + 1], later.flight.id, &Flight::id);
      if (later.flight.time > entered.time && left != course_.logged[point + 1].end())
        end = std::min(end, left->time + kOvertakenWait);
    }
    return end;
  }

  // A packet that leaves is taken for itself if that still waits, and else for a waiting copy.
  void find_absent(size_t point) {
    std::vector<Entry>& in = entries_[point];
    for (Entry& entry : in) {
      entry.decided = wait_ends(point, entry.flight);
      entry.absent = true;
    }
    std::set<const Entry*> paired;
    const auto pair_up = [&](bool same_id) {
      for (Entry& left : entries_[point + 1]) {
        const auto entered = std::ranges::find_if(in, [&](const Entry& entry) {
          return !paired.contains(&entry) && entry.flight.contents == left.flight.contents &&
                 entry.flight.time <= left.flight.time &&
                 same_life(point, entry.flight.time, left.flight.time) &&
                 (!same_id || entry.flight.id == left.flight.id) && left.flight.time <= entry.decided;
        });
        if (entered == in.end() || !paired.insert(&left).second) continue;
        paired.insert(&*entered);
        *entered = {entered->flight, left.flight.time};
      }
    };
    pair_up(true);
    pair_up(false);
  }

  size_t round_of(const Entry& entry) const {
    const std::vector<Nanos>& ends = history_.script->round_ends;
    return std::ranges::lower_bound(ends, entry.flight.time) - ends.begin();
  }

  bool run_ends(size_t point, std::span<const Entry> entries, size_t index) const {
    if (index + 1 == entries.size()) return true;
    return tap::ceil_to(entries[index].decided, kPoll) < entries[index + 1].decided ||
           entries[index + 1].flight.time > entries[index].flight.time + kPoll / 2 ||
           (point == 0 && round_of(entries[index]) != round_of(entries[index + 1])) ||
           history_.cut == Cut::kEveryPacket || (history_.cut == Cut::kStaggered && (index + point) % 2 == 0);
  }

  LoggedRun make_run(size_t point, std::span<const Entry> entries) const {
    LoggedRun logged;
    tap::Run& run = logged.run;
    for (const Entry& entry : entries) {
      Sighting seen = sighting_of(entry.flight);
      seen.time += clock_of(point);
      logged.details.push_back({seen, connection_of(entry.flight.connection)});
      logged.digests = (logged.digests + (point == 0 ? tap::mac_term(seen) : seen.digest)) & tap::kSumMask;
      logged.ready = std::max(logged.ready, entry.decided);
      if (entry.absent)
        run.absent.push_back({.index = run.count,
                              .digest = seen.digest,
                              .tag = seen.tag,
                              .health = seen.health,
                              .envelope = seen.envelope});
      if (point == layout_.hops()) run.sightings.push_back(seen);
      if (point != layout_.hops())
        run.envelopes =
            (run.envelopes + (point == 0 ? tap::tagger_term(seen) : tap::witness_term(seen))) & tap::kSumMask;
      if (seen.health != Health::kHealthy && !layout_.is_witness(point)) {
        ++run.unhealthy;
        run.unhealthy_sum += seen.digest;
      }
      ++run.count;
    }
    if (run.unhealthy == run.count) run.unhealthy_sum = 0;
    run.first = logged.details.front().sighting.time;
    run.last = logged.details.back().sighting.time;
    if (!layout_.is_witness(point)) return logged;

    run.sum = logged.digests;
    run.first = tap::floor_to(run.first, kMillisecond);
    run.last = tap::ceil_to(run.last, kMillisecond);
    const Envelope header = entries[0].flight.envelope & kKeyedPart;
    const auto agrees = [&](const Entry& entry) { return (entry.flight.envelope & kKeyedPart) == header; };
    if (point % 2 == 1 && std::ranges::all_of(entries, agrees)) run.header = header;
    return logged;
  }

  void write_life(size_t point, Life& life) {
    std::vector<Entry> entries = entries_[point];
    std::erase_if(entries, [&](const Entry& entry) {
      return entry.flight.time <= life.since || entry.flight.time > life.until;
    });
    pool_ = {life.log, kPoolFlow};
    own_ = {life.log, kFirstOwnFlow};
    for (size_t first = 0, last = 0; last < entries.size(); ++last) {
      if (!run_ends(point, entries, last)) continue;
      const std::span<const Entry> part = std::span(entries).subspan(first, last + 1 - first);
      first = last + 1;
      life.runs.push_back(make_run(point, part));
      if (point != 0) continue;
      const size_t round = round_of(part.back());
      write_manifest(part, life.runs.back().run);
      if (first < entries.size() ? round_of(entries[first]) != round
                                 : history_.script->round_ends[round] <= life.until)
        life.runs.back().run.manifest.round = close_round();
    }
  }

  void write_manifest(std::span<const Entry> entries, tap::Run& run) {
    for (const Entry& entry : entries) {
      const Sighting seen = sighting_of(entry.flight);
      const bool own =
          entry.flight.connection == kOwnConnection && round_of(entry) >= history_.script->own_from;
      if (own && own_.packets.empty()) {
        run.manifest.opened.push_back({.tag = seen.tag, .flow = own_.flow, .block = own_.number});
        if (own_.number == 0) run.manifest.opened.back().connection = connection_of(kOwnConnection);
      }
      (own ? own_ : pool_).packets.push_back(entry.flight);
      run.manifest.marker = tap::marker_of(seen.digest);
      run.sum += seen.tag;
    }
    if (run.count == 1 || (own_.number == 0 && own_.packets.empty())) run.sum = 0;
  }

  tap::Round close_round() {
    tap::Round round{.first_number = pool_.number + own_.number, .pool_block = pool_.number};
    const auto close = [&](Block& block, Tag tag) {
      const tap::Closed closed{tag, static_cast<uint32_t>(block.packets.size()), block.packets.front().time,
                               block.packets.back().time};
      logs_.blocks.push_back(block);
      block = {block.log, block.flow, block.number + 1};
      return closed;
    };
    if (!pool_.packets.empty()) round.pool = close(pool_, 0);
    if (!own_.packets.empty()) round.blocks.push_back(close(own_, sighting_of(own_.packets[0]).tag));
    return round;
  }

  const History& history_;
  const Layout& layout_;
  const Course& course_;
  std::vector<std::vector<Entry>> entries_;  // By point.
  Block pool_;
  Block own_;
  TapLogs logs_;
};

}  // namespace

TapLogs write_logs(const History& history, const Course& course) {
  return LogWriter(history, course).write();
}

}  // namespace cw::verify::histories
