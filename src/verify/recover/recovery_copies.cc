// What a Recovery does for a guest with a port at several instances of the exit. Its core labels the copies
// that the switch makes, and vouches for no packet that only an unread port has had.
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

void Recovery::doubt_unread() {
  if (!unread_ports_.is_wanted()) return;
  const uint8_t point = sources_.back().id.point;
  Nanos complete = kForever;
  for (const Source& source : sources_) {
    if (source.id.point == point) complete = std::min(complete, source.log.cursor_time());
  }
  for (const auto& [instance, time] : unread_ports_.weigh(complete, port_doubts_))
    gaps_.add_unsent({point, instance}, time, Reason::kMisaddressed);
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
