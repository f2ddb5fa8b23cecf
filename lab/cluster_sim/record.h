#pragma once

#include "lab/cluster_sim/cluster.h"
#include "lab/cluster_sim/report.h"

namespace cw::cluster_sim {

// What all readers were shown of one chain, held against each other and in the end against the truth.
class Record {
 public:
  Record(const Cluster::Chain& chain, Report& report) : chain_(chain), report_(report) {}

  const std::string& name() const { return chain_.spec.name(); }
  size_t size() const { return shown_.verdicts.size(); }

  // A reader that had seen `seen` verdicts was given this one.
  void show(uint64_t seen, uint64_t sequence, const Verdict& verdict);

  // A reader that had seen `seen` verdicts was told that every block which left the chain over `age` ago was
  // among them.
  void vouch(uint64_t seen, Nanos age);

  // A verifier has claimed the chain, and the ledger could not say how old its checkpoint is.
  void note_undated_claim() { undated_claims_.push_back(now()); }

  // The time after the faults.
  struct Calm {
    Nanos from;         // A time that now() gave.
    bool logs_overran;  // Small logs may, on any burst.
  };

  // Checks the verdicts against the chain's history, and each claim of freshness against the verdicts.
  void check(const Calm& calm);
  void list() const;  // Adds the verdicts to the report.

  Nanos now() const { return chain_.path.now(); }

 private:
  struct Claim {
    uint64_t seen;
    Nanos complete;
  };

  lab::MemoryLedger::Chain without_wall_steps() const;
  void count_coverage(const lab::MemoryLedger::Chain& shown, const lab::Audit& audit, Nanos until);
  void check_claims(const std::vector<Nanos>& left_chain);
  void check_calm(const std::vector<Verdict>& verdicts, const lab::Audit& audit, const Calm& calm);

  const Cluster::Chain& chain_;
  Report& report_;
  lab::MemoryLedger::Chain shown_;
  std::vector<Nanos> taggers_dates_;  // When each was shown, with the steps of that clock.
  std::vector<Claim> claims_;
  std::vector<Nanos> undated_claims_;
};

// Wall clocks step by whole numbers of these, so that a time in a verdict can be put back.
inline constexpr Nanos kWallStep = 3600 * kSecond;

}  // namespace cw::cluster_sim
