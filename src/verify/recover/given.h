#pragma once

#include <map>

#include "base/prefetch_objects.h"
#include "decide/core.h"
#include "permit/recent_table.h"
#include "verify/recover/passed_services.h"
#include "verify/recover/point_log.h"

namespace cw::recover {

// What the core has been given of one source's log. It leads from the core's places and times back to the
// runs, so that a checkpoint can say where to go on, and a finding which connection it is about.
class Given {
 public:
  struct Run {
    RunId id;
    Bounds bounds;
    decide::Place place = 0;  // Of its first sighting, and after its last.
    decide::Place end = 0;
    Nanos offset = 0;  // From its tap's clock to the timeline, at the least.
    PointLog::Asked for_names = PointLog::Asked::kNot;
    PointLog::Asked for_services = PointLog::Asked::kNot;  // kGone if it is left out of the sample.
  };

  void add(const Run& run) { runs_.push(run); }
  void prefetch() const { prefetch_ends(runs_); }
  void forget_before(Nanos time);
  void forget_before(RunId id);

  // Each gives the first such run, or null if that is yet to be given: one that is not wholly in a core which
  // has taken so many sightings by `now`; one that may have a packet of `time` or later; one from `id` on.
  const Run* first_not_in(decide::Place taken, Nanos now) const;
  const Run* reaching(Nanos time) const;
  const Run* from(RunId id) const;
  const Run* holding(decide::Place place) const;  // Null if it is forgotten.

  void remember(const tap::Detail& packet, Nanos time);

  // As Recovery::name().
  std::optional<std::optional<Connection>> name(Tag tag, Bounds time, PointLog& log);
  void answer(const tap::Evidence& evidence, const PointLog& log);

  // Fetches the runs from that time on for services(). Returns when the first begins that is still awaited.
  Nanos survey(Nanos from, PointLog& log);
  PassedServices& services() { return services_; }

  // Forgets all connections, unless one was remembered at that time or later.
  void forget_names_before(Nanos time);
  size_t names_bytes() const { return connections_.bytes(); }
  size_t bytes() const { return 2 * runs_.size() * sizeof(Run) + names_bytes() + services_.bytes(); }

 private:
  void pop();
  // Asks the first few runs that reach one time, and have begun by the other.
  std::optional<std::optional<Connection>> name_in_runs(Tag tag, Nanos reached, Nanos begun_by,
                                                        PointLog& log);

  verify::Fifo<Run> runs_;
  PassedServices services_;
  // What name() has asked for. It lasts as long as its run, since answers about a long backlog come at once.
  std::map<std::pair<RunId, Tag>, std::optional<Connection>> wanted_;
  packet::RecentTable<Connection> connections_{decide::kStallLimit};  // By their tags.
  Nanos remembered_at_ = kForever;                                    // The latest of those, if there is any.
};

}  // namespace cw::recover
