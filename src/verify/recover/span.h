#pragma once

#include <memory>
#include <set>

#include "base/same_path.h"
#include "base/time.h"
#include "verify/recover/shape.h"

namespace cw::recover {

// One of a chain's settings, and what a verifier knows of when they were made. Times are on the timeline.
struct Change {
  // A chain's nodes hear of a change within this time, unless they are cut off. Nobody relies on it sooner.
  static constexpr Nanos kHeardWithin = kSecond;

  std::shared_ptr<const pb::Chain> chain;
  Nanos date = kLongAgo;        // As the wall clocks say, which may be wrong.
  Nanos made_after = kLongAgo;  // As the steady clock of a replica of group 0 says.
  Nanos vouched = kLongAgo;     // It had a lease on the settings before until then. A new owner had none.
  Nanos heard = kLongAgo;
  Nanos made_by = kForever;  // As the same steady clock says.
  bool follows = false;      // No instance can have joined and left since the last settings that it knows.

  // Whether a second clock agrees that it was made just before a tap heard of it, at this time.
  bool is_dated_by(Nanos tap_heard) const;

  // The same as not_before(), with no wall clock.
  Nanos surely_after(Nanos tap_heard) const { return std::max(vouched, std::min(made_after, tap_heard)); }

  // Nobody can rely on the settings before from then on, however late this verifier has heard.
  Nanos in_effect_by() const { return made_by < heard - kHeardWithin ? made_by + kHeardWithin : heard; }

  // The settings before were current until then. Without a tap's word give kForever.
  Nanos not_before(Nanos tap_heard) const;
};

// Settings that follow one another, and that one core goes through.
class Span {
 public:
  // A time for which an instance was listed.
  struct Stay {
    std::optional<Change> joined;  // Unless it was from the start.
    std::optional<Change> left;

    uint32_t first_list() const { return joined ? joined->chain->instances_version() : 0; }
  };

  Span(const pb::Chain& only);  // NOLINT(google-explicit-constructor)

  // Instances that had left by the `instances_version` `first_list` are no sources.
  Span(std::vector<Change> changes, uint32_t first_list);

  const std::vector<Change>& changes() const { return changes_; }
  uint32_t first_version() const { return changes_.front().chain->version(); }
  bool has_version(uint32_t version) const {
    return first_version() <= version && version <= chain_.version();
  }
  uint32_t first_list() const { return first_list_; }
  size_t points() const { return stages_.size(); }

  // The last settings, with the instances that have left listed too.
  const pb::Chain& chain() const { return chain_; }

  // Of one of that chain's sources, oldest first. There is at least one.
  const std::vector<Stay>& stays(decide::Source source) const {
    return stays_.at({stages_[source.point], source.instance});
  }

  // Whether packets may have passed that point at an instance that is no source.
  bool lacks_instances(size_t point) const { return incomplete_.contains(stages_[point]); }

 private:
  void add_leavers(const pb::Chain& earlier, int stage);
  void find_stays(const pb::Tap& tap, int stage);

  std::vector<Change> changes_;
  uint32_t first_list_;
  pb::Chain chain_;
  std::vector<int> stages_;                                      // By point.
  std::map<std::pair<int, uint32_t>, std::vector<Stay>> stays_;  // By stage and instance.
  std::set<int> incomplete_;                                     // Stages.
};

}  // namespace cw::recover
