#pragma once

#include <CLI/CLI.hpp>

namespace cw::lab {

// `bench transport`: the cost of a call, and of a connection on io::Channel and on its rival, Asio's
// ssl::stream. Both ends run on one thread, so the figures count both.
void add_transport_bench(CLI::App& bench);

}  // namespace cw::lab
