#pragma once

#include "control.pb.h"
#include "os/toml_reader.h"

namespace cw::node {

// Reads the [[tenant]] and [[chain]] tables of a settings or chain file, as docs/reference/chains.md gives
// them. Tenants come without token hashes. Faults are left in `file`, for its finish().
pb::ApplySpecs read_specs(io::TomlReader& file);

// If the error is about one of the file's chains, puts the file's name and that chain's line in front.
Error with_line(const Error& error, const std::filesystem::path& path);

// The tables that read_specs reads.
std::string write_specs(const pb::ApplySpecs& specs);

// The chain's tables, with "-" before each line that goes and "+" before each that comes.
std::string write_difference(const pb::ChainDifference& difference);

}  // namespace cw::node
