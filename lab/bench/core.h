#pragma once

#include <CLI/CLI.hpp>

namespace cw::lab {

// `bench core`: the tagger, the verifier and the ledger, each without sockets.
// `bench verifier`: the verifier alone, at any rate and flow policy.
void add_bench_core(CLI::App& bench);

}  // namespace cw::lab
