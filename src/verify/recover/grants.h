#pragma once

#include "decide/core.h"
#include "verify/recover/span.h"

namespace cw::recover {

// Keeps a core's rules those of its time while permissions change. A function has a permission from when it
// may first have been given, until it has surely been withdrawn and what was inside has had its time to
// leave.
class Grants {
 public:
  void add(const Change& change);  // In order.

  // A tap's log of this version began then, on the timeline.
  void note_log(uint32_t version, Nanos since);

  // Sets the rules for the core's next tick, and returns the time until which they hold. The tagger's log has
  // been read through `read`.
  Nanos apply(decide::Core& core, Nanos read);

  // The version whose rules the core still needs.
  uint32_t oldest() const { return grants_.size() > 1 ? grants_.front().version : UINT32_MAX; }

  // When that function may begin to rely on permissions that its witness lacks under this version.
  Nanos outdated_at(uint32_t version, int function) const;

 private:
  struct Grant {
    Change change;
    uint32_t version = 0;  // The last with these permissions.
    decide::Chain shape;
    Nanos tap_heard = kForever;
  };

  std::vector<Grant> grants_;  // Oldest first. Each differs from the last.
  bool is_applied_ = false;
  std::map<std::pair<int, uint32_t>, Nanos> relied_on_;  // By function, and the version that gave it more.
};

}  // namespace cw::recover
