#include "store/rocks_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <bit>
#include <boost/crc.hpp>
#include <optional>

#include "base/wire.h"
#include "os/files.h"

namespace cw::io {
namespace {

namespace fs = std::filesystem;

// A log is blocks of records. A record is a sum of 4 bytes, a length of 2, a type of 1, and that many bytes.
// The sum covers the last two. A block's rest is padding if it has no room for a header.
constexpr size_t kBlock = 32 << 10;
constexpr size_t kHeader = 7;
constexpr size_t kSector = 512;

class RecordSum {
 public:
  void add(std::string_view bytes) { crc_.process_bytes(bytes.data(), bytes.size()); }
  uint32_t value() const { return std::rotr(static_cast<uint32_t>(crc_.checksum()), 15) + 0xa282ead8U; }

 private:
  boost::crc_optimal<32, 0x1edc6f41, 0xffffffff, 0xffffffff, true, true> crc_;
};

// Whether the sum is that of some first part of the bytes. Then only the record's length is wrong.
bool sums_a_part(uint32_t sum, std::string_view bytes) {
  RecordSum part;
  for (size_t i = 0; i < bytes.size(); ++i) {
    part.add(bytes.substr(i, 1));
    if (part.value() == sum) return true;
  }
  return false;
}

std::optional<size_t> first_damage(std::string_view log) {
  // After a power cut, the sectors that were not written read as zeros.
  const size_t written = std::min(log.size(), (log.find_last_not_of('\0') + kSector) / kSector * kSector);
  for (size_t at = 0; at + kHeader <= written;) {
    Reader header(log.substr(at));
    const uint32_t sum = header.fixed(4);
    const size_t length = header.fixed(2);
    const std::string_view covered = log.substr(at + kHeader - 1, length + 1);
    const size_t end = at + kHeader + length;
    RecordSum whole;
    whole.add(covered);
    if (end > log.size() || whole.value() != sum) {
      const bool torn = end > written && at / kBlock == (end - 1) / kBlock && !sums_a_part(sum, covered);
      return torn || log.find_first_not_of('\0', at) == log.npos ? std::nullopt : std::optional(at);
    }
    at = end;
    if (kBlock - at % kBlock < kHeader) at += kBlock - at % kBlock;
  }
  return std::nullopt;
}

}  // namespace

bool is_in_use(const fs::path& folder) {
  const int file = open((folder / "LOCK").c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return false;
  struct flock lock{.l_type = F_RDLCK};
  const bool held = fcntl(file, F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  close(file);
  return held;
}

std::string find_log_damage(const fs::path& folder) {
  const auto manifest = read_trimmed(folder / "CURRENT");
  if (!manifest) return manifest.error().message;
  bool has_log = false;
  std::error_code unlisted;
  for (const fs::path& file : fs::directory_iterator(folder, unlisted)) {
    has_log |= file.extension() == ".log";
    if (file.extension() != ".log" && file.filename() != *manifest) continue;
    const auto bytes = read_file(file);
    if (!bytes) return bytes.error().message;
    if (const auto at = first_damage(*bytes))
      return fmt::format("{} has a bad record at byte {} of {}", file.filename().string(), *at,
                         bytes->size());
  }
  return has_log ? "" : "its .log file is missing";
}

}  // namespace cw::io
