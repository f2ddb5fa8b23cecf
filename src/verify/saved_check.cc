#include "verify/saved_check.h"

#include "verify/limits.h"

namespace cw::verify {

void SavedCheck::start(size_t point, const tap::LogStart& start, Nanos now) {
  ends_[point] = {start.log, start.run, start.blocks, now};
}

void SavedCheck::add(size_t point, std::span<const tap::Run> runs) {
  End& end = ends_[point];
  end.runs += runs.size();
  for (const tap::Run& run : runs) {
    if (const auto& round = run.manifest.round) end.blocks += round->blocks.size() + (round->pool ? 1 : 0);
  }
}

bool SavedCheck::is_ahead(const Mark& mark) const {
  return mark.log == ends_.front().log && mark.next_block > ends_.front().blocks;
}

bool SavedCheck::is_ahead(const Checkpoint& checkpoint) const {
  for (size_t point = 0; point < std::min(ends_.size(), checkpoint.cursors.size()); ++point) {
    const Cursor& cursor = checkpoint.cursors[point];
    const End& end = ends_[point];
    // A doubt may reach a few seconds ahead.
    const Nanos time = std::max(cursor.unsure_until, cursor.recorded_until).value_or(kLongAgo);
    const uint64_t runs =
        point == 0 ? cursor.new_run : cursor.untold_run;  // The tagger's strays are of no run.
    const bool ahead = runs > end.runs || time > end.time + kTroubleLingers;
    if (cursor.log == end.log && ahead) return true;
  }
  return false;
}

}  // namespace cw::verify
