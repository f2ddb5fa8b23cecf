#pragma once

#include "lab/check/tally.h"
#include "lab/live/time_spent.h"

namespace cw::lab {

// What ChainWitness's processes and kernel programs used.
struct Costs {
  std::map<std::string, double> cpu_seconds;       // By role, in user and kernel mode, or by "role_programs".
  std::map<std::string, double> sent_bytes;        // By "role/kind", before TLS.
  std::map<std::string, double> wire_bytes;        // By "local" or "remote", with TLS.
  double feed_bytes = 0;                           // The exits' sightings, which are among both.
  std::map<std::string, double> most_cpu_seconds;  // Of one node, by role.
  Counts most_files;                               // Open at once in one node, connections included.
  double held_packets = 0;                         // By taggers.
  std::map<std::string, Totals> accounts;          // By role, and those of the "machine".
  std::map<std::string, Totals> delays;            // The verifiers' histograms, by phase.
  std::map<std::string, std::vector<double>> cpu_by_second;  // Of the processes, by role.

  // No figure for the product includes these. Each holds the one before.
  double station_cpu_seconds =
      0;  // The lab's threads that move packets, with any kernel program that they set off.
  double lab_cpu_seconds = 0;
  double machine_cpu_seconds = 0;
};

// The outcome of an experiment on one host or many. Summaries merge with add_up().
struct Summary {
  uint64_t hosts = 0;
  double host_seconds = 0;  // Of measured time.
  Tally local;              // The chains that have all their hops on one machine.
  Tally spread;
  Tally severed;   // Spread chains that had a tap on a machine which was lost.
  Tally flooding;  // Chains that have a flood, which `local` leaves out.

  uint64_t shed = 0;
  Histogram lateness;
  uint64_t link_packets = 0;  // What the first links sent, and in how many messages.
  uint64_t link_messages = 0;
  Costs costs;

  void add(const Summary& other);

  // Of the severed chains, only the violations count.
  Tally all() const;

  // No promise was broken, and every packet got a verdict.
  bool right() const;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Costs, cpu_seconds, sent_bytes, wire_bytes, feed_bytes, most_cpu_seconds,
                                   most_files, held_packets, accounts, delays, cpu_by_second,
                                   station_cpu_seconds, lab_cpu_seconds, machine_cpu_seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Summary, hosts, host_seconds, local, spread, severed, flooding, shed,
                                   lateness, link_packets, link_messages, costs)

// The figures of lab/README.md.
nlohmann::ordered_json figures_of(const Summary& summary);

// Those of a run without ChainWitness.
nlohmann::ordered_json untapped_figures(const Summary& untapped);

// What ChainWitness added to that run.
nlohmann::ordered_json figures_against(const Summary& summary, const Summary& untapped);

// From a fault until its cause was taken away, in seconds of the measured time.
using FaultSpan = std::pair<int, int>;

// Leaves out each fault, the 10 s after it, and the 4 s before it, whose verdicts were still to come.
nlohmann::ordered_json figures_outside(const std::vector<FaultSpan>& faults, const Tally& tally);

// How long readers were behind, in the spells that began from the fault until 10 s after its end.
nlohmann::ordered_json figures_after(FaultSpan fault, const Tally& tally);

// The figures for each second of the measured time.
nlohmann::ordered_json timeline_of(const Tally& tally);

// Prints one figure a line, or all as one line of JSON.
void print_figures(const nlohmann::ordered_json& figures, bool json);

}  // namespace cw::lab
