#pragma once

#include <utility>

#include "base/wire.h"
#include "tap/records.h"

namespace cw::tap {

inline constexpr size_t kSumBytes = 6;

// Writes or reads a sequence of runs, in pull_codec.cc's notation. Times are coded against
// `now`, and some fields against the run before, so a reader must see the runs that the writer did.
// Nothing is lost, provided that the runs keep the rules of records.h. A malformed run fails the Reader.
//
//   run        = var flags, var count, var (now - first), var (last - first), unhealthy?, u48 sum?,
//                u48 sum of envelopes?, u40 header?, ([absent], envelopes)?, u48 sum of contents?, ties?,
//                u24 marker?, [opened]?, arrivals?, round?, u32 seat?, [var step to a guest's seat]?,
//                [var place of a mixed block]?, u16 service?, waits?, var link talk?, aliases?, routed?,
//                [u56 unentered]?, marked?, headers?, sightings?
//   aliases    = var (count * 2 + whether by the former key too),
//                and by rising digest: u56 digest, u56 alias, u56 former alias?
//   routed     = the same count,
//                and by rising header: u40 header, u40 as on a routed link, u40 that by the former key?
//   unhealthy  = var count, then u32 sum of their digests unless they are all      never from a witness
//   absent     = var (packets skipped * 4 + health), u56 digest, u32 tag
//   sightings  = for each packet: var gap, u56 digest, u32 tag      gap * 4 + health if any is unhealthy
//                and then envelopes
//   envelopes  = for each stretch of packets with one envelope: var ((packets - 1) * 4 + change),
//                and by `change`:
//                0: nothing, as it is that of the stretch before last
//                1: u8 TTL, with the rest as before
//                2: var place among this list's headers, u16 rest
//                3: u40 new header and its two flags, u16 rest
//
// Flag bits 1 to 7 mark the sum, absent, marker, opened, round, sightings and unhealthy, and bit 10 the
// arrivals. Bit 9 marks a round as unfinished: it lists some of the blocks, and a later run has the rest and
// the pool. Bits 11 to 13 mark the sum of envelopes, the header, and the sum of contents. Bit 14 marks ties,
// and bits 15 and 16 a guest's seat and a carrier's guests. Bit 17 marks the count of link talk, and bit 18
// the blocks that hold two connections with one tag. Bit 20 marks the service of the pool's first packet
// (`src/tap/service_print.h`). Bit 21 marks two varints for each block, the pool's first: the microseconds
// that its first and last packets waited for a stalled tagger. Bit 19 marks aliases. Bit 23 marks unentered
// packets, by rising digest, and from edition 6 bit 24 the frames of tap/marked.h, and bit 25 the headers of
// tap/port_addresses.h. Bit 22 marks routed headers. On the way back, a packet may reach a tap by a plain
// link or a routed one, since a function need not select what it makes. The tap logs the plain envelope, and
// lists the other. Times are in microseconds, or with bit 0 the run's two are in milliseconds. A witness
// rounds its runs' times outward to that. A witness's sum is of the digests. In a manifest file a tagger's is
// of the tags, and only there while some connection has its own flow. A live tagger sends the sum of contents
// instead, which is of the digests and envelopes, and no marker.
//
//   opened     = u32 tag, zig flow step, var (block * 4 + has connection * 2), connection?
//   round      = var first number, var (pool block * 2 + has pool), closed?, [u32 tag, closed],
//                zig change of wall offset since the answer's last round
//   closed     = var packets, var (run's last - last), var (last - first)
//   arrivals   = u8 (levels * 16 + cell shift), u8 hold cells, var marks,
//                and until the run's packets are counted:
//                var (cells since the last * 4 + min(packets, 4) - 1), (var packets - 4)?
//   connection = u8 family, u8 protocol, source, destination, u16 source port, u16 destination port
//
//   details    = var count, then unless it is 0: u8 has former, var (now - first time), and for each packet:
//                var (back * 4 + health), var gap, u56 digest, (u32 tag, connection)?
//                and then envelopes, and with former names: u56 digest and u32 tag for each packet, envelopes
//
// `back` says how many packets earlier the same connection appeared. The tag and connection follow if it is
// 0.
class RunCodec {
 public:
  // With `legacy` it reads the runs of manifests 1 to 3, which it cannot write.
  explicit RunCodec(Nanos now, bool legacy = false) : now_(now), legacy_(legacy) {}

  void write(Writer& out, const Run& run);
  Run read(Reader& in);

  void write(Writer& out, const std::vector<Detail>& details) const;
  std::vector<Detail> read_details(Reader& in) const;

 private:
  void write(Writer& out, const Round& round, Nanos run_last);
  Round read_round(Reader& in, Nanos run_last);

  Nanos now_;
  bool legacy_;
  Nanos wall_offset_ = 0;
};

// Arithmetic that wraps, since a malformed message may hold any number.
constexpr int64_t wrapping_add(int64_t a, uint64_t b) { return static_cast<int64_t>(a + b); }
constexpr int64_t wrapping_sub(int64_t a, uint64_t b) { return static_cast<int64_t>(a - b); }

}  // namespace cw::tap
