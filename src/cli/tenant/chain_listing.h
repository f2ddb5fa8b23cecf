#pragma once

#include "cli/tenant/reader.h"

namespace cw::cli {

// Makes `command` print all of /v1/chains/CHAIN/`things`, a line for each. `fixed` goes with each request.
// Returns the flags, for the caller to add its own.
QueryFlags& make_chain_listing(CLI::App& command, const std::string& things, const http::Fields& fixed,
                               std::string (*line_of)(const ApiReader::Json&));

}  // namespace cw::cli
