#pragma once

#include "lab/crowd/shape.h"

namespace cw::crowd {

// Plays one part's nodes on this thread, each with its own certificate and connections, until the process is
// killed. Taps are only their agents.
Status play_part(const Shape& shape, const node::DataFolder& data, size_t part);

}  // namespace cw::crowd
