#pragma once

#include <CLI/CLI.hpp>

namespace cw::lab {

// `capture`: writes one chain's share of the reference mix as a pcap file, for `tag` and `verify`.
void add_capture(CLI::App& app);

}  // namespace cw::lab
