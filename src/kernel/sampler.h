#pragma once

#include "kernel/program.h"
#include "kernel/tap_device.h"

namespace cw::kernel {

// The device on which a program has Linux cut a copy of a merged frame (programs/sample.h).
Result<TapDevice> open_sampler(const Program& program);

}  // namespace cw::kernel
