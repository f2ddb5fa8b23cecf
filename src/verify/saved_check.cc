#include "verify/saved_check.h"

#include "verify/limits.h"

namespace cw::verify {

void SavedCheck::start(size_t point, const tap::LogStart& start, Nanos offset) {
  ends_[point] = {start.log, start.run, start.blocks, offset};
}

void SavedCheck::add(size_t point, std::span<const tap::Run> runs) {
  End& end = ends_[point];
  end.runs += runs.size();
  for (const tap::Run& run : runs) {
    if (const auto& round = run.manifest.round) end.blocks += round->blocks.size() + (round->pool ? 1 : 0);
  }
}

bool SavedCheck::is_ahead(const Mark& mark) const {
  const auto is_past_its_log = [&](const Mark& own) {
    const auto end = std::ranges::find(ends_, own.log, &End::log);
    return end != ends_.end() && own.next_block > end->blocks;
  };
  return is_past_its_log(mark) || std::ranges::any_of(mark.others, is_past_its_log);
}

bool SavedCheck::is_ahead(const Checkpoint& checkpoint, Nanos now) const {
  const std::vector<recover::Place::Point>& cursors = checkpoint.place.points;
  for (size_t point = 0; point < cursors.size(); ++point) {
    const recover::Place::Point& cursor = cursors[point];
    const auto end = std::ranges::find(ends_, cursor.last_log(), &End::log);
    if (end == ends_.end()) continue;
    const Nanos recorded =
        point < checkpoint.recorded_until.size() ? checkpoint.recorded_until[point] : kLongAgo;
    // A record may reach a few seconds ahead.
    const Nanos time = std::max(checkpoint.place.cursors_only ? kLongAgo : cursor.now, recorded);
    const uint64_t run = std::max(cursor.later_log != 0 ? 0 : cursor.run, cursor.next_run);
    if (run > end->runs || time > now - end->offset + kTroubleLingers) return true;
  }
  return false;
}

}  // namespace cw::verify
