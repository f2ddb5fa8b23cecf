#pragma once

#include "base/permissions.h"
#include "decide/core.h"
#include "verify/recover/place.h"
#include "verify/recover/point_log.h"
#include "verify/recover/span.h"

namespace cw::recover {

// Keeps a core's rules those of its time while permissions change. A packet is judged by the permissions
// under which it entered its function. One holds from when it may first have been given until it has surely
// been withdrawn.
class Grants {
 public:
  void add(const Change& change);  // In order.

  // A tap's log of this version began then, on the timeline.
  void note_log(uint32_t version, Nanos since);

  // A replay does not read again the logs that dated the changes. `now` is the saved core's present.
  Place::Granting save(Nanos now) const;
  void resume(const Place::Granting& saved, Nanos now);
  bool has_passed_all() const { return grants_.size() == 1; }

  // Whether nothing should be judged as yet. The taggers' logs have been read through `read`.
  bool awaits_date(Nanos read) const;

  // Sets the rules for the core's next tick, and returns the time until which they hold.
  Nanos apply(decide::Core& core);

  // For a count, which applies no rules and so passes no grant.
  void date_for_witnesses();
  bool may_have_held(int hop, bool decide::Rules::* permission, Bounds entered) const;

  // A function got or lost `may_drop` or `may_send` at some moment of a long time. The core allows it
  // throughout.
  struct Undated {
    int hop = 0;
    Bounds time;
    bool drops = false;
    bool sends = false;
  };
  std::vector<Undated> take_undated() { return std::exchange(undated_, {}); }

  // Whether that function is getting or losing Rules::rewrites at about this time.
  bool changes_names(int hop, Nanos time) const;

  struct News {
    struct Part {
      Permissions permissions = 0;
      Nanos from = kForever;
    };
    Part gained;  // The function may rely on these.
    Part lost;    // It may no longer.
  };
  // What that function's witness does not know at this time, if it has this version.
  News unheard_of(uint32_t version, int function, Nanos time) const;

  // This version lacks that permission. Returns until when what entered under it may leave with its use.
  Nanos holds_until(uint32_t version, int function, Permissions permission) const;

 private:
  struct Grant {
    Change change;
    uint32_t version = 0;  // The last with these permissions.
    decide::Chain shape;
    Nanos tap_heard = kForever;
    bool has_begun = false;

    // It was made between these times.
    Nanos earliest() const { return change.not_before(tap_heard); }
    Nanos latest() const { return std::min(tap_heard, change.heard); }
  };

  void note_for_witnesses(const Grant& before, const Grant& grant);
  void note_if_undated(const Grant& before, const Grant& grant);
  decide::Rules rules_of(int hop, size_t end, Nanos time) const;  // The grants before `end` have begun.

  std::vector<Grant> grants_;  // Oldest first. Each differs from the last.
  std::vector<Undated> undated_;
  bool is_applied_ = false;
  std::map<std::pair<int, uint32_t>, News> news_;  // By function and version.
};

}  // namespace cw::recover
