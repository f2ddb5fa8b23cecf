#pragma once

#include <optional>

#include "base/result.h"
#include "base/time.h"
#include "packet/parser.h"

namespace cw::packet {

struct CapturedFrame {
  Nanos time = 0;  // Since 1970 on the capture's own clock, which may step or run backwards. Before 2106.
  Bytes bytes;
  uint32_t wire_size = 0;  // More than bytes.size() if the capture cut the frame short.
  bool fills_snap_length = false;
  Link link = Link::kEthernet;
  int link_type = 1;         // A DLT_ value of libpcap; 1 is Ethernet.
  uint32_t interface = 0;    // Differs for each interface and direction that the file tells apart.
  uint64_t lost_before = 0;  // Frames that the capture says it missed since the last.
};

// What a capture lacks, beyond what its frames say.
struct CaptureGaps {
  uint64_t lost = 0;     // Frames that it says it missed, but not when.
  bool cut_off = false;  // The file stops in the middle of a record.
};

class FrameReader {
 public:
  virtual ~FrameReader() = default;

  // Nothing at the end. The frame's bytes last until the next call.
  virtual Result<std::optional<CapturedFrame>> next() = 0;

  // Complete once next() has given nothing.
  virtual CaptureGaps gaps() const = 0;
};

}  // namespace cw::packet
