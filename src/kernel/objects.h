#pragma once

#include <string_view>

#include "base/wire.h"

namespace cw::kernel {

// What programs/NAME.bpf.cc was compiled to. Empty if there is no such file.
Bytes object_named(std::string_view name);

}  // namespace cw::kernel
