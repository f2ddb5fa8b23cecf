#pragma once

#include "verify/judge.h"
#include "verify/run_up.h"

namespace cw::verify {

// One tagger's blocks, from its log to their verdicts. A chain's taggers share only the core and the logs
// below, so each has its own flows, MACs, mark and wall clock.
struct Entry {
  struct Options {
    Mark mark;
    Strays strays;
    FoldBoard* folds = nullptr;
  };

  // `tagger` is its source's index.
  Entry(const pb::Chain& chain, size_t tagger, const Layout& layout, recover::Recovery& recovery,
        Options options);
  Entry(const Entry&) = delete;
  Entry& operator=(const Entry&) = delete;

  // How far its verdicts are complete, if all else is up to `limit`.
  Nanos complete_through(Nanos limit) const;

  // Of the blocks that have closed, and of strays.
  bool has_told_all() const { return assembler.rounds().empty() && attribution.idle() && strays.empty(); }

  size_t tagger;
  Assembler assembler;
  Strays strays;
  ReplayedSends sends;
  Attribution attribution;
  Judge judge;
  RunUp run_up;
};

using Entries = std::vector<std::unique_ptr<Entry>>;

// That tagger's part of a chain's mark.
Mark mark_of(const Mark& chain, uint8_t instance, const pb::Chain& settings);

// Shares out what the core has said. What is of no tagger's packet goes to an entry that had the connection
// or else any packets at that time, and failing that to `lead`.
std::vector<decide::Output> share_out(decide::Output output, const Entries& entries, const Entry& lead);

// Gives the judges of several taggers their chain's clock. `own` is the verifier's.
void agree_on_clock(const Entries& entries, Nanos own);

// Stands for all the blocks of a log that is read no more. `until` is on the wall clock.
Verdict closing_record(const Mark& mark, uint32_t settings_version, Nanos until, Reason reason);

}  // namespace cw::verify
