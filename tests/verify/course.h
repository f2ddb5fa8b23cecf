#pragma once

#include "tap/records.h"
#include "tests/verify/history.h"

// What a history comes to: what each point logged, and each difference between one point and the next.
// All times are true ones.
namespace cw::verify::histories {

inline constexpr ChainId kChain = 7;

// A packet on its way.
struct Flight {
  size_t id = 0;      // The script's packets have their places in it.
  size_t origin = 0;  // The script's packet that it is, or came beside.
  char connection = 0;
  int contents = 0;
  Nanos time = 0;
  Envelope envelope = 0;
  Health health = Health::kHealthy;
  bool pristine = false;  // The tagger logged it, and no hop has harmed it.
  size_t next_point = 0;
};

// One packet too few or too many at the end of a hop.
struct Difference {
  enum class Cause : uint8_t {
    kDeed,
    kLateness,    // Beyond doubt past a limit.
    kNearlyLate,  // Perhaps past one.
    kTurningUp,   // The late packet's arrival.
    kTap,         // It was lost or not logged by a tap.
  };

  bool missing = false;
  size_t hop = 0;
  Cause cause = Cause::kDeed;
  Flight flight;     // As it entered the hop, or was put on it.
  size_t event = 0;  // The two halves of a modification or a reroute have the same one.
};

struct PointLapse {
  size_t point = 0;
  tap::Lapse lapse;
  std::optional<size_t> victim;  // The flight that it truly counts.
};

// The tap's log of these times is lost, and so are the details of all before.
struct Blindness {
  size_t tap = 0;
  Nanos from = 0;  // Its last poll.
  Nanos down = 0;
  Nanos to = 0;
};

struct Course {
  std::vector<std::vector<Flight>> logged;  // By point, in the order of its log.
  std::vector<Difference> differences;
  std::vector<PointLapse> lapses;
  std::optional<Blindness> blindness;
  std::vector<Nanos> last_moved;  // By origin: when a flight last reached a point.
};

Course run_course(const History& history);

Connection connection_of(char name);
Sighting sighting_of(const Flight& flight);

}  // namespace cw::verify::histories
