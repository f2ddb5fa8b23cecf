#pragma once

#include <CLI/CLI.hpp>

namespace cw::lab {

// `bench replicas`: one group on real disks and TLS, in one process. It writes opaque commands, silences the
// leader, writes on, and checks that the new leader has all that was acknowledged.
void add_replica_bench(CLI::App& bench);

}  // namespace cw::lab
