#include "base/rehearsal.h"

namespace cw::rehearsal {
namespace {

// Each of those formats begins with its version, and none is near this.
constexpr char kRehearsedVersion = 0x7e;

}  // namespace

std::string in_edition(Edition edition, std::string bytes) {
  if (edition != kNext || bytes.empty()) return bytes;
  for (char& byte : bytes) byte = static_cast<char>(~byte);
  return kRehearsedVersion + bytes;
}

Edition edition_of(std::string_view bytes, const Editions& reader) {
  return reader.speaks(kNext) && bytes.starts_with(kRehearsedVersion) ? kNext : reader.previous;
}

std::string from_edition(Edition edition, std::string bytes) {
  if (edition != kNext) return bytes;
  bytes.erase(0, 1);
  for (char& byte : bytes) byte = static_cast<char>(~byte);
  return bytes;
}

}  // namespace cw::rehearsal
