#pragma once

#include <CLI/CLI.hpp>

#include "base/result.h"
#include "ledger/chain_list.h"

namespace cw::lab {

struct LedgerLoad {
  uint64_t seed = 1;
  double seconds = 5;
  int replicas = 5;
  uint32_t chains = 50;
  size_t calls = 2'000;  // On each chain. A batch has a verdict for each, and one for the pool.
  ledger::Layout layout;
};

struct LedgerFigures {
  uint64_t verdicts = 0;
  double verdicts_per_s = 0;     // Acknowledged, and so synced on a majority.
  double bytes_per_verdict = 0;  // On one replica's disk, with every index.
};

// The ledger's half of `bench core`. Writes to one group as fast as it will go, then reads every verdict
// back. Fails if one is wrong.
Result<LedgerFigures> measure_ledger(const LedgerLoad& load);

// `bench ledger`: the same, for other loads and for the layouts that lost.
void add_ledger_bench(CLI::App& bench);

}  // namespace cw::lab
