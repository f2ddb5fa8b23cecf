#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "verify/recover/point_log.h"

namespace cw::verify {

using recover::Bounds;

// A packet as it passed one point.
struct Passage {
  Digest digest = 0;
  Tag tag = 0;
  Bounds bounds;
  Nanos time = 0;   // The likeliest.
  Nanos clock = 0;  // Its capture's own.
};

// The packets that have entered one hop and have yet to leave it, by their class at that hop. No packet
// leaves before it entered, which bounds an exit that has overtaken others.
class Inside {
 public:
  struct Entry : Bounds {
    Nanos time = 0;
    Nanos clock = 0;
  };

  // Neither bound falls from one call to the next.
  void enter(uint64_t name, Entry entry);

  // Lets out the oldest of that class that entered at `since` or later, unless that was after `until`.
  std::optional<Entry> leave(uint64_t name, Nanos since, Nanos until);

  // Makes known to leave() what may have entered by `until`, and forgets what did before `since`.
  void advance(Nanos since, Nanos until);

 private:
  struct Entries {
    boost::container::small_vector<Entry, 1> all;
    size_t gone = 0;  // From the front.
  };

  std::deque<std::pair<uint64_t, Entry>> coming_;
  boost::unordered_flat_map<uint64_t, Entries> classes_;
  size_t until_sweep_ = 0;
};

}  // namespace cw::verify
