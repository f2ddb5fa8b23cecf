#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "base/verdict.h"

namespace cw::verify {

// A set of points of a chain, one bit each.
using Points = uint32_t;

// Something that befell a packet: tampering, or with an `excuse`, a difference that proves nothing.
struct Event {
  Kind kind = Kind::kDrop;
  Reason excuse = Reason::kNone;
  uint8_t point = 0;  // The tap at fault for an excuse; else the upstream end of the hop.
  Points missed = 0;  // For a reroute: the points that were watching and did not see the packet.
};

// All that is unusual about one packet.
struct Story {
  boost::container::small_vector<Event, 1> events;
  std::optional<Connection> connection;

  // For a ghost, how it reads unless a point further upstream turns out to have sent it. A ghost with no
  // arrival was made by a function that may send, or was let go late by one that may drop.
  std::optional<Event> arrival;
  Points missed = 0;
  bool of_no_block = false;       // It was let go late, or may be the altered form of an excused loss.
  Nanos stalled_from = kForever;  // When it was first seen, or a stall began that may have held it.
};

// The stories of a chain's packets in flight. Few packets have one, so a packet holds only a number.
class Stories {
 public:
  // Gives the packet a story if it has none. The reference lasts until the next call.
  Story& of(uint32_t& id) {
    while (id == 0) id = ++last_id_;
    return stories_[id];
  }

  Story take(uint32_t id) {
    Story story = std::move(stories_[id]);
    stories_.erase(id);
    return story;
  }

 private:
  boost::unordered_flat_map<uint32_t, Story> stories_;
  uint32_t last_id_ = 0;
};

}  // namespace cw::verify
