#pragma once

#include "base/result.h"

namespace cw::io {

// Gives up CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN, which only taps need. It holds for the calling thread and
// those that it starts, so call it before there are others.
Status drop_tap_privileges();

}  // namespace cw::io
