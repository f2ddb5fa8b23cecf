#pragma once

#include "decide/output.h"

namespace cw::decide {

// What the caller knows of one packet that is missing or extra, from outside the counts.
struct Excuse {
  enum Kind : uint8_t {
    kNone,
    kFree,          // It is the hop's own to make or to keep. Nothing is put out.
    kDoubted,       // It is put out as if a gap with this cause had hidden it.
    kLabelled,      // It is told, and its finding has this cause as its label.
    kLabelledCopy,  // The same, but not if a link above has lost the packet that it copies.
  };

  Kind kind = kNone;
  Cause cause = 0;  // Under 2^24.
};

// A core asks once about each such packet, as soon as it is proven missing or extra, and before it counts it
// in any flood. `now` is its present, up to which all logs have been added. A half keeps the answer, also
// when the core is saved.
class Excuses {
 public:
  virtual ~Excuses() = default;

  virtual Excuse for_extra(int hop, const Seen& exit, const Names& names, Nanos now) = 0;
  virtual Excuse for_missing(int hop, const Seen& entry, const Names& names, Nanos now) = 0;
  // An entry is overdue, and may have left unlogged. Unless `was_asked`, for_missing() has not had it.
  virtual void note_hidden(int hop, const Seen& entry, const Names& names, bool was_asked) = 0;
  // One of identical entries that have not all come out. While more of them follow, none may be proven
  // missing.
  virtual void note_copy(int hop, const Seen& entry) = 0;

  // A checkpoint may keep a hop's entries only by their number. It leaves out those that would have an
  // excuse, and the next core says how many of the rest were lost.
  virtual bool would_excuse(int hop, Source entry, const Names& names) const = 0;
  virtual void lose_unnamed(int hop, const Seen& entries, uint32_t packets) = 0;
};

}  // namespace cw::decide
