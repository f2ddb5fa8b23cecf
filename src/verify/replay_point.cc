#include "verify/replay_point.h"

#include "tap/log.h"

namespace cw::verify {
namespace {

// No run may hold both a packet from before the cut and one that awaits its verdict.
constexpr Nanos kMargin = tap::kMaxRunTime + 2 * kClockError;

// A replay cannot count the copies that span its cut. So the cut waits for them to end, but no longer than
// this.
constexpr Nanos kWaitForCopies = 2 * kLongestCount;
constexpr size_t kMostSpanning = 65'536;

constexpr size_t kMostSavedLosses = 4096;
constexpr size_t kMostSavedExcused = 32;  // A tap that is down excuses thousands.
constexpr size_t kMostFreeBeforeSlow = 256;

Nanos on_own_clock(Nanos time, const PointLog& log) {
  return tap::ceil_to(time - log.offset(), kMillisecond);
}

}  // namespace

bool ReplayPoint::resume(size_t point, const tap::LogStart& start, Nanos offset) {
  const Cursor& cursor = saved_.cursors[point];
  const bool same_log = cursor.log == start.log;
  const bool resumes = same_log && cursor.run == start.run;
  fresh_ |= !resumes;
  resumed_ |= Points{resumes} << point;
  if (same_log) {
    notebook_.tell_before(point, {0, cursor.untold_run});
    evidence_.logs[point].first_new_run = {0, cursor.new_run};
  }
  if (resumes && cursor.unsure_until)
    evidence_.logs[point].trouble.add_blind(kLongAgo, *cursor.unsure_until + offset);
  evidence_.logs[point].has_gap |= resumes && cursor.had_gap;

  for (Half half : same_log ? cursor.told : std::vector<Half>()) {
    half.since += offset;
    half.until += offset;
    notebook_.told.resume(half);
  }
  return resumes;
}

void ReplayPoint::resume_losses(size_t point) {
  const Cursor& cursor = saved_.cursors[point];
  const PointLog& log = evidence_.logs[point];
  const auto on_timeline = [&](Nanos time) {
    return log.log_of(log.life_began()) == cursor.log ? time + log.offset() : log.began_at(log.life_began());
  };
  MissingList& list = evidence_.hops[point].missing;
  for (const Cursor::Loss& loss : cursor.losses) {
    if (loss.due && (resumed_ >> point & 3) != 3) continue;
    list.remember({.digest = loss.digest,
                   .sent = kLongAgo,
                   .sent_by = on_timeline(loss.sent_by),
                   .hop = static_cast<uint8_t>(point),
                   .excused = loss.excused,
                   .seen_below = loss.seen_below,
                   .accused = !loss.excused && !loss.due,
                   .due = loss.due});
  }
  if (cursor.forgotten_at) list.forgotten_at = on_timeline(*cursor.forgotten_at);
  for (const Cursor::Drops& drops : cursor.forgotten_drops)
    list.forgotten_drops.add({on_timeline(drops.sent_by), drops.packets});
}

void ReplayPoint::begin(Nanos began) {
  for (PointLog& log : evidence_.logs) {
    if (saved_.vague) log.trouble.add_blind(kLongAgo, began);
    new_runs_.push_back(log.first_new_run);
    cursors_.push_back({log.first_life(), kLongAgo, kLongAgo});
  }
  for (size_t point = 0; point < evidence_.hops.size(); ++point) {
    const Cursor& cursor = saved_.cursors[point];
    resume_losses(point);
    if ((resumed_ >> point & 3) == 3)
      evidence_.logs[point].set_first_seam({.below = cursor.old_below,
                                            .free = cursor.but_for,
                                            .more_free = cursor.but_for_more,
                                            .in_step = cursor.in_step});
  }
  for (size_t point = 0; point < evidence_.logs.size(); ++point) {
    for (const Debt& debt : saved_.cursors[point].debts) {
      const size_t hop = debt.hop(point);
      if (hop < evidence_.hops.size() && (resumed_ >> hop & 3) == 3)
        evidence_.logs[point].trouble.owe(debt, evidence_.logs[point].offset());
    }
  }
  if (const PointLog& tagger = evidence_.logs[0];
      tagger.log_of(tagger.first_life()) == saved_.cursors[0].log) {
    if (tagger.first_life().number == saved_.cursors[0].run)
      spanning_ = {saved_.copies, saved_.copies_in_step};
    copies_.resume(spanning_);
    const Nanos more_until = saved_.told_more_until ? *saved_.told_more_until + tagger.offset() : kLongAgo;
    notebook_.told.resume(saved_.doubted, began, saved_.vague ? kForever : more_until);
  }
}

// A tap keeps one log, so a replay could not read from before its start anyway.
bool ReplayPoint::follow_new_logs(bool only_tagger) {
  bool moved = !only_tagger && std::exchange(fresh_, false);
  for (size_t point = 0; point < (only_tagger ? 1 : cursors_.size()); ++point) {
    const PointLog& log = evidence_.logs[point];
    if (cursors_[point].id >= log.life_began()) continue;
    cursors_[point] = {log.life_began(), kLongAgo, kLongAgo};
    if (point == 0) spanning_ = {};
    moved = true;
  }
  return moved;
}

void ReplayPoint::advance(Fifo<Cut>& cuts, Nanos undecided) {
  if (undecided <= kLongAgo || undecided >= kForever / 2) return;
  for (size_t place = cuts.size(); place-- > 0 && cuts[place].run >= cursors_[0].id;) {
    // The extra packets before the cut's time are old too. On an idle chain that time is near the present, so
    // it must be set back while troubles go on.
    const Cut& cut = cuts[place];
    const Nanos latest = undecided - kMargin - kOvertakenLimit;
    const Nanos earlier = latest - kLongestCount;
    if (!move_to(cut, std::min(cut.next_first, latest), undecided) &&
        !(cursors_[0].first < earlier && earlier < cut.next_first && move_to(cut, earlier, undecided)))
      continue;
    cuts.pop(place);
    return;
  }
}

bool ReplayPoint::move_to(const Cut& cut, Nanos time, Nanos undecided) {
  if (cut.reach + kMargin >= undecided) return false;
  // A replay knows the clocks less well, so to it later packets seem to be of the same time.
  Nanos old_until = std::max(cut.reach + kClockError, tally_.last_seen_of(std::max(cut.reach, time)));
  for (const Differences& hop : evidence_.hops) old_until = std::max(old_until, hop.unlisted_until);
  // A replay would not know which extra packets a lapse's budget has been spent on.
  for (const PointLog& log : evidence_.logs)
    old_until =
        std::max(old_until, log.trouble.last_lapse_by(std::max(cut.reach, time)) + kStallLimit + kClockError);
  if (old_until + kMargin >= undecided) return false;
  Copies::Spanning spanning = copies_.spanning(cut.run, old_until);
  old_until = std::clamp(spanning.until, old_until, old_until + kWaitForCopies);
  if (old_until + kMargin >= undecided) return false;

  tally_.forget_spans_through(std::max(cut.reach, time));
  if (cut.run > cursors_[0].id) spanning_ = std::move(spanning);
  copies_.forget_cuts_before(cut.run);
  cursors_[0] = {cut.run, time, time};
  for (size_t point = 0; point < cursors_.size(); ++point) {
    PointLog& log = evidence_.logs[point];
    const PointLog::Past run = log.run_reaching(time);
    if (point > 0) {
      if (run.id >= cursors_[point].id) cursors_[point] = run;
      time = std::min(time, run.first);
    }
    new_runs_[point] = std::max(new_runs_[point], log.run_after(old_until));
    notebook_.tell_before(point, new_runs_[point]);
    log.forget_past_before(std::min(cursors_[point].id, run.id));  // The cursor may have gone to a new log.
  }
  earliest_ = std::max(earliest_, time);
  notebook_.told.forget_before(earliest_ - kClockError);
  for (PointLog& log : evidence_.logs) log.trouble.forget_before(earliest_ - kTroubleLingers);
  for (Differences& hop : evidence_.hops) hop.missing.forgotten_drops.forget_before(earliest_);
  return true;
}

Checkpoint ReplayPoint::checkpoint() const {
  const std::vector<Digest>& copies = spanning_.digests;
  const bool lists_all = copies.size() <= kMostSpanning;
  Checkpoint checkpoint{
      .settings_version = saved_.settings_version,
      .copies = {copies.begin(), lists_all ? copies.end() : copies.begin() + kMostSpanning},
      .copies_in_step = lists_all ? spanning_.in_step : 0,
      .doubted = notebook_.told.doubted(),
      .past_old_packets = saved_.past_old_packets || earliest_ > evidence_.old_packets_until};
  for (size_t point = 0; point < cursors_.size(); ++point) {
    const PointLog& log = evidence_.logs[point];
    const PointLog::Past& run = cursors_[point];
    const auto from_cursor = [&](RunId id) {
      return log.log_of(id) == log.log_of(run.id) ? std::max(run.id.number, id.number) : run.id.number;
    };
    Cursor& cursor = checkpoint.cursors.emplace_back(
        Cursor{log.log_of(run.id), run.id.number, from_cursor(new_runs_[point])});
    cursor.untold_run = std::max(cursor.new_run, from_cursor(notebook_.untold_from(point)));

    const Nanos begins = std::max(run.first, log.began_at(run.id));
    std::optional<Nanos> unsure = log.trouble.unsure_until(
        earliest_ - (log.restarted() || log.has_gap ? kLateLimit : kTroubleLingers), begins);
    if (point == 0 && !lists_all) unsure = begins + kStallLimit;
    if (unsure) cursor.unsure_until = on_own_clock(*unsure, log);
    cursor.had_gap = unsure && log.has_gap;
    save_debts(point, cursor);
    if (point < evidence_.hops.size()) {
      const PointLog::Seam seam = seam_of(point);
      save_seam(point, seam, cursor);
      save_losses(point, seam, cursor);
    }
    cursor.told = notebook_.told.halves(point);
    for (Half& half : cursor.told) {
      half.since = on_own_clock(half.since, log);
      half.until = on_own_clock(half.until, log);
    }
  }
  if (const Nanos time = notebook_.told.complete_from(); time > kLongAgo)
    checkpoint.told_more_until = on_own_clock(time, evidence_.logs[0]);
  return checkpoint;
}

void ReplayPoint::save_debts(size_t point, Cursor& cursor) const {
  using enum tap::Lapse::Kind;
  for (const tap::Lapse::Kind kind : {kOverflow, kSendFailed, kUnlogged}) {
    const size_t hop = Debt{.kind = kind}.hop(point);
    if (hop >= evidence_.hops.size()) continue;
    // A replay's claims reach back no further, though it knows the clocks less well.
    const Nanos from = cursors_[hop].first - kClockError;
    Debt debt = evidence_.logs[point].trouble.debt(kind, cursors_[hop].id, from, cursors_[0].id.life);
    if (debt.packets > 0) cursor.debts.push_back(std::move(debt));
  }
}

// A run does not wait for a slow hop, so its packets' arrivals may have been paired later. Those are as old
// as the ones that it took, so the seam reaches over them, and lists what lies between as free.
PointLog::Seam ReplayPoint::seam_of(size_t hop) const {
  PointLog::Seam seam = evidence_.logs[hop].seam_before(cursors_[hop].id);
  const MissingList& list = evidence_.hops[hop].missing;
  std::set<uint64_t> slow;
  for (uint64_t number = list.end(); number-- > list.begin();) {
    const Missing& missing = list[number];
    if (missing.sent_by + kLateLimit < earliest_) break;
    if (came_slowly(missing) && missing.found_place >= seam.below) slow.insert(missing.found_place);
  }
  std::vector<uint64_t> free;  // Their places, rising.
  for (const uint16_t back : seam.free | std::views::reverse) free.push_back(seam.below - back);
  for (const uint64_t place : slow) {
    if (place > seam.below && free.size() + (place - seam.below) >= kMostFreeBeforeSlow) break;
    if (place - (free.empty() ? seam.below : free.front()) >= UINT16_MAX) break;
    while (seam.below < place) free.push_back(seam.below++);
    ++seam.below;
  }
  seam.free.clear();
  for (const uint64_t place : free | std::views::reverse) seam.free.push_back(seam.below - place);
  return seam;
}

// Whether it was sent before its hop's cursor, and paired with its arrival after its run.
bool ReplayPoint::came_slowly(const Missing& missing) const {
  return missing.fate == Missing::Fate::kArrived && missing.run < cursors_[missing.hop].id &&
         missing.found_at > kLongAgo && missing.rejoined == missing.hop;
}

void ReplayPoint::save_seam(size_t hop, const PointLog::Seam& seam, Cursor& cursor) const {
  const uint64_t begins = evidence_.logs[hop + 1].seam_before(cursors_[hop + 1].id).place;
  cursor.in_step = seam.in_step;
  if (seam.below <= begins) return;
  cursor.old_below = seam.below - begins;
  cursor.but_for = seam.free;
  cursor.but_for_more = seam.more_free;
}

// Those that a replay may not find again. One that has turned up since is listed only if the replay will see
// it do so, or it would take the next copy for its arrival.
void ReplayPoint::save_losses(size_t hop, const PointLog::Seam& seam, Cursor& cursor) const {
  const MissingList& list = evidence_.hops[hop].missing;
  const PointLog& log = evidence_.logs[hop];
  Nanos forgotten_at = list.forgotten_at;
  ForgottenDrops forgotten = list.forgotten_drops;
  // A slow copy's arrival that the seam does not cover is one too many in a replay.
  const boost::unordered_flat_set<Digest> repeated(spanning_.digests.begin(), spanning_.digests.end());
  const auto is_left_free = [&](uint64_t place) {
    return place >= evidence_.logs[hop + 1].seam_before(cursors_[hop + 1].id).place &&
           (place >= seam.below || std::ranges::binary_search(seam.free, seam.below - place, std::less()));
  };
  const auto is_due = [&](const Missing& missing) {
    if (missing.due) return !missing.came_late_in || is_left_free(missing.found_place);
    return came_slowly(missing) && repeated.contains(evidence_.names.of(missing.digest)) &&
           is_left_free(missing.found_place);
  };
  for (uint64_t number = list.end(); number-- > list.begin();) {
    const Missing& missing = list[number];
    if (missing.sent_by + kLateLimit < earliest_) break;
    if (is_due(missing) && cursor.losses.size() < kMostSavedLosses)
      cursor.losses.push_back(
          {.digest = missing.digest, .sent_by = on_own_clock(missing.sent_by, log), .due = true});
    if (missing.due || missing.fate == Missing::Fate::kArrived ||
        (missing.run >= new_runs_[hop] && missing.sent > kLongAgo))
      continue;
    if (missing.came_late_in && *missing.came_late_in < new_runs_[hop + 1]) continue;
    if (missing.shed || (missing.excused && cursor.losses.size() >= kMostSavedExcused)) {
      if (missing.fate == Missing::Fate::kLost) forgotten_at = std::max(forgotten_at, missing.sent_by);
      continue;
    }
    if (cursor.losses.size() == kMostSavedLosses) {
      forgotten_at = std::max(forgotten_at, missing.sent_by);
      if (missing.accused) forgotten.add({missing.sent_by, 1});
      continue;
    }
    cursor.losses.push_back({missing.digest, on_own_clock(missing.sent_by, log),
                             missing.seen_below || missing.fate != Missing::Fate::kLost,
                             missing.excused && !missing.stood_in()});
  }
  std::ranges::reverse(cursor.losses);
  if (forgotten_at <= kLongAgo || forgotten_at + kLateLimit < earliest_) return;
  cursor.forgotten_at = on_own_clock(forgotten_at, log);
  cursor.forgotten_drops = forgotten.before(new_runs_[hop + 1]);
  for (Cursor::Drops& drops : cursor.forgotten_drops) drops.sent_by = on_own_clock(drops.sent_by, log);
}

}  // namespace cw::verify
