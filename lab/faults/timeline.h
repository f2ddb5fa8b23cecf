#pragma once

#include <map>
#include <mutex>
#include <set>

#include "lab/live/follower.h"

namespace cw::lab {

// What one fault cost. Each is the worst over the chains.
struct Impact {
  Nanos recovery = 0;      // From the fault's mark until packets and verdicts flow, and no reader is behind.
  Nanos traffic_gap = 0;   // The longest that a probe delivered nothing.
  Nanos verdict_gap = 0;   // The longest that none of a server's chains got a verdict.
  Nanos behind = 0;        // The longest that a reader was behind or cut off.
  Nanos untold = 0;        // The longest that a block was without its verdict before its reader was warned.
  Nanos others_delay = 0;  // The slowest verdict on a chain that the fault did not touch.

  void take_worst(const Impact& other);
};

// When packets, verdicts and warnings arrived. It reads no clock, and may be called from any thread.
class Timeline {
 public:
  // Before anything is heard.
  void add_chain(const std::string& name, size_t server, bool probe);

  void hear(const std::string& chain, const Heard& heard);
  void delivered(const std::string& probe, Nanos sent, Nanos arrived);

  // Whether every probe has delivered a packet that was sent after `time`.
  bool traffic_flows_since(Nanos time) const;

  // The same, each also has a verdict on such a packet, and no reader is behind. Else says what is missing.
  Status recovered_since(Nanos time) const;

  // Of a fault from `start` to `end`, whose recovery counts from `mark`.
  Impact impact(Nanos start, Nanos mark, Nanos end, const std::set<std::string>& touched) const;

 private:
  struct Span {
    Nanos from = 0;
    Nanos to = kForever;
  };

  struct Chain {
    size_t server = 0;
    bool probe = false;
    std::vector<Span> packets;   // From being sent to being delivered; by `to`.
    std::vector<Span> verdicts;  // From the block's last packet to being read; by `to`.
    std::vector<Span> behind;
    std::vector<Span> lapsed;  // The reader knew it from the age of its last status alone.
    Nanos lapses = kForever;
    Nanos judged_through = kLongAgo;
  };

  static Nanos longest_gap(const std::vector<Span>& events, Nanos start, Nanos end);
  static Nanos first_after(const std::vector<Span>& events, Nanos time);
  static Nanos untold(const Chain& chain, const Span& verdict);

  mutable std::mutex mutex_;
  std::map<std::string, Chain> chains_;
  std::map<size_t, std::vector<Span>> verdicts_by_server_;
};

}  // namespace cw::lab
