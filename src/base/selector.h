#pragma once

#include <optional>
#include <vector>

#include "base/connection.h"
#include "base/text.h"

namespace cw {

// What a selector knows of a packet besides its connection.
struct Traits {
  bool back = false;       // It is on the way back, so source and destination change places.
  bool handshake = false;  // It is TCP with no data, FIN or RST.
};

// Some packets, by their headers. All its terms must hold. A fragment has no ports.
struct Selector {
  enum class End : uint8_t { kEither, kSource, kDestination };

  struct Net {
    End end;
    IpAddress address;
    uint8_t bits;
  };

  struct Ports {
    End end;
    uint16_t first;
    uint16_t last;
  };

  bool excepted = false;  // It begins with "not".
  bool handshake = false;
  std::optional<uint8_t> protocol;
  std::optional<uint16_t> vlan;  // The outermost; 0 for none.
  std::vector<Net> nets;
  std::vector<Ports> ports;

  bool fits(const Connection& packet, Traits traits = {}) const;  // Whatever `excepted` says.
};

// `what` is for the error, such as "a port".
Result<uint32_t> parse_number(std::string_view what, std::string_view text, uint32_t least, uint32_t most);

std::array<uint8_t, 16> first_bits(std::array<uint8_t, 16> address, int bits);  // The rest are 0.

// "tcp port 443", "udp dst net 10.0.0.0/8 dst port 5000-5100", "vlan 7" or "not proto 112".
Result<Selector> parse_selector(std::string_view text);

// The packets that fit some plain selector of a list, or all if it has none, but for those that fit one with
// "not".
class Selection {
 public:
  // The texts must be well formed.
  explicit Selection(const std::ranges::range auto& texts) {
    for (const auto& text : texts) selectors_.push_back(*parse_selector(text));
  }

  bool has_all() const { return selectors_.empty(); }
  bool has(const Connection& packet, Traits traits = {}) const;

 private:
  std::vector<Selector> selectors_;
};

}  // namespace cw
