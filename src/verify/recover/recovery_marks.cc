// How a Recovery tells its MarkedFrames what the taps have marked, and what they may have missed, and how it
// answers the core from those and its PortDoubts.
#include <ranges>

#include "tap/marking.h"
#include "verify/recover/recovery.h"

namespace cw::recover {
namespace {

bool spares_it(const decide::Excuse& excuse) {
  return excuse.kind == decide::Excuse::kFree || excuse.kind == decide::Excuse::kDoubted;
}

decide::Excuse doubted_by(decide::Source tap) {
  return {decide::Excuse::kDoubted, Cause{tap, Reason::kTapBlind}.packed()};
}

}  // namespace

// A link may copy or answer what a port has sent unlogged.
bool Recovery::add_port_doubt(decide::Source source, const tap::Lapse& lapse, Bounds time) {
  if (!port_doubts_.add(source, lapse, time)) return false;
  if (source.point != 0 || lapse.kind == tap::Lapse::Kind::kMisaddressed) return true;
  const uint64_t packets = tap::is_boundless(lapse) ? Troubles::kAny : lapse.packets;
  marked_.add_unlogged(time, packets);
  marked_.add_hidden(time, packets);
  return true;
}

decide::Excuse Recovery::for_extra(int hop, const decide::Seen& exit, const decide::Names& names, Nanos now) {
  const decide::Excuse marked = marked_.for_extra(hop, exit, names.digest, now);
  const auto tap = spares_it(marked) ? std::nullopt : port_doubts_.take_extra(hop, exit, names.envelope);
  return tap ? doubted_by(*tap) : marked;
}

decide::Excuse Recovery::for_missing(int hop, const decide::Seen& entry, const decide::Names& names,
                                     Nanos now) {
  const decide::Excuse marked = marked_.for_missing(hop, entry, names.digest, now);
  const auto tap = spares_it(marked) ? std::nullopt : port_doubts_.take_missing(hop, entry, names.envelope);
  return tap ? doubted_by(*tap) : marked;
}

bool Recovery::would_excuse(int hop, decide::Source entry, const decide::Names& names) const {
  return marked_.would_excuse(hop, entry, names.digest) ||
         port_doubts_.may_excuse_missing(hop, names.envelope);
}

void Recovery::note_hidden(int hop, const decide::Seen& entry, const decide::Names& names, bool was_asked) {
  if (!was_asked) marked_.note_hidden(hop, entry, names.digest);
  // Switches and full queues lose packets all the time, and that pages nobody.
  const size_t function = hop | 1;
  if (function + 1 < may_drop_.size() && gaps_.is_in_kernel(function) && !may_drop_[function] &&
      !may_make_[function] && !has_switched_link_ && !queue_losses_.has_queues() &&
      !would_excuse(hop & ~1, entry.source, names))
    ++vanished_;
}

void Recovery::note_copy(int hop, const decide::Seen& entry) { marked_.note_copy(hop, entry); }

void Recovery::lose_unnamed(int hop, const decide::Seen& entries, uint32_t packets) {
  marked_.lose_unnamed(hop, entries, packets);
}

// A saved core has had gaps that a replay does not meet again.
void Recovery::begin_marks(decide::Core& core) {
  core.set_excuses(this);
  marked_.begin(core.now() - 2 * tap::kMaxRunTime - seam_error_);
  for (const Source& tagger : sources_ | std::views::take(taggers())) {
    if (!tagger.log.lives().empty()) marked_.add_unread(tagger.log.lives().front().since_at_most());
  }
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
    if (gap.kind != Gap::kUnlogged && gap.kind != Gap::kUnsent &&
        (gap.kind != Gap::kRefused || gap.source.point % 2 == 0))
      return;
    // The core passes over a share's entries, and so knows of none that a link has refused.
    if (!gap.shed.empty()) return marked_.add_hidden(time, Troubles::kAny);
    const bool is_blind =
        gap.count == Gap::kUnbounded && !gap.is_start && Cause::unpack(gap.cause).reason == Reason::kTapBlind;
    is_blind&& gap.source.point > 0 && !may_make_[gap.source.point - 1] ? marked_.add_blind(time)
                                                                        : marked_.add_hidden(time, gap.count);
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
  port_doubts_.advance(core.now());
  if (is_replaying()) return;
  if (std::ranges::count(output.doubts, decide::kOverCap, &decide::Doubt::cause) > 0)
    marked_.add_hidden({now_, core.now()}, Troubles::kAny);
  std::ranges::move(marked_.advance(core.now()), std::back_inserter(output.findings));
  if (const uint32_t frames = marked_.take_link_talk()) link_talk_.push_back({core.now(), frames});
}

}  // namespace cw::recover
