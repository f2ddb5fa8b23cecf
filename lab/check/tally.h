#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "lab/check/histogram.h"

namespace cw::lab {

using Counts = std::map<std::string, uint64_t>;

// What the checker found, for any number of chains. Tallies merge with add_up().
struct Tally {
  // Over the measured time.
  uint64_t offered = 0;  // Packets sent to a tagger.
  uint64_t timely = 0;   // Those with a right clean or tampered verdict, read within 2 s.
  uint64_t connections = 0;
  uint64_t timely_connections = 0;  // Those of which every packet was timely.
  uint64_t chains = 0;              // Those that carried anything.
  uint64_t covered_chains = 0;      // Those with a timely coverage of 95% or more.
  uint64_t busy_chains = 0;         // The same two, for 50 packets a second or more.
  uint64_t covered_busy_chains = 0;
  double chain_coverage_sum = 0;
  Histogram added_delay;         // From the source to the first link, so two sockets are included.
  Histogram path_delay;          // From the first link to the sink.
  Histogram verdict_delay;       // From a block's last packet to its verdict being read.
  Histogram delay_from_first;    // The same from its first packet.
  Histogram fast_verdict_delay;  // From the last packet, on flows of 50 packets a second or more.
  uint64_t late_verdicts = 0;
  Counts outcomes;  // Packets, by "clean", "tampered" or the reason for being unverifiable.

  // For each second of an hour from the start of the measured time. A verdict counts in the second when its
  // block ended, and a packet in that when it was sent.
  std::vector<uint64_t> offered_by_second;
  std::vector<uint64_t> timely_by_second;  // With those that a wrong finding has since forfeited.
  std::vector<uint64_t> verdicts_by_second;
  std::vector<uint64_t> most_delay_ms_by_second;
  std::vector<uint64_t> late_by_second;
  std::vector<uint64_t> behind_by_second;  // Spells that reached into it.

  // Of the spells that began in it: the longest, and the last end.
  std::vector<uint64_t> most_behind_ms_by_second;
  std::vector<uint64_t> most_behind_until_ms_by_second;

  // Over the whole run.
  uint64_t blocks = 0;
  Counts tamperings;  // By kind. Packets that links lose are drops.
  Counts reported;    // Those found with the right kind, hop and connection.
  Counts excused;     // Those that a tap's trouble hid, or whose block has no verdict yet.
  Counts oddities;    // What breaks no promise, by name. See lab/README.md.
  uint64_t lost_by_taps = 0;
  uint64_t lost_by_lab = 0;
  uint64_t unjudged = 0;     // Packets still without a verdict, of which readers were warned.
  uint64_t shared_tags = 0;  // Packets in the flow of another connection with their tag.
  Histogram behind;          // Each spell for which a chain's reader was behind or cut off.
  Counts checked;            // What the second readers went through.
  Counts violations;         // Broken promises, by name. See lab/README.md.
  std::vector<std::string> examples;

  void violation(const std::string& name, const std::string& example, uint64_t count = 1);

  // Times count from the start of the measured time.
  void add_packet(Nanos sent, bool in_time);
  void add_timely(Nanos sent, uint64_t packets);  // That add_packet() has as not in time.
  void add_delay(Nanos block_end, Nanos delay, bool late);
  void add_behind(Nanos from, Nanos to);

  uint64_t wrong() const;
  uint64_t lost() const;  // Those of the violations that show a verdict to be missing.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Histogram, buckets)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tally, offered, timely, connections, timely_connections, chains,
                                   covered_chains, busy_chains, covered_busy_chains, chain_coverage_sum,
                                   added_delay, path_delay, verdict_delay, delay_from_first,
                                   fast_verdict_delay, late_verdicts, outcomes, offered_by_second,
                                   timely_by_second, verdicts_by_second, most_delay_ms_by_second,
                                   late_by_second, behind_by_second, most_behind_ms_by_second,
                                   most_behind_until_ms_by_second, blocks, tamperings, reported, excused,
                                   oddities, lost_by_taps, lost_by_lab, unjudged, shared_tags, behind,
                                   checked, violations, examples)

// Adds numbers, arrays and objects member by member. Of lists of text it keeps the first few, and within a
// member whose name begins with "most_", the greater numbers.
void add_up(nlohmann::json& total, const nlohmann::json& part);

uint64_t sum_of(const Counts& counts);

}  // namespace cw::lab
