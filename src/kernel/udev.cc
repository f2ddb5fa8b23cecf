#include "kernel/udev.h"

#include <sodium.h>

#include "os/files.h"
#include "packet/bytes.h"

namespace cw::kernel {

// The hash is SipHash-2-4 of the machine's id and the name, under a key that is the same everywhere.
std::optional<MacAddress> udev_address(std::string_view name, std::string_view machine) {
  constexpr std::array<uint8_t, 16> kKey{0xd3, 0x1e, 0x48, 0xfa, 0x90, 0xfe, 0x4b, 0x4c,
                                         0x9d, 0xaf, 0xd5, 0xd7, 0xa1, 0xb1, 0x2e, 0x8a};
  std::vector<uint8_t> text(16);
  if (machine.size() != 2 * text.size() || sodium_hex2bin(text.data(), text.size(), machine.data(),
                                                          machine.size(), nullptr, nullptr, nullptr) != 0)
    return std::nullopt;
  text.insert(text.end(), name.begin(), name.end());
  std::array<uint8_t, crypto_shorthash_siphash24_BYTES> hash{};
  crypto_shorthash_siphash24(hash.data(), text.data(), text.size(), kKey.data());
  hash[0] = (hash[0] & 0xfe) | 0x02;  // Unicast, and locally assigned.
  return packet::load<MacAddress>(hash.data());
}

std::optional<MacAddress> udev_address(std::string_view name) {
  static const Result<std::string> machine = io::read_trimmed("/etc/machine-id");
  return machine ? udev_address(name, *machine) : std::nullopt;
}

}  // namespace cw::kernel
