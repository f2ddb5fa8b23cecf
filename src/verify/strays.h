#pragma once

#include <map>

#include "verify/checkpoint.h"

namespace cw::verify {

// The verdicts that are of no block, until they are given. What is alike and close in time shares one.
// Times are on the timeline.
class Strays {
 public:
  // Readers may have been told that the chain is complete up to `called_complete`.
  Strays(Nanos wall_offset, Nanos called_complete)
      : wall_offset_(wall_offset), called_complete_(called_complete) {}

  // From the timeline to the wall clock, to within `error`. The clocks may drift away from `at`.
  void set_wall_offset(Nanos offset, Nanos error = 0, std::optional<Nanos> at = std::nullopt);
  Nanos wall_offset() const { return wall_offset_; }
  bool has_taggers_clock() const { return has_taggers_clock_; }  // Until then it has the verifier's.
  Nanos wall_error(Nanos time) const;

  // A stray from before this is made to last until then, so that readers who have gone on still meet it.
  void note_complete(Nanos through) { called_complete_ = std::max(called_complete_, through); }

  // These give the notes of the verdict for something between two times.
  Notes& with_findings(Nanos from, Nanos to);
  Notes& with_doubt(Nanos from, Nanos to, Reason reason, const std::string& where);
  Notes& with_sends(Nanos from, Nanos to);

  // One that is whole and dated, and so due at once. Its wall clock may be another than today's.
  void add(Stray stray, std::optional<Nanos> wall_offset = std::nullopt);

  // The next of those that can get nothing more once all before `told_through` has been added.
  std::optional<Stray> take(Nanos told_through);

  bool empty() const { return waiting_.empty(); }
  Nanos complete_through() const;
  std::vector<Stray> save() const;

 private:
  enum class Sort : uint8_t { kWhole, kFindings, kDoubt, kSends };

  struct Key {
    Nanos due = kLongAgo;
    Sort sort = Sort::kWhole;
    Reason reason = Reason::kNone;
    std::string where;

    auto operator<=>(const Key&) const = default;
  };

  struct Waiting {
    Stray stray;
    Nanos from = kForever;
  };

  Notes& of(Key key, Nanos from, Nanos to);

  Nanos wall_offset_;
  bool has_taggers_clock_ = false;
  Nanos wall_error_ = 0;
  std::optional<Nanos> wall_known_at_;
  Nanos called_complete_;
  std::multimap<Key, Waiting> waiting_;
};

}  // namespace cw::verify
