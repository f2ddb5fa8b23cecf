#include "setup/cache_file.h"

#include <spdlog/spdlog.h>
#include <zlib.h>

#include <algorithm>

#include "base/wire.h"

namespace cw::node {
namespace {

// A file is 4 zero bytes, the CRC-32 of its contents, and those. Earlier releases stored the contents alone.
// They are a protobuf message, which neither begins with a zero nor has three in a row so early.
std::string header_for(std::string_view contents) {
  std::string header(4, '\0');
  Writer(header).fixed(crc32_z(0, reinterpret_cast<const Bytef*>(contents.data()), contents.size()), 4);
  return header;
}

constexpr size_t kHeaderBytes = 8;

}  // namespace

std::string CacheFile::read(const std::filesystem::path& path) {
  auto saved = io::read_file(path);
  if (!saved) return "";
  const std::string_view start = std::string_view(*saved).substr(0, 4);
  if (!start.starts_with('\0') && std::ranges::count(start, '\0') < 3) return std::move(*saved);
  std::string contents = saved->substr(std::min(kHeaderBytes, saved->size()));
  if (saved->starts_with(header_for(contents))) return contents;
  spdlog::warn("{} is damaged, so what it held must come from the cluster", path.string());
  return "";
}

void CacheFile::save(const std::string& contents, Done done) {
  waiting_ = Draft{header_for(contents) + contents, std::move(done)};
  if (!busy_) write_waiting();
}

void CacheFile::write_waiting() {
  busy_ = waiting_.has_value();
  if (!busy_) return;
  writing_ = *std::exchange(waiting_, std::nullopt);
  runtime_.offload([this] { outcome_ = io::replace_through_spare(path_, writing_.bytes); },
                   [this] { on_written(); });
}

void CacheFile::on_written() {
  Draft written = std::exchange(writing_, {});
  if (written.done) written.done(outcome_);
  if (outcome_) return write_waiting();
  spdlog::warn("{}; trying again", outcome_.error().message);
  if (!waiting_) waiting_ = std::move(written);
  runtime_.after(5 * kSecond, [this] { write_waiting(); });
}

}  // namespace cw::node
