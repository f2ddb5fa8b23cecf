#pragma once

#include <linux/types.h>

// A chain's selectors (base/selector.h), as a kernel program tries them on a frame at a plain point.
namespace cw::kernel {

// A range of one field's values. Each value is two words, of which the first counts for more.
struct Term {
  enum Field : __u8 { kProtocol, kVlan, kPort, kAddress4, kAddress6 };
  enum Ends : __u8 { kSource = 1, kDestination = 2 };
  // What follows if this is its selector's last term, and all of those have fitted.
  // kMayExcept keeps the frame out of a tagger's log, but no tap's ring.
  enum Outcome : __u8 { kNone, kSelects, kExcepts, kMayExcept = 4 };

  __u64 least[2] = {};
  __u64 most[2] = {};
  Field field = kProtocol;
  __u8 ends = kSource | kDestination;  // Of which one must fit.
  Outcome outcome = kNone;
  __u8 handshake = 0;  // Its selector has that word too, which only a tagger's gate heeds.
  __u8 unused[4] = {};
};

struct TermsKey {
  __u32 slot = 0;
  __u32 back = 0;  // As its point's.
};

inline constexpr __u32 kMostTerms = 96;

struct Terms {
  __u32 count = 0;
  __u32 copies_while_room = 0;  // The tap has a use for frames that are left out.
  Term terms[kMostTerms];
};

}  // namespace cw::kernel
