#include "verify/unlogged_spells.h"

#include "tap/log.h"

namespace cw::verify {
namespace {

constexpr Nanos kOneRecord = 500 * kMillisecond;

}  // namespace

void UnloggedSpells::add(size_t point, const tap::Lapse& lapse, Nanos offset) {
  const bool unwatched = tap::spoils_its_time(lapse);
  // What a capture file lacks shows in its own summary.
  if (began_ <= kLongAgo || (!unwatched && lapse.kind != tap::Lapse::Kind::kUnlogged)) return;
  waiting_.push_back({static_cast<uint8_t>(point), lapse.from, lapse.to, offset,
                      unwatched ? Reason::kTapBlind : Reason::kTapOverflow});
}

void UnloggedSpells::advance(const Checkpoint& saved) {
  for (Spell& spell : waiting_) {
    const PointLog& log = evidence_.logs[spell.point];
    const Cursor& cursor = saved.cursors[spell.point];
    // What is earlier than the log's first run has been told of, or lies in a time whose log is lost.
    Nanos told_until = log.began_at(log.first_life()) - spell.offset;
    const bool same_clock = cursor.log == log.log_of(log.first_life()) && spell.from + spell.offset < began_;
    if (cursor.recorded_until && same_clock) told_until = std::max(told_until, *cursor.recorded_until);
    if (spell.to <= told_until) continue;
    spell.from = std::max(spell.from, told_until);
    note(spell);
  }
  waiting_.clear();
}

void UnloggedSpells::note(const Spell& spell) {
  Point& point = points_[spell.point];
  pass_told(point);
  const Nanos ends = tap::ceil_to(spell.to, kOneRecord);
  if (point.untold.empty() || tap::ceil_to(point.untold.back().to, kOneRecord) != ends)
    point.untold.push({.closes = ends + spell.offset});

  // It stands among the tagger's strays, since those come from no run.
  Record& record = point.untold.back();
  const Home home =
      notebook_.stray_home(0, {}, record.closes, spell.from + spell.offset, spell.to + spell.offset);
  notebook_.of(home).add({.reason = spell.reason, .where = spell.point}, std::nullopt);
  const PointLog& log = evidence_.logs[spell.point];
  record = {home.serial, log.log_of(log.next_id()), std::max(record.to, spell.to), record.closes};
}

void UnloggedSpells::pass_told(Point& point) {
  for (; !point.untold.empty() && notebook_.find(point.untold.front().serial) == nullptr; point.untold.pop())
    point.told = point.untold.front();
}

void UnloggedSpells::save(const Checkpoint& saved, Checkpoint& checkpoint) {
  for (size_t place = 0; place < points_.size(); ++place) {
    Point& point = points_[place];
    pass_told(point);
    Cursor& cursor = checkpoint.cursors[place];
    if (cursor.log == saved.cursors[place].log) cursor.recorded_until = saved.cursors[place].recorded_until;
    if (cursor.log == point.told.log) cursor.recorded_until = point.told.to;
  }
}

}  // namespace cw::verify
