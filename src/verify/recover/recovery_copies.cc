// How a Recovery has its core label the copies that a switch gives to several instances of the exit.
#include "decide/half.h"
#include "verify/recover/recovery.h"

namespace cw::recover {

// A label is saved with its packet. A replay reads the exits' last seconds again, for the copies still to
// come.
void Recovery::begin_copies(decide::Core& core) {
  if (!exit_copies_.is_wanted()) return;
  core.set_copy_label(std::bind_front(&Recovery::label_of_copy, this));
  const Place& saved = options_.saved;
  for (size_t index = 0; index < saved.points.size() && !saved.cursors_only; ++index) {
    const Place::Point& point = saved.points[index];
    if (saved.source(index).point != sources_.back().id.point || point.written_off) continue;
    const Source* exit = find(saved.source(index));
    const tap::LogStart* start = exit != nullptr ? &exit->log.lives().front().start : nullptr;
    lacks_saved_exits_ |= start == nullptr || start->log != point.log || start->run > point.run;
  }
}

void Recovery::note_copies(const Source& exit) {
  if (!exit_copies_.is_wanted()) return;
  const PointLog::Run& run = exit.log.runs().front();
  const bool by_former = exit.keys[run.id.life].own != renamer_.key();
  for (size_t index = 0; const Sighting& packet : run.summary.sightings) {
    const Bounds time = bounds_of(exit, packet.time, packet.time);
    exit_copies_.add(exit.id.instance, {packet.digest, packet.envelope, packet.health}, time);
    if (!by_former) continue;
    const tap::KeyedName& former = *run.details[index++].former;
    exit_copies_.add(exit.id.instance, {former.digest, former.envelope, packet.health}, time);
  }
}

decide::Excuse Recovery::label_of_copy(const decide::Half& extra, Nanos now) {
  const decide::Seen& seen = extra.seen;
  const Digest digest = extra.names.digest;
  // One that was given up for lost may be the packet itself, and leaves the copy to its twin.
  const bool is_copy = extra.was_lost ? exit_copies_.has(digest, now) : exit_copies_.take(digest, now);
  // Only the saved core may have had it or its twin, and that keeps no pairs.
  const bool may_be_copy = lacks_saved_exits_ && !extra.near_gap &&
                           seen.lo <= start_ + seam_error_ + decide::kLookAhead + ExitCopies::kWindow;
  if ((!is_copy && !may_be_copy) || marked_.allows_copies(seen.source, digest, now)) return {};
  return {decide::Excuse::kLabelledCopy, Cause{seen.source, Reason::kMisaddressed}.packed()};
}

}  // namespace cw::recover
