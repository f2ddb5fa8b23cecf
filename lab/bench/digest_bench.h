#pragma once

#include <CLI/CLI.hpp>

namespace cw::lab {

// `bench digest`: the packet digest against the two library hashes that it was chosen over.
void add_digest_bench(CLI::App& bench);

}  // namespace cw::lab
