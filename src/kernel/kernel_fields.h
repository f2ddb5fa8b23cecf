#pragma once

#include "base/result.h"
#include "kernel/programs/gate_layout.h"

namespace cw::kernel {

// From the running kernel's description of its types, in /sys/kernel/btf/vmlinux.
Result<KernelFields> find_kernel_fields();
Result<OffloadFields> find_offload_fields();
Result<ShapedBit> find_shaped_bit();

}  // namespace cw::kernel
