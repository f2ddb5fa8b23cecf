// How a Recovery tells its MarkedFrames what the taps have marked, and what they may have missed.
#include "tap/marking.h"
#include "verify/recover/recovery.h"

namespace cw::recover {

// A saved core has had gaps that a replay does not meet again.
void Recovery::begin_marks(decide::Core& core) {
  core.set_excuses(&marked_);
  marked_.begin(core.now() - 2 * tap::kMaxRunTime - seam_error_);
  const Nanos troubled_until = core.troubled_until();
  if (troubled_until >= core.now()) marked_.add_stall({kLongAgo, std::min(troubled_until, core.now())});
}

void Recovery::give_marks(Source& source) {
  const PointLog::Run& run = source.log.runs().front();
  for (const tap::Marked& frame : run.summary.marked)
    marked_.add(source.id, frame, bounds_of(source, frame.time, frame.time));
  if (stated_edition(version_of(source.log.lives()[run.id.life]).settings->edition()) < tap::kMarkingEdition)
    source.unmarked_until = source.latest;
}

void Recovery::give_troubles() {
  using decide::Gap;
  gaps_.for_each_waiting([&](const Gap& gap) {
    const Bounds time{gap.from, gap.to};
    if (gap.kind == Gap::kUnlogged && gap.source.point % 2 == 0) marked_.add_unlogged(time, gap.count);
    // What a function may have lost is no link's loss.
    if (gap.kind == Gap::kUnlogged || gap.kind == Gap::kUnsent ||
        (gap.kind == Gap::kRefused && gap.source.point % 2 == 1))
      marked_.add_hidden(time, gap.count);
  });
}

bool Recovery::is_unmarked(const decide::Seen& seen) const {
  const std::optional<size_t> index = index_of(seen.source);
  return index && seen.lo <= sources_[*index].unmarked_until;
}

// A node of edition 5 could not read them, and needs none.
Answers::Saved Recovery::saved_answers(Nanos now) const {
  if (stated_edition(versions_.back().settings->edition()) < tap::kMarkingEdition) return {};
  return marked_.answers().save(now);
}

void Recovery::add_unanswered(const decide::Core& core, decide::Output& output) {
  if (is_replaying()) return;
  if (std::ranges::count(output.doubts, decide::kOverCap, &decide::Doubt::cause) > 0)
    marked_.add_hidden({now_, core.now()}, Troubles::kAny);
  std::ranges::move(marked_.advance(core.now()), std::back_inserter(output.findings));
  if (const uint32_t frames = marked_.take_link_talk()) link_talk_.push_back({core.now(), frames});
}

}  // namespace cw::recover
