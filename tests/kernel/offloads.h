#pragma once

#include "tests/kernel/recording_sink.h"

namespace cw::kernel {

inline Packet unfinished(Packet frame) {
  lab::leave_checksum_to_offload(frame);
  return frame;
}

}  // namespace cw::kernel
