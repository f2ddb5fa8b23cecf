#pragma once

#include <optional>
#include <string_view>

#include "captures/dissection.h"

// Ways of wrapping or rewriting packets that are not understood. A packet in one can be recognised in a
// capture that lacks the form, but not vouched for.
namespace cw::verify {

struct Form {
  uint64_t key = 0;  // Tells it from others; 0 for a plain frame.
  std::string_view name;
};

Form form_of(const Dissected& frame);

// The IP packet that a frame holds, whatever its form. It lasts as long as the frame.
class Core {
 public:
  explicit Core(const Dissected& frame);

  // The same for any form of one packet.
  uint64_t key() const;

  // As far as both were captured.
  bool has_the_payload_of(const Core& other) const;

 private:
  packet::Parsed packet_;
};

}  // namespace cw::verify
