#pragma once

#include <optional>

#include "kernel/links.h"

namespace cw::kernel {

// Linux's count of the frames that an interface has received, or has sent. It counts them whatever hooks
// they passed. For what a veth sends it is the peer's, since a program can put frames straight into that.
struct LinkCounter {
  // Nothing if the interface has gone.
  static std::optional<LinkCounter> of(int interface, Point::Direction direction);

  struct Reading {
    uint64_t frames = 0;  // With those for which its ring had no room.
    uint64_t bytes = 0;
    std::optional<MacAddress> receiver;  // The address of a veth's far end, if that counts what it sends.

    Reading operator-(const Reading& earlier) const {
      return {frames - std::min(frames, earlier.frames), bytes - std::min(bytes, earlier.bytes)};
    }
  };
  std::optional<Reading> read() const;

  // No more than it read while the interface itself, in that direction, had these counts.
  Reading at(const LinkCounts& counts, Point::Direction direction) const;

  uint64_t most_packets_in_ring() const;

  struct Source {
    int interface = 0;
    std::optional<int32_t> space;  // The id of its network namespace, if that is another.
    Point::Direction direction = Point::Direction::kRx;

    bool operator==(const Source&) const = default;
  };

  Source source;
  bool exact = false;  // It counts nothing else, and lags only by the frames in its ring,
  uint32_t ring = 0;   // which has room for so many.
  bool whole = false;  // It counts a merged frame as the hook has it, and not perhaps as its packets.
  bool is_peers = false;
  bool is_running = false;  // The interface was, when this was made.
};

bool may_have_xdp(int interface);  // True unless Linux says that it has no such program.

}  // namespace cw::kernel
