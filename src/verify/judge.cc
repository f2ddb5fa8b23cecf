#include "verify/judge.h"

#include <ranges>

namespace cw::verify {
namespace {

// Blocks that ended this close to their round's end are judged in flow order, which the ledger packs best.
constexpr Nanos kFresh = 100 * kMillisecond;

// A MAC this slow to be confirmed will probably not be. Asking for sums now keeps the verdict on time.
constexpr Nanos kDoubtAfter = 1000 * kMillisecond;

Nanos whole(Nanos time, Nanos unit) { return time / unit * unit; }

// An own lane can begin until the next round ends, which is what ends this round's carry.
bool has_tries_left(const Case& round, const ClosedBlock& block) {
  if (!round.carry->over()) return true;
  if (block.own_carry) return !block.own_carry->over();
  return block.flow != kPoolFlow && !round.carry->ended();
}

// Blocks are large, so only their keys are sorted.
void put_in_order(Case& round) {
  if (round.blocks.size() < 2) return;
  struct Key {
    Nanos time;
    uint64_t flow;
    ClosedBlock* block;
  };
  std::vector<Key> keys;
  keys.reserve(round.blocks.size());
  for (ClosedBlock& block : round.blocks)
    keys.push_back({std::min(block.closed.last, round.last - kFresh), block.flow, &block});
  std::ranges::sort(
      keys, [](const Key& a, const Key& b) { return a.time != b.time ? a.time < b.time : a.flow < b.flow; });
  std::vector<ClosedBlock> ordered;
  ordered.reserve(keys.size());
  for (const Key& key : keys) ordered.push_back(std::move(*key.block));
  round.blocks = std::move(ordered);
}

void use_up(size_t& room, const Verdict& verdict) { room -= std::min(room, bytes_at_most(verdict)); }

}  // namespace

void Judge::open(Case opened) {
  put_in_order(opened);
  cases_.push(std::move(opened));
}

ClosedBlock* Judge::unconfirmed(uint64_t flow, uint64_t number) {
  for (Case& round : cases_ | std::views::reverse) {
    if (round.type == Case::Type::kNewLog) break;
    if (round.type != Case::Type::kRound || round.carry->matched_by(kForever - 1)) continue;
    for (ClosedBlock& block : round.blocks | std::views::drop(round.decided)) {
      if (block.flow == flow && block.number == number) return &block;
    }
  }
  return nullptr;
}

void Judge::note_exit_gap(Nanos from, Nanos until, bool since_verdict) {
  const Gap gap = exit_gap_.value_or(Gap{from, until, since_verdict});
  exit_gap_ = {std::min(gap.from, from), std::max(gap.until, until), gap.since_verdict || since_verdict};
}

void Judge::forget_queued_strays() {
  for (Case& each : cases_) {
    if (each.type == Case::Type::kStrays && each.log == mark_.log) each.decided = each.blocks.size();
  }
}

// A replay that lacks some tap's log finds strays among packets that have their verdicts. Only the next round
// shows whether these are such.
bool Judge::may_be_old(Nanos dealt) const {
  return dealt < began_ &&
         std::ranges::all_of(cases_, [](const Case& each) { return each.type == Case::Type::kStrays; });
}

// Readers may have been told that the chain was complete up to `began_`, so the record reaches that far.
void Judge::record_exit_gap(Nanos wall_offset, std::vector<Verdict>& verdicts) {
  const Gap gap = *std::exchange(exit_gap_, std::nullopt);
  const Nanos until = whole(std::max(gap.until, began_) + wall_offset, kMicrosecond);
  const Nanos from = gap.from > kLongAgo ? whole(gap.from + wall_offset, kMicrosecond) : until;
  Verdict& record = verdicts.emplace_back(stray_of_no_packets(
      std::min({from, until, gap.since_verdict ? mark_.last_time : until}), until, Reason::kTapBlind));
  record.where = layout_.tap_name(layout_.exit());
}

std::vector<Verdict> Judge::decide(const Progress& progress, size_t most_bytes) {
  std::vector<Verdict> verdicts;
  if (exit_gap_ && mark_.log != 0) record_exit_gap(progress.wall_offset, verdicts);
  for (size_t room = most_bytes; !cases_.empty() && room > 0; cases_.pop()) {
    Case& first = cases_.front();
    if (first.type == Case::Type::kNewLog) {
      const bool changed = mark_.settings_version != settings_version_;
      if (mark_.log != first.log && (mark_.log != 0 || tap::follows_another(first.log))) {
        close_log(first, changed ? Reason::kSettingsChanged : Reason::kTaggerRestarted, verdicts);
      }
      if (mark_.log != first.log) {
        mark_ = {.log = first.log,
                 .settings_version = settings_version_,
                 .last_time = whole(first.last + first.wall_offset, kMillisecond)};
      }
    } else if (first.type != Case::Type::kRound) {
      if (first.decided > 0) continue;
      const size_t given = verdicts.size();
      if (may_be_old(progress.dealt) || !decide_strays(first, verdicts)) break;
      if (verdicts.size() > given) use_up(room, verdicts.back());
    } else {
      // No more carriers can come once the tagger's log has ended.
      const bool log_ended = std::ranges::count(cases_, Case::Type::kNewLog, &Case::type) > 0;
      if (!decide_round(first, log_ended ? Progress{.read = kForever} : progress, room, verdicts)) break;
      const uint64_t end = verdicts_given_ + verdicts.size();
      const uint64_t count = std::min<uint64_t>(first.blocks.size(), end);
      explanations_.push_back({end - count, count, first.carry->take_reading()});
    }
  }
  if (exit_gap_ && mark_.log != 0) record_exit_gap(progress.wall_offset, verdicts);
  verdicts_given_ += verdicts.size();
  return verdicts;
}

bool Judge::decide_round(Case& round, const Progress& progress, size_t& room,
                         std::vector<Verdict>& verdicts) {
  // An earlier owner gave some of its verdicts, in an order that cannot be repeated without the blocks'
  // flows.
  if (!round.whole && round.first_number < mark_.next_block) {
    close_log(round, Reason::kTapBlind, verdicts);
    mark_.next_block = round.first_number + round.blocks.size();
    ++mark_.next_pool_block;
  } else if (round.first_number > mark_.next_block ||
             (!round.whole && round.first_number == mark_.next_block)) {
    close_log(round, Reason::kTapBlind, verdicts);
    mark_.next_block = round.first_number;
    ++mark_.next_pool_block;
  }
  round.whole = true;
  round.decided = std::max<size_t>(round.decided, mark_.next_block - round.first_number);

  for (; round.decided < round.blocks.size(); ++round.decided, ++mark_.next_block) {
    if (room == 0) return false;
    ClosedBlock& block = round.blocks[round.decided];
    // An open-ended record stands for a block whose flow is unknown, and for one whose number it took.
    if (block.flow == ClosedBlock::kUnknownFlow ||
        (block.flow == kPoolFlow && block.number < mark_.next_pool_block))
      continue;
    std::optional<Verdict> verdict = decide_block(round, block, progress);
    if (!verdict) return false;
    if (block.notes) reported_.add(block.notes->ghosts(), round.last + round.offset);
    if (block.own_carry) block.own_carry->end();
    if (block.flow == kPoolFlow) mark_.next_pool_block = block.number + 1;
    mark_.last_time = whole(verdict->last_time, kMillisecond);
    if (verdicts.empty())
      verdicts.reserve(std::min(round.blocks.size() - round.decided, room / bytes_at_most(*verdict) + 1));
    const size_t given = verdicts.size();
    verdicts.push_back(std::move(*verdict));
    if (block.notes) add_stray_beside(round, *block.notes, verdicts);
    for (const Verdict& each : verdicts | std::views::drop(given)) use_up(room, each);
  }
  round.carry->end();
  mark_.next_trace = std::max(mark_.next_trace, round.end.trace);
  return true;
}

Verdict Judge::stray_of_no_packets(Nanos first, Nanos last, Reason reason) {
  return {.log = mark_.log,
          .flow = kStrayFlow,
          .block = mark_.next_stray_block++,
          .first_time = first,
          .last_time = last,
          .settings_version = settings_version_,
          .reason = reason};
}

// A verdict has room for findings or for a doubt. If the last one's block has both, a stray takes the other.
void Judge::add_stray_beside(const Case& round, const Notes& notes, std::vector<Verdict>& verdicts) {
  const Nanos first = verdicts.back().first_time;
  const Nanos last = verdicts.back().last_time;
  if (verdicts.back().outcome == Outcome::kTampered) {
    if (notes.has_excuse() || sums_.guessed_since(round.start.run))
      verdicts.push_back(stray_of_no_packets(first, last, Reason::kNoEvidence));
  } else if (notes.has_findings()) {
    notes.decide(layout_, verdicts.emplace_back(stray_of_no_packets(first, last, Reason::kNone)));
  }
}

std::optional<Verdict> Judge::decide_block(const Case& round, ClosedBlock& block, const Progress& progress) {
  const Nanos deadline = block.closed.last + timing::kCarryLimit;
  // On a quiet chain a later packet may be held up, as by a firewall. If it cannot matter, nothing waits for
  // it.
  const bool hopeless =
      progress.listed > deadline && block.flow == kPoolFlow && !round.carry->within_reach(progress.waiting);
  const Nanos read = hopeless ? progress.listed : progress.read;
  const bool matched =
      round.carry->matched_by(deadline) || (block.own_carry && block.own_carry->matched_by(deadline));

  SumCheck::Result sums = SumCheck::Result::kAgree;
  if (block.notes || (!matched && (round.carry->over() || read > block.closed.last + kDoubtAfter))) {
    sums = sums_.check(round.start.run, round.end.run);
    if (sums == SumCheck::Result::kPending) return std::nullopt;
  }
  if (!block.notes && !matched && read <= deadline && has_tries_left(round, block)) return std::nullopt;

  Verdict verdict = describe(round, block);

  // Once a running tagger has lost its sums, only the MAC shows that the packets found are this block's.
  const bool unproven = live() && !matched && sums == SumCheck::Result::kUnavailable;
  if (block.notes && sums == SumCheck::Result::kUnavailable) block.notes->doubt_tagger(unproven);
  const bool unplaced = unproven && block.notes && block.notes->has_findings();
  if (block.notes && !unplaced && block.notes->decide(layout_, verdict)) return verdict;
  if (matched) {
    verdict.outcome = Outcome::kClean;
  } else if (sums == SumCheck::Result::kUnavailable || block.miscounted) {
    verdict.reason = Reason::kNoEvidence;
  } else {
    verdict.reason = round.carry->had_carriers() ? Reason::kTimingNoise : Reason::kTooFewCarriers;
    verdict.intact = true;
  }
  return verdict;
}

bool Judge::decide_strays(Case& strays, std::vector<Verdict>& verdicts) {
  const bool reported = strays.type == Case::Type::kStrays && strays.end.trace <= mark_.next_trace;
  if (reported || strays.log != mark_.log) return true;
  const SumCheck::Result sums = sums_.check(strays.start.run, strays.end.run);
  if (sums == SumCheck::Result::kPending) return false;
  reported_.add(strays.blocks.front().notes->ghosts(), strays.blocks.front().closed.last + strays.offset);

  ClosedBlock& block = strays.blocks.front();
  block.number = mark_.next_stray_block;
  if (sums == SumCheck::Result::kUnavailable) block.notes->doubt_tagger(live());
  Verdict verdict = describe(strays, block);
  if (!block.notes->decide(layout_, verdict)) {
    verdict.reason = Reason::kTooFewCarriers;  // A function's own packets, which no MAC covers.
    verdict.intact = true;
  }

  // Readers may have been told that the time since was complete: the first pass had no such doubt, or took
  // the packet for one that was dropped until its block's MAC failed. The verdict then lasts until it was
  // found.
  const bool unknown = verdict.outcome == Outcome::kUnverifiable && !verdict.intact;
  if (block.closed.last + strays.offset < began_ && (unknown || rewound_))
    verdict.last_time = whole(began_ - strays.offset + strays.wall_offset, kMicrosecond);
  ++mark_.next_stray_block;
  mark_.next_trace = std::max(mark_.next_trace, strays.end.trace);
  verdicts.push_back(std::move(verdict));
  return true;
}

void Judge::close_log(const Case& next, Reason reason, std::vector<Verdict>& verdicts) {
  const Nanos until = whole(next.last + next.wall_offset, kMicrosecond);
  verdicts.push_back({.log = mark_.log,
                      .flow = kPoolFlow,
                      .block = mark_.next_pool_block,
                      .first_time = mark_.last_time == 0 ? until : std::min(mark_.last_time, until),
                      .last_time = until,
                      .settings_version = mark_.settings_version,
                      .reason = reason,
                      .open_ended = true,
                      .where = reason == Reason::kSettingsChanged ? "" : layout_.tap_name(0)});
}

Verdict Judge::describe(const Case& within, const ClosedBlock& block) const {
  return {.log = within.log,
          .flow = block.flow,
          .block = block.number,
          .packets = block.closed.packets,
          .first_time = whole(block.closed.first + within.wall_offset, kMicrosecond),
          .last_time = whole(block.closed.last + within.wall_offset, kMicrosecond),
          .settings_version = settings_version_,
          .policy_drops = block.policy_drops,
          .policy_sends = block.policy_sends,
          .connection = block.connection ? std::optional(*block.connection) : std::nullopt};
}

size_t Judge::undecided() const {
  size_t blocks = 0;
  for (const Case& each : cases_) blocks += each.blocks.size() - each.decided;
  return blocks;
}

std::optional<Place> Judge::oldest_start() const {
  if (cases_.empty()) return std::nullopt;
  return std::ranges::min_element(cases_, {}, &Case::start)->start;
}

Nanos Judge::oldest_undecided() const {
  Nanos oldest = exit_gap_ ? exit_gap_->until : kForever;
  for (const Case& each : cases_) {
    if (each.decided == each.blocks.size()) continue;
    const Nanos later_blocks = each.decided + 1 < each.blocks.size() ? each.last - kFresh : kForever;
    oldest = std::min(oldest, std::min(each.blocks[each.decided].closed.last, later_blocks) + each.offset);
  }
  return oldest;
}

}  // namespace cw::verify
