#pragma once

#include <functional>
#include <vector>

#include "base/point.h"
#include "os/udp.h"

namespace cw::kernel {

// The programs that an interface runs before its tc filters, from Linux 6.6. They need no qdisc. No netlink
// message tells of a change to them, and each change waits some milliseconds for the kernel's readers.
struct Tcx {
  struct List {
    std::vector<uint32_t> programs;  // The kernel's ids, in the order in which they run.
    uint64_t revision = 0;

    // Whether it has changed more often since then than the two lists show, as when a program came and went.
    bool hides_changes_since(const List& earlier) const;

    bool operator==(const List&) const = default;
  };

  // A new program goes behind the last of which this is true, or first.
  using RunsEarlier = std::function<bool(uint32_t program)>;

  int interface = 0;
  Point::Direction direction = Point::Direction::kRx;

  static List untouched() { return {.revision = 1}; }

  List list() const;  // Empty if the kernel has no tcx, or the interface has gone.
  bool has(uint32_t program) const;

  // These set errno if they fail. The first outlives the process, and the second lasts as long as its
  // descriptor. They ask for the list only if it is not as `presumed`.
  bool attach(int function, const RunsEarlier& runs_earlier, const List& presumed = untouched()) const;
  io::Descriptor link(int function, const RunsEarlier& runs_earlier,
                      const List& presumed = untouched()) const;

  // Puts a function in the place of one that attach() put there, in one step. Both are descriptors.
  bool replace(int former, int function) const;

  // Undoes attach(), in any process. It does nothing if the program is not there.
  void detach(uint32_t program) const;
};

// Only an administrator may ask the kernel whose a program is. So a tap tells the others of its network
// namespace the priority of each of its own, by the name of a socket, for as long as it keeps that open.
io::Descriptor announce_priority(uint32_t program, uint16_t priority);
bool has_priority_below(uint32_t program, uint16_t priority);
inline constexpr uint16_t kLastOfTaps = 3;
inline constexpr uint16_t kSecondOfTagger = 4;  // It is only ever attached, and never put in another's place.
inline bool is_of_a_tap(uint32_t program) { return has_priority_below(program, kLastOfTaps + 1); }

}  // namespace cw::kernel
