#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/connection.h"
#include "base/result.h"
#include "base/time.h"

namespace cw::lab {

// A capture file in memory, ready to be carried in VXLAN.
struct Recording {
  struct Packet {
    Nanos time = 0;  // From the first packet. Never lower than the one before.
    Connection connection;
    std::vector<uint8_t> frame;  // Ethernet, whatever the file's link type.
  };

  std::vector<Packet> packets;

  Nanos duration() const { return packets.back().time; }
};

// Reads the first `limit` of a capture, and cuts any longer silence to `longest_gap`.
Result<std::shared_ptr<const Recording>> read_recording(const std::string& path, Nanos limit,
                                                        Nanos longest_gap);

}  // namespace cw::lab
