#pragma once

#include "verify/stream_set.h"

namespace cw::verify {

// The streams of identical packets that one hop lets overtake other packets, as a link with two queues does.
//
// A stream's first copy shows that, since its arrival can be no earlier copy's. If the next ones were kept in
// step with the other packets, their own arrivals would be left over.
using QuickStreams = StreamSet;

}  // namespace cw::verify
