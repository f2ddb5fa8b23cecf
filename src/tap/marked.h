#pragma once

#include <vector>

#include "base/wire.h"
#include "packet/sighting.h"

namespace cw::tap {

// A frame that an honest link may make, copy, change or discard. A verifier sees no headers, so from edition
// 6 each tap that sees such a frame says what it is. src/verify/recover/README.md has what each kind excuses.
struct Marked {
  enum class Kind : uint8_t {
    kGroup,          // Sent to a group. `about` tells it from the same packet after a router.
    kElsewhere,      // Addressed past its next stage, or to everyone though its packet is for one host.
    kUnforwardable,  // From nobody, to an address for one link, or with a broken IP header.
    kSwitchs,        // A router's advertisement or redirect, or an exit's copy of a frame for another.
    kTalk,           // ARP or its IPv6 kin, where those are logged.
    kAnswer,         // An error, reset or echo. `about` is the tag that it answers, or kAnyConnection.
    kExpiry,         // The same, if it says that a TTL has run out.
  };

  // For kElsewhere, `about` has a bit for each stage that takes its address.
  struct Name {
    Digest digest = 0;
    uint64_t about = 0;

    bool operator==(const Name&) const = default;
  };

  // An error about a tunnel's packet may quote too little to show the connection inside.
  static constexpr uint64_t kAnyConnection = uint64_t{1} << 32;

  Kind kind = Kind::kGroup;
  uint16_t point = 0;  // Which of its tap's points or ports it passed.
  Nanos time = 0;
  Name own;
  Name former;  // By the key before, or zeros.

  bool operator==(const Marked&) const = default;
};

// In pull_codec.cc's notation. Times are in microseconds, and the first counts from `now`.
//
//   marked = [var (point * 16 + has former * 8 + kind), zig (time before - time), name, former name?]
//   name   = u56 digest, var about
void write_marked(Writer& out, const std::vector<Marked>& frames, Nanos now);
std::vector<Marked> read_marked(Reader& in, Nanos now);

}  // namespace cw::tap
