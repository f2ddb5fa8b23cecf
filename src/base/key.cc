#include "base/key.h"

#include <sodium.h>

#include <cstring>

#include "base/text.h"

namespace cw {

Key Key::generate() {
  Key key;
  randombytes_buf(key.bytes.data(), kSize);
  return key;
}

Result<Key> Key::from_bytes(std::string_view raw) {
  if (raw.size() != kSize) return fail(Code::kInvalid, "a key has {} bytes, not {}", kSize, raw.size());
  Key key;
  std::memcpy(key.bytes.data(), raw.data(), kSize);
  return key;
}

Result<Key> Key::from_hex(std::string_view text) {
  const Result<std::string> raw = parse_hex(trim(text));
  if (!raw || raw->size() != kSize) return fail(Code::kInvalid, "a key is {} hex digits", 2 * kSize);
  return from_bytes(*raw);
}

std::string Key::to_bytes() const { return {bytes.begin(), bytes.end()}; }

std::string Key::to_hex() const { return format_hex(to_bytes()); }

Key Key::derive(std::string_view label) const {
  Key derived;
  crypto_generichash(derived.bytes.data(), kSize, reinterpret_cast<const uint8_t*>(label.data()),
                     label.size(), bytes.data(), kSize);
  return derived;
}

void Key::expand(std::string_view label, std::span<uint8_t> out) const {
  randombytes_buf_deterministic(out.data(), out.size(), derive(label).bytes.data());
}

bool Key::operator==(const Key& other) const {
  return sodium_memcmp(bytes.data(), other.bytes.data(), kSize) == 0;
}

}  // namespace cw
