#pragma once

#include <span>

#include "verify/checkpoint.h"

namespace cw::verify {

// A chain's settings, from the oldest that its saved checkpoint needs. Every replay plays them in order.
class SettingsHistory {
 public:
  // On the timeline, but for `wall`.
  struct Moment {
    Nanos now;
    Nanos wall;
    Nanos lease_end;  // On the settings that it had.
  };

  // Takes what group 0 says, oldest first, and returns whether there is a change in it.
  bool learn(std::span<const pb::Chain> earlier, const pb::Chain& latest, Moment moment);

  // No replay will begin before this.
  void forget_before(const Checkpoint& saved);
  bool has_earlier() const { return changes_.size() > 1; }

  // What a replay from this checkpoint and mark goes through, up to the next change of path. The logs of
  // versions up to `finished` are not read again, unless there are no others.
  recover::Span span_from(const Checkpoint& saved, const Mark& mark, uint32_t finished) const;

  // Once the chain is removed, unless group 0 was of edition 5 and gave that no date.
  const std::optional<recover::Change>& removal() const { return removal_; }

  const recover::Change* after(const pb::Chain& settings) const;  // Null for the latest.

 private:
  using Changes = std::vector<recover::Change>;

  bool add(const pb::Chain& settings, Moment moment);
  Changes::const_iterator first_needed(const Checkpoint& saved) const;

  Changes changes_;
  std::optional<recover::Change> removal_;
};

}  // namespace cw::verify
