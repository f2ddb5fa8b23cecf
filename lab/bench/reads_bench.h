#pragma once

#include <CLI/CLI.hpp>

namespace cw::lab {

// `bench reads`: how long a read of one flow or connection takes through a real gateway, with many verdicts
// stored, and while many followers get new ones.
void add_reads_bench(CLI::App& bench);

}  // namespace cw::lab
