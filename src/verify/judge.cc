#include "verify/judge.h"

#include <cassert>
#include <ranges>

#include "verify/look_back.h"
#include "verify/stand_ins.h"

namespace cw::verify {
namespace {

// Blocks that ended this close to their round's end are judged in flow order, which the ledger packs best.
constexpr Nanos kFresh = 100 * kMillisecond;

// A MAC this slow to be confirmed will probably not be. Asking for sums now keeps the verdict on time.
constexpr Nanos kDoubtAfter = 1000 * kMillisecond;

Nanos whole(Nanos time, Nanos unit) { return time / unit * unit; }

// Blocks are large, so only their keys are sorted.
void put_in_order(Round& round) {
  if (round.blocks.size() < 2) return;
  struct Key {
    Nanos time;
    uint64_t flow;
    ClosedBlock* block;
  };
  std::vector<Key> keys;
  keys.reserve(round.blocks.size());
  for (ClosedBlock& block : round.blocks)
    keys.push_back({std::min(block.closed.last, round.last - kFresh), block.home.flow, &block});
  std::ranges::sort(
      keys, [](const Key& a, const Key& b) { return a.time != b.time ? a.time < b.time : a.flow < b.flow; });
  std::vector<ClosedBlock> ordered;
  ordered.reserve(keys.size());
  for (const Key& key : keys) ordered.push_back(std::move(*key.block));
  round.blocks = std::move(ordered);
  round.indexed = 0;
}

}  // namespace

void Judge::open(Round round) {
  put_in_order(round);
  rounds_.push(std::move(round));
}

std::optional<Home> Judge::find(std::optional<Tag> tag, Passing packet) {
  for (Round& round : rounds_ | std::views::reverse) {
    const std::optional<size_t> place = round.find(tag, packet);
    if (!place) continue;
    const bool told =
        *place < round.decided || (!round.new_log && saved(round.log, round.first_number + *place + 1));
    return told ? Home() : round.blocks[*place].home;
  }
  return std::nullopt;
}

void Judge::note_gap(size_t point, Nanos from, Nanos until, bool since_verdict) {
  Gap& gap = gaps_.try_emplace(layout_.tap_name(point), Gap{from, until, since_verdict}).first->second;
  gap = {std::min(gap.from, from), std::max(gap.until, until), gap.since_verdict || since_verdict};
}

void Judge::note_idle(Nanos until, Nanos wall_offset) {
  mark_.last_time = whole(until + wall_offset, kMillisecond);
  mark_wall_offset = wall_offset;
}

// The time is on the round's clock.
void Judge::date_mark(Nanos time, const Round& round) {
  note_idle(time + round.offset, round.wall_offset - round.offset);
}

// A record runs from the mark to a time on today's wall clock. If that has been set back, what was lost may
// be looked for by either.
void Judge::span_both_clocks(Verdict& record, Nanos wall_offset) const {
  const Nanos step = mark_wall_offset ? whole(*mark_wall_offset - wall_offset, kMillisecond) : 0;
  if (step <= kClockError || mark_.last_time < step) return;
  record.first_time = std::min(record.first_time, mark_.last_time - step);
  record.last_time += step;
}

void Judge::decide(const Progress& progress, size_t& room, std::vector<Verdict>& verdicts) {
  Sitting sitting{progress, room, verdicts};
  for (; room > 0; rounds_.pop()) {
    if (mark_.log != 0 && has_gaps()) tell_gaps(sitting);
    if (mark_.log != 0) tell_strays(sitting);
    if (rounds_.empty()) break;
    Round& round = rounds_.front();
    if (!(round.new_log ? change_log(round, sitting) : decide_round(round, sitting))) break;
  }
}

void Judge::tell(Verdict verdict, Sitting& sitting) {
  sitting.room -= std::min(sitting.room, bytes_at_most(verdict));
  sitting.verdicts.push_back(std::move(verdict));
  ++verdicts_given_;
}

// Later strays belong to the tagger's next log, and wait for it.
Nanos Judge::next_log_from() const {
  const Round* next_log = std::ranges::find_if(
      rounds_, [&](const Round& round) { return round.new_log && round.log != mark_.log; });
  return next_log == rounds_.end() ? kForever : std::max(next_log->reach, next_log->last);
}

// Whether every difference up to that time is in the notebook, and told if it is a stray of this log.
bool Judge::settled(Nanos reach, const Sitting& sitting) const {
  const Notebook::Strays* strays = notebook_.first_strays();
  return reach < sitting.progress.resolved &&
         (strays == nullptr || std::min(reach, next_log_from()) < strays->run_last);
}

// Returns how far a block's notes reach, once they are whole.
std::optional<Nanos> Judge::settle_notes(const Round& round, const ClosedBlock& block,
                                         const Sitting& sitting) {
  Notes* notes = notebook_.find(block.home.serial);
  if (notes == nullptr) return round.reach;
  Nanos reach = std::max(round.reach, notes->reach);
  for (const std::shared_ptr<CopyGroup>& group : notes->groups) {
    if (!group->endless) reach = std::max(reach, copies_.end_of(*group));
  }
  if (!settled(reach, sitting)) return std::nullopt;
  const auto spoils = [&](const auto& group) {
    return evidence_.streams_counted ? group->harmed : group->spoils();
  };
  if (std::ranges::any_of(notes->groups, spoils))
    notes->add({.reason = Reason::kIdenticalCopies}, std::nullopt);
  if (!notes->has_findings() && !notes->has_excuse()) doubt_repeats(*notes);
  if (!notes->has_findings() && !notes->has_excuse()) doubt_unblocked(*notes);
  return reach;
}

// One that is still awaited further down may only be slow, and a second function may block it.
void Judge::doubt_unblocked(Notes& notes) const {
  for (const auto& [hop, below] : notes.unblocked) {
    if (below && !evidence_.went_astray(*below)) continue;
    return notes.add({.reason = Reason::kLateOrInjected, .where = hop}, std::nullopt);
  }
}

// A copy that passed a hop's upper end unlogged is one too many there, and can pass down a stream unseen. One
// that a tap loses at that hop then leaves no difference.
void Judge::doubt_repeats(Notes& notes) const {
  const auto [since, from, to] = notes.repeats;
  for (uint8_t hop = 0; from <= to && hop < static_cast<uint8_t>(layout_.exit()); ++hop) {
    const Trouble& up = evidence_.logs[hop].trouble;
    const Trouble& down = evidence_.logs[hop + 1].trouble;
    const Nanos sent = since - kOvertakenLimit;
    const bool before_replay = sent < evidence_.logs[hop].began_at(evidence_.logs[hop].first_life());
    if (!before_replay && !up.was_blind(sent, to) && !up.lapsed_unlogged(sent, to) && !up.forgot(sent))
      continue;
    const uint8_t point = hop + 1;
    if (down.missed(from, to))
      notes.add({.reason = down.blind(from, to) ? Reason::kTapBlind : Reason::kTapOverflow, .where = point},
                std::nullopt);
    if (up.failed_to_send(from, to)) notes.add({.reason = Reason::kTapOverflow, .where = hop}, std::nullopt);
  }
}

// Readers may have been told that the chain was complete up to `began`, so the record reaches that far.
void Judge::tell_gaps(Sitting& sitting) {
  const Nanos wall_offset = sitting.progress.wall_offset;
  for (const auto& [tap, gap] : std::exchange(gaps_, {})) {
    const Nanos until = whole(std::max(gap.until, options_.began) + wall_offset, kMicrosecond);
    const Nanos from = gap.from > kLongAgo ? whole(gap.from + wall_offset, kMicrosecond) : until;
    Verdict record =
        stray(std::min({from, until, gap.since_verdict ? mark_.last_time : until}), until, Reason::kTapBlind);
    record.where = tap;
    if (gap.since_verdict) span_both_clocks(record, wall_offset);
    tell(std::move(record), sitting);
  }
}

// They are told under the log of their time.
void Judge::tell_strays(Sitting& sitting) {
  if (notebook_.first_strays() == nullptr) return;
  const Nanos next_log_from = this->next_log_from();
  while (const Notebook::Strays* strays = sitting.room > 0 ? notebook_.first_strays() : nullptr) {
    Notes& notes = *notebook_.find(strays->serial);
    if (notes.reach >= sitting.progress.resolved || strays->run_last > next_log_from) return;
    const bool has_news = notes.extras > 0 || notes.has_findings() || notes.has_excuse();
    if (has_news) {
      const SumCheck::Result sums =
          sums_.check(std::min(strays->first - kOvertakenLimit, notes.earliest()), notes.latest());
      if (sums == SumCheck::Result::kPending) return;
      if (sums == SumCheck::Result::kUnavailable) notes.doubt_tagger(live());

      const Nanos least_offset = sitting.progress.wall_offset - sitting.progress.wall_error;
      const Nanos most_offset = sitting.progress.wall_offset + sitting.progress.wall_error;
      const Nanos last =
          std::max(strays->last + most_offset, options_.called_complete + sitting.progress.wall_offset);
      Verdict verdict = stray(strays->first + least_offset, last, Reason::kNone);
      verdict.packets = notes.extras;
      notes.count_policy(layout_, verdict);
      if (!notes.decide(layout_, verdict)) {
        verdict.reason = Reason::kTooFewCarriers;  // A function's own packets, which no MAC covers.
        verdict.intact = true;
      }
      tell(std::move(verdict), sitting);
    }
    notebook_.close_first_strays(has_news);
  }
}

// Tells the findings of a block that will get no verdict from this verifier. Returns false to be asked again.
bool Judge::tell_as_stray(const Round& round, const ClosedBlock& block, Nanos reach, Sitting& sitting) {
  Notes* notes = notebook_.find(block.home.serial);
  if (notes == nullptr || (!notes->has_findings() && notes->groups.empty())) return true;
  // A run that was taken on trust may have left a copy over, which a later block would be told of.
  const SumCheck::Result sums = sums_.check(round.start, std::max(reach, notes->latest()));
  if (sums == SumCheck::Result::kPending) return false;
  if (!notes->has_findings()) return true;
  if (sums == SumCheck::Result::kUnavailable) notes->doubt_tagger(live());
  tell_findings(round, block, *notes, sitting);
  return true;
}

// Both times are by the round's wall clock, which may have stepped since. The first pass may have had no such
// doubt, or have put the packet in a block that ended later, so it lasts until the list was called complete.
void Judge::tell_findings(const Round& round, const ClosedBlock& block, const Notes& notes,
                          Sitting& sitting) {
  const Nanos last = std::max({block.closed.last + round.offset, notes.reach, options_.called_complete});
  Verdict verdict = stray((round.new_log ? block.closed.last : block.closed.first) + round.wall_offset,
                          last - round.offset + round.wall_offset, Reason::kNone);
  notes.decide(layout_, verdict);
  tell(std::move(verdict), sitting);
}

// What the evidence showed about the old log's open blocks would be lost with them, so it becomes strays.
bool Judge::change_log(Round& lost, Sitting& sitting) {
  for (; lost.decided < lost.blocks.size(); ++lost.decided) {
    const ClosedBlock& block = lost.blocks[lost.decided];
    const std::optional<Nanos> reach =
        settled(lost.reach, sitting) ? settle_notes(lost, block, sitting) : std::nullopt;
    if (!reach) return false;
    if (!tell_as_stray(lost, block, *reach, sitting)) return false;
    notebook_.close(block.home.serial);
  }
  if (mark_.log != lost.log) {
    if (mark_.log != 0 && !settled(lost.last, sitting)) return false;
    close_log(lost, sitting);
  }
  // No later round need come to show that these are gone.
  if (lost.first_number > mark_.next_block) {
    tell_lost_blocks(lost, Reason::kTapBlind, sitting);
    mark_.next_block = lost.first_number;
  }
  return true;
}

void Judge::close_log(const Round& next, Sitting& sitting) {
  if (mark_.log == 0 && mark_.stands_in()) {
    mark_.log = next.log;
    mark_.settings_version = options_.settings_version;
    mark_.next_block = next.first_number;
    return tell_lost_blocks(next, Reason::kNoEvidence, sitting);
  }
  if (mark_.log != 0 || tap::follows_another(next.log)) {
    const bool changed = mark_.settings_version != options_.settings_version;
    tell_lost_blocks(next, changed ? Reason::kSettingsChanged : Reason::kTaggerRestarted, sitting);
  }
  // If the new log's start is gone too, nothing says when its first blocks began.
  mark_ = {.log = next.log, .settings_version = options_.settings_version, .last_time = mark_.last_time};
  if (next.whole) date_mark(next.last, next);
}

// The record takes the pool's next number. If the tagger has yet to use that, later verdicts number on from
// it.
void Judge::tell_lost_blocks(const Round& next, Reason reason, Sitting& sitting) {
  // The old log's last packets may have been held, and left after the new one began.
  const Nanos until = whole(next.last + next.wall_offset + kClockError / 2, kMicrosecond);
  const Nanos from = std::min(next.last, next.open_from) + next.wall_offset;
  Verdict record{
      .log = mark_.log,
      .flow = kPoolFlow,
      .block = mark_.next_pool_block++,
      .first_time = mark_.last_time == 0 ? until : std::min(mark_.last_time, whole(from, kMicrosecond)),
      .last_time = until,
      .settings_version = mark_.settings_version,
      .reason = reason,
      .open_ended = true,
      .where = reason == Reason::kSettingsChanged ? "" : layout_.tap_name(0)};
  span_both_clocks(record, next.wall_offset - next.offset);
  tell(std::move(record), sitting);
}

// Some of the log was overrun, so a record must stand for the blocks that began there.
void Judge::skip_lost_blocks(Round& round, Sitting& sitting) {
  if (std::exchange(round.whole, true) && round.first_number <= mark_.next_block) return;
  tell_lost_blocks(round, Reason::kTapBlind, sitting);
  // An earlier owner may have given some of its verdicts, in an order that needs the blocks' flows.
  if (round.first_number < mark_.next_block) mark_.next_block = round.first_number + round.blocks.size();
  mark_.next_block = std::max(mark_.next_block, round.first_number);  // Only a faulty manifest skips numbers.
}

bool Judge::tell_unlisted(Round& round, Sitting& sitting) {
  const ClosedBlock pool{.home = {round.unlisted}, .closed = {.first = round.open_from, .last = round.last}};
  const std::optional<Nanos> reach = settle_notes(round, pool, sitting);
  const bool is_news =
      !saved(round.log, round.first_number + 1) || notebook_.told.knows_all_from(round.start);
  if (!reach || (is_news && !tell_as_stray(round, pool, *reach, sitting))) return false;
  notebook_.close(std::exchange(round.unlisted, Home::kNobody));
  return true;
}

bool Judge::decide_round(Round& round, Sitting& sitting) {
  if (!settled(evidence_.logs[0].trouble.wake.inside_until(round.start, round.reach), sitting)) return false;
  // A later copy may yet turn out to have been taken for one of its packets.
  if (sitting.progress.dealt <= look_ahead(evidence_, round.reach)) return false;
  if (!saved(round.log, round.first_number + round.blocks.size())) skip_lost_blocks(round, sitting);

  if (round.unlisted != Home::kNobody && !tell_unlisted(round, sitting)) return false;

  for (; round.decided < round.blocks.size(); ++round.decided) {
    ClosedBlock& block = round.blocks[round.decided];
    const std::optional<Nanos> reach = settle_notes(round, block, sitting);
    if (sitting.room == 0 || !reach) return false;
    const bool is_new = !saved(round.log, round.first_number + round.decided + 1);
    if (is_new) {
      // Only a faulty tagger has a round counted as saved, and then not.
      const bool stood_for = block.home.flow == ClosedBlock::kUnknownFlow || !round.carry;
      if (!(stood_for ? tell_as_stray(round, block, *reach, sitting)
                      : decide_block(round, block, *reach, sitting)))
        return false;
      ++mark_.next_block;
    } else if (notebook_.told.knows_all_from(round.start) && !tell_as_stray(round, block, *reach, sitting)) {
      return false;
    }
    notebook_.note_told(block.home, round.last + round.offset, is_new);
    notebook_.close(block.home.serial);
  }
  if (!round.carry || round.carry->by_neighbour()) return true;
  round.carry->end();
  const uint64_t count = std::min<uint64_t>(round.blocks.size(), verdicts_given_);
  explanations_.push_back({verdicts_given_ - count, count, round.carry->take_reading()});
  return true;
}

// A tap that watches only some of its points may have logged all of a block, and missed what was added to it.
void Judge::doubt_unwatched(const Round& round, const ClosedBlock& block) {
  for (uint8_t point = 0; point < static_cast<uint8_t>(layout_.points()); ++point) {
    if (evidence_.logs[point].trouble.unwatched(block.closed.first + round.offset, round.reach))
      notebook_.of(block.home).add({.reason = Reason::kTapBlind, .where = point}, std::nullopt);
  }
  // No later point shows which packets the exit lost.
  const auto exit = static_cast<uint8_t>(layout_.exit());
  if (evidence_.logs[exit].trouble.failed_to_send(block.closed.first + round.offset, round.reach))
    notebook_.of(block.home).add({.reason = Reason::kTapOverflow, .where = exit}, std::nullopt);
}

void Judge::doubt_stand_ins(const Round& round, const ClosedBlock& block, Nanos reach) {
  const Nanos first = block.closed.first + round.offset;
  const auto tag = block.home.flow == kPoolFlow ? std::nullopt : std::optional(block.closed.tag);
  if (!met_stand_in(tag, first, reach, evidence_)) return;
  Notes& notes = notebook_.of(block.home);
  if (!notes.has_findings() && !notes.has_excuse())
    notes.add(stand_in_ruling(first, reach, evidence_), std::nullopt);
}

bool Judge::decide_block(const Round& round, ClosedBlock& block, Nanos reach, Sitting& sitting) {
  // No more carriers can come once the tagger's log has ended.
  const Progress progress =
      std::ranges::any_of(rounds_, &Round::new_log) ? Progress{.read = kForever} : sitting.progress;
  const Nanos deadline = block.closed.last + timing::kCarryLimit;
  // On a quiet chain a later packet may be held up, as by a firewall. If it cannot matter, nothing waits for
  // it.
  const bool hopeless = progress.listed > deadline && !round.carry->within_reach(progress.waiting);
  const Nanos read = hopeless ? progress.listed : progress.read;
  const bool matched = round.carry->confirms(block.home.flow, deadline);
  const bool over = !round.carry->may_confirm(block.home.flow);

  doubt_unwatched(round, block);
  doubt_stand_ins(round, block, reach);
  Notes* notes = notebook_.find(block.home.serial);
  const bool differs = notes != nullptr && (notes->has_findings() || notes->has_excuse());
  SumCheck::Result sums = SumCheck::Result::kAgree;
  if (differs || (!matched && (over || read > block.closed.last + kDoubtAfter))) {
    sums = sums_.check(round.start, differs ? std::max(reach, notes->latest()) : round.last + round.offset);
    if (sums == SumCheck::Result::kPending) return false;
  }
  SumCheck::Result copies = SumCheck::Result::kAgree;
  if (live() && sums_.may_hide_a_copy(round.start, reach)) copies = sums_.check(round.start, reach);
  if (copies == SumCheck::Result::kPending) return false;
  // Once a running tagger has lost its sums, only the MAC shows that the packets found are this block's.
  const bool unproven = live() && !matched && sums == SumCheck::Result::kUnavailable;
  if ((!differs || unproven) && !matched && !over && (read <= deadline || round.carry->awaited()))
    return false;
  if (differs && sums == SumCheck::Result::kUnavailable) notes->doubt_tagger(unproven);
  // After a gap, a pool is dealt the packets of flows whose blocks opened in it.
  const bool unplaced = (unproven || (live() && block.miscounted)) && differs && notes->has_findings();

  Verdict verdict{.log = round.log,
                  .flow = block.home.flow,
                  .block = block.home.number,
                  .packets = block.closed.packets,
                  .first_time = whole(block.closed.first + round.wall_offset, kMicrosecond),
                  .last_time = whole(block.closed.last + round.wall_offset, kMicrosecond),
                  .settings_version = options_.settings_version,
                  .connection = block.connection ? std::optional(*block.connection) : std::nullopt};
  if (notes != nullptr) notes->count_policy(layout_, verdict);
  if (!block.guessed && !block.miscounted) block.dark.tell(block.closed, verdict);
  // Neither the MAC nor the sums cover the envelopes, and the MAC covers no later copy.
  const bool unchecked = (block.guessed && live()) || copies == SumCheck::Result::kUnavailable;
  if (differs && !unplaced) {
    notes->decide(layout_, verdict);
    notebook_.told.trim_range(verdict);
    // A guess may have put another block's copy here.
    if (block.guessed && verdict.reason == Reason::kIdenticalCopies) verdict.reason = Reason::kNoEvidence;
  } else if (matched && !unchecked) {
    verdict.outcome = Outcome::kClean;
    verdict.carried_by_neighbour = round.carry->by_neighbour();
  } else if (unchecked || sums == SumCheck::Result::kUnavailable || block.miscounted) {
    verdict.reason = Reason::kNoEvidence;
  } else {
    verdict.reason = round.carry->had_carriers() ? Reason::kTimingNoise : Reason::kTooFewCarriers;
    verdict.intact = true;
    verdict.carried_by_neighbour = round.carry->by_neighbour();
  }

  if (block.home.flow == kPoolFlow) {
    verdict.block = std::max(verdict.block, mark_.next_pool_block);
    mark_.next_pool_block = verdict.block + 1;
  }
  const bool ends_round = round.decided + 1 == round.blocks.size();
  date_mark(ends_round ? round.left_open_from : round.open_from, round);
  const auto [first, last] = std::pair(verdict.first_time, verdict.last_time);
  if (sitting.verdicts.empty())
    sitting.verdicts.reserve(
        std::min(round.blocks.size() - round.decided, sitting.room / bytes_at_most(verdict) + 1));
  tell(std::move(verdict), sitting);

  // A verdict has room for findings or for a doubt. If its block has both, a stray takes the other.
  if (unplaced) {
    tell_findings(round, block, *notes, sitting);
  } else if (differs && notes->has_findings() &&
             (notes->hides_a_doubt() || sums == SumCheck::Result::kUnavailable)) {
    Verdict doubt = stray(first, last, Reason::kNoEvidence);
    if (notes->hides_a_doubt()) notes->tell_doubt(layout_, doubt);
    tell(std::move(doubt), sitting);
  }
  return true;
}

Verdict Judge::stray(Nanos first, Nanos last, Reason reason) {
  return {.log = mark_.log,
          .flow = kStrayFlow,
          .block = mark_.next_stray_block++,
          .first_time = whole(first, kMicrosecond),
          .last_time = whole(last, kMicrosecond),
          .settings_version = options_.settings_version,
          .reason = reason};
}

size_t Judge::undecided() const {
  size_t blocks = 0;
  for (const Round& round : rounds_) blocks += round.blocks.size() - round.decided;
  return blocks;
}

Nanos Judge::oldest_start() const {
  Nanos oldest = notebook_.oldest_stray();
  for (const Round& round : rounds_) oldest = std::min(oldest, round.start);
  return oldest;
}

Nanos Judge::oldest_undecided() const {
  Nanos oldest = notebook_.oldest_stray();
  for (const auto& [tap, gap] : gaps_) oldest = std::min(oldest, gap.until);
  for (const Round& round : rounds_) {
    if (round.new_log) oldest = std::min({oldest, round.start, round.last + round.offset});
    // An open-ended record will stand for blocks that may have ended at any time since the mark.
    const bool skips = round.new_log
                           ? round.first_number > mark_.next_block
                           : !round.whole && !saved(round.log, round.first_number + round.blocks.size());
    if (skips || (round.new_log && round.log != mark_.log))
      oldest = std::min(oldest, mark_.last_time - round.wall_offset + round.offset);
    if (round.decided == round.blocks.size()) continue;
    const Nanos later_blocks = round.decided + 1 < round.blocks.size() ? round.last - kFresh : kForever;
    oldest = std::min(oldest, std::min(round.blocks[round.decided].closed.last, later_blocks) + round.offset);
  }
  return oldest;
}

}  // namespace cw::verify
