#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

namespace cw {

// A 256-bit secret. It has no formatter, so that it cannot reach a log by accident.
struct Key {
  static constexpr size_t kSize = 32;

  // A new key from the operating system's random source.
  static Key generate();

  // From exactly kSize bytes, as in pb::Chain::key.
  static Result<Key> from_bytes(std::string_view raw);

  // From 64 hex digits, as in a key file. A byte-order mark and surrounding white space are ignored.
  // The error never quotes the text.
  static Result<Key> from_hex(std::string_view text);

  std::string to_bytes() const;
  std::string to_hex() const;

  // An independent key for one purpose. Different labels give unrelated keys.
  Key derive(std::string_view label) const;

  // Fills `out`, of any size, with secret bytes for one purpose.
  void expand(std::string_view label, std::span<uint8_t> out) const;

  bool operator==(const Key& other) const;  // In constant time.

  std::array<uint8_t, kSize> bytes{};
};

}  // namespace cw
