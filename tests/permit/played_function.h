#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/snapshot.h"
#include "lab/traffic/random.h"
#include "lab/traffic/rewrite.h"
#include "permit/interior.h"

// Frames for the tests of an Interior, and a function whose both sides they play.
namespace cw::packet::played {

using lab::Frame;
using lab::icmp_error;
using lab::kIpAt;
using lab::make_connection;
using lab::with_ends;
using lab::with_ip_id;
using lab::with_last_byte_flipped;
using enum TieKind;

inline const Connection kInner = make_connection(kTcp, "10.0.0.5", 40000, "198.51.100.9", 443);
inline const Connection kOuter = make_connection(kTcp, "203.0.113.1", 50000, "198.51.100.9", 443);

inline Connection udp(Connection ends) {
  ends.proto = kUdp;
  return ends;
}

inline Connection from_port(Connection ends, uint16_t port) {
  ends.src_port = port;
  return ends;
}

inline Bytes stream(size_t from, size_t size) {
  static const std::vector<uint8_t> kBytes = [] {
    std::vector<uint8_t> bytes(8000);
    for (size_t i = 0; i < bytes.size(); ++i) bytes[i] = lab::scramble(i, 1);
    return bytes;
  }();
  return Bytes(kBytes).subspan(from, size);
}

inline Frame segment(const Connection& ends, uint32_t from, size_t size, uint32_t offset = 0,
                     uint8_t flags = kTcpAck) {
  return lab::build_frame({.connection = ends,
                           .payload = stream(from, size),
                           .tcp_seq = 1000 + from + offset,
                           .tcp_ack = 77,
                           .tcp_flags = flags});
}

inline Frame reset(const Connection& ends, uint32_t seq, uint32_t ack = 0) {
  return lab::build_frame(
      {.connection = ends, .tcp_seq = seq, .tcp_ack = ack, .tcp_flags = kTcpRst | kTcpAck});
}

inline Frame with_mss(const Frame& frame, uint16_t mss) {
  return lab::rewritten(frame, [&](Frame& bytes) {
    bytes.insert(bytes.begin() + kIpAt + 40,
                 {2, 4, static_cast<uint8_t>(mss >> 8), static_cast<uint8_t>(mss)});
    bytes[kIpAt + 32] = 6 << 4;
    store_be16(&bytes[kIpAt + 2], bytes.size() - kIpAt);
  });
}

inline std::vector<Frame> fragments(const Connection& ends, size_t piece, uint16_t id = 9) {
  return lab::build_fragments({.connection = ends, .payload = stream(0, 4000), .ip_id = id}, piece);
}

// All that a tie says.
inline std::string text_of(const Interior::Tie& tie) {
  std::string text = fmt::format("kind {} lacks {} hint {} for {} doubt {} family {} like {} rejected {} {}",
                                 static_cast<int>(tie.kind), tie.lacks, tie.hint, tie.stands_for,
                                 tie.stays_in_doubt, tie.family, tie.like != nullptr ? tie.like->digest : 0,
                                 tie.rejected != nullptr ? tie.rejected->digest : 0, tie.surely_rejected);
  for (const auto* list : {&tie.entered, &tie.unfinished}) {
    text += ';';
    for (const Interior::Packet* each : *list)
      text += fmt::format(" {} {} {} {} {}", each->identity.digest, each->time, each->family, each->altered,
                          each->doubtful);
  }
  return text;
}

// In every test, an Interior that is restored from a snapshot must take the next step as the first one does.
struct Function {
  explicit Function(Permissions allowed) : Function(Interior::Settings{.allowed = allowed}) {}
  explicit Function(Interior::Settings settings)
      : callbacks{.is_gone = settings.is_gone, .timing_of = settings.timing_of},
        interior(Digester(Key{}), std::move(settings)) {}

  // Null for most steps of a long test.
  std::unique_ptr<Interior> successor() {
    ++steps;
    if (steps > 200 && !std::has_single_bit(steps)) return nullptr;
    auto restored = std::make_unique<Interior>(Digester(Key{}.derive("another")), callbacks);
    EXPECT_TRUE(restore_from(snapshot_of(interior), *restored));
    return restored;
  }

  Digest enter(const Frame& frame, Permissions denied = 0) {
    const auto copy = std::make_shared<Frame>(frame);
    const Digested packet = digester.digest(frame);
    const auto step = [&](Interior& into) {
      into.forget(now);
      return into.enter({copy, parse(*copy), packet.digest, packet, now, denied});
    };
    const std::unique_ptr<Interior> next = successor();
    const Digest family = step(interior);
    EXPECT_EQ(next ? step(*next) : family, family);
    return family;
  }
  Interior::Tie leave(const Frame& frame) {
    const auto step = [&](Interior& from) {
      return from.leave(parse(frame), digester.digest(frame).digest, now);
    };
    const std::unique_ptr<Interior> next = successor();
    Interior::Tie tie = step(interior);
    EXPECT_TRUE(!next || text_of(step(*next)) == text_of(tie)) << text_of(tie);
    return tie;
  }
  Interior::Tie pass(const Frame& in, const Frame& out) {
    enter(in);
    return leave(out);
  }

  // How many of the first have left whole, and how many of the second are not allowed.
  std::pair<size_t, size_t> recut(const std::vector<Frame>& in, const std::vector<Frame>& out) {
    for (const Frame& frame : in) enter(frame);
    std::pair<size_t, size_t> counts;
    for (const Frame& frame : out) {
      const Interior::Tie tie = leave(frame);
      const size_t altered = std::ranges::count(tie.entered, true, &Interior::Packet::altered);
      counts.first += std::ranges::count_if(
          tie.entered, [](const Interior::Packet* each) { return !each->altered && !each->doubtful; });
      counts.second += tie.kind == kUnknown || altered > 0;
    }
    return counts;
  }

  Digester digester{Key{}};
  Interior::Settings callbacks;
  size_t steps = 0;
  Interior interior;
  Nanos now = kSecond;
};

using Counts = std::pair<size_t, size_t>;

// It is neither allowed nor accused.
inline bool is_in_doubt(const Interior::Tie& tie) {
  return tie.kind == kForgotten || std::ranges::any_of(tie.entered, &Interior::Packet::doubtful);
}

inline bool is_allowed(const Interior::Tie& tie) {
  return (tie.kind == kSame || tie.kind == kChanged) && !is_in_doubt(tie) &&
         std::ranges::none_of(tie.entered, &Interior::Packet::altered);
}

}  // namespace cw::packet::played
