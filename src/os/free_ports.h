#pragma once

#include <cstdint>

#include "base/result.h"

namespace cw::io {

// Whether it is free on 127.0.0.1 now, for both TCP and UDP.
bool is_free_port(uint16_t port);

// The first of `count` ports in a row that are free in that sense. They lie below
// the kernel's usual range for outgoing connections, so none is taken while its owner restarts.
Result<uint16_t> find_free_ports(int count);

}  // namespace cw::io
