#pragma once

#include "lab/failover/disturbance.h"
#include "lab/failover/tape_reader.h"
#include "lab/failover/timeline.h"

namespace cw::lab {

// Plays the same tap logs to one new cluster after another, and compares the verdicts that tenants read.
class Failover {
 public:
  struct Settings {
    uint64_t seed = 1;
    size_t flows = 500'000;
    double rate = 1'000'000;
    bool even = false;  // Whether all flows have one rate, and all chains as many flows.
    size_t chains = 512;
    size_t servers = 8;    // Each has five taps and a tenant.
    size_t verifiers = 1;  // Those that share the chains at first.
    size_t spares = 1;     // Those that are idle at first.
    size_t ledgers = 5;
    size_t gateways = 4;
    Nanos duration = 16 * kSecond;
    Nanos disturb_after = 5 * kSecond;
    double tamper = 1e-5;  // The share of packets hit, on one chain in eight.
    size_t log_bytes = size_t{512} << 20;
    bool timeline = false;
  };

  struct Figures {
    Differences differences;
    std::vector<std::string> untrue_chains;  // Those whose verdicts do not add up to what was done.
    uint64_t counted_chains = 0;             // Those with an open-ended record.
    std::array<uint64_t, 4> verdicts{};      // By ListedVerdict::State.
    uint64_t open_blocks = 0;                // In the first verifier, just before the disturbance.

    // From the disturbance to the start of the first spell in which a reader was behind, and to the end
    // of the last. Spells that begin in the traffic's last second are left out.
    std::optional<TapeReadings::Spell> behind;

    Nanos time_behind = 0;  // Since the disturbance, of the reader that was behind longest.

    Histogram delays;  // Of blocks that ended from 2 s before the disturbance to 2 s before the traffic did.
    Nanos verdict_gap = 0;  // The longest that some group gave its readers nothing, from the disturbance on.
    Nanos tap_lateness = 0;
    std::map<std::string, double> cpu_seconds;  // By role.
    std::vector<Timeline::Moment> timeline;
  };

  // Founds a cluster and records the logs.
  static Result<std::unique_ptr<Failover>> prepare(const Settings& settings);

  uint64_t packets() const;
  uint64_t tamperings() const;

  // The first run is the reference: it must be undisturbed, and its taps' logs have no limit.
  Result<Figures> run(const Disturbance& disturbance);

 private:
  explicit Failover(const Settings& settings) : settings_(settings) {}

  Status found();
  Status record_tapes();
  void add_readings(TapeReadings readings, const ServerTapes& tapes, Nanos disturbed, Figures& figures);

  Settings settings_;
  io::TempFolder folder_;
  Plan plan_;
  std::vector<ServerTapes> tapes_;
  std::map<std::string, VerdictList> reference_;
};

}  // namespace cw::lab
