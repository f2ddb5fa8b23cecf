#pragma once

#include <toml++/toml.h>

#include "base/result.h"
#include "control.pb.h"

namespace cw::control {

// Reads the [[tenant]] and [[chain]] tables of a settings file or chain file, and ignores the other keys of
// `file`. A misspelt key inside them is an error that names it. Tenants come without token hashes.
//
//   [[tenant]]
//   name = "acme"
//
//   [[chain]]
//   tenant = "acme"
//   name = "web"
//   vni = 100
//   tagger = "tagger-1"
//   exit = "exit-1"
//   egress = "127.0.0.1:4789"
//   flows = "auto"     # These four are optional.
//   max_delay = "3ms"
//   mac_bits = 32
//   own_lanes = 32
//
//   [[chain.function]]
//   name = "firewall"
//   witness = "witness-1"
//   address = "127.0.0.1:4790"
//   may_drop = true    # These two are optional.
//   may_send = false
Result<pb::ApplySpecs> read_specs(const toml::table& file);

}  // namespace cw::control
