#pragma once

#include "cli/commands.h"

namespace cw::lab {

// `bench forward`: the rate of 64-byte packets through a plain chain, ChainWitness and GMAC trailers.
void add_bench_forward(CLI::App& bench);

// `bench taps`: what five threaded taps cost, and the jitter that they add, with no lab links between them.
void add_bench_taps(CLI::App& bench);

}  // namespace cw::lab
