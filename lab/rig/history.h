#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/verdict.h"
#include "packet/sighting.h"

namespace cw::lab {

// Exactly what happened in a simulated chain. Times are on the tagger's wall clock. Places count the taps
// from the tagger, which is 0.
struct History {
  struct Packet {
    Connection connection;
    Tag tag = 0;          // Connections whose tags collide share a flow.
    uint32_t serial = 0;  // A connection's packets with one serial are identical.
    Nanos departed = kForever;
    Nanos last_seen = 0;  // When it last reached a tap.
    uint8_t last_place = 0;
    bool blocked = false;
    bool renumbered = false;  // It has only its IP id to be known by, and a function may replace that.
    bool lost_by_tap = false;
    bool unlogged = false;  // It passed a tap that did not log it.
  };

  static constexpr size_t kNoPacket = SIZE_MAX;

  struct Act {
    Kind kind = Kind::kDrop;
    std::string where;
    Connection connection;
    Nanos time = 0;
    size_t packet = 0;        // For an injection, the one that it is a copy of, or kNoPacket.
    Nanos tagger_asleep = 0;  // For how long. Its blocks stay open meanwhile.
    size_t from = 0;          // The places between which it was done.
    size_t to = 0;
    // For an injection: whether any tap logged it, and whether the exit passed it on.
    bool logged = false;
    bool delivered = false;
    Nanos last_passed = 0;  // When a tap last passed it on.
    bool optional = false;  // A rerouted packet took so long to reappear that it may be told as dropped too.
    bool unlogged = false;  // An injection entered the first tap that it reached, and was not logged there.
  };

  // What a tap's lapse allows for, beyond the chain's untouched packets that it truly lost.
  struct Allowance {
    size_t place = 0;
    Nanos from = 0;
    Nanos to = 0;
    uint64_t packets = 0;
    bool unlogged = false;  // Such packets may also appear from nowhere.
    // The packet that it failed to send, if it is such a lapse. That explains a loss only on the link below.
    size_t unsent = kNoPacket;
    // The injection that it missed as that left its place, and that is then extra on the link below.
    size_t forgery = kNoPacket;

    bool operator==(const Allowance&) const = default;
  };

  std::vector<Packet> packets;
  std::vector<Act> acts;
  std::vector<Allowance> allowances;
  std::map<Connection, Connection> sent_as;  // By their names behind a NAT. Acts have the tagger's names.
  uint64_t policy_sends = 0;

  // A tap lost some of its log, or began a new one, within this time. That may cost a verifier all that it
  // has yet to read, so it reaches back to any deed whose verdict had not been saved by then.
  struct Blindness {
    static constexpr size_t kEveryPlace = SIZE_MAX;

    size_t place = kEveryPlace;
    Nanos from = kLongAgo;
    Nanos to = 0;
    bool is_restart = false;
  };
  std::vector<Blindness> blindness;

  // Of the taps at these places and between them, as far as a verdict that was saved then can plead it.
  Nanos last_blindness_at(size_t first, size_t last, Nanos saved) const {
    Nanos until = kLongAgo;
    for (const Blindness& each : blindness) {
      const bool is_there =
          each.place == Blindness::kEveryPlace || (each.place >= first && each.place <= last);
      if (is_there && each.from <= saved) until = std::max(until, each.to);
    }
    return until;
  }

  // A packet from a blind time may wait in a paused tap, and turn up behind it afterwards.
  struct Pause {
    size_t place = 0;
    Nanos from = 0;
    Nanos to = 0;
  };
  std::vector<Pause> pauses;  // In order.
};

}  // namespace cw::lab
