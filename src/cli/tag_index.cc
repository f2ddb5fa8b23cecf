#include "cli/tag_index.h"

#include <cerrno>
#include <cstring>

#include "base/verdict_text.h"

namespace cw::cli {

Result<IndexWriter> IndexWriter::create(const std::string& path, LogId log) {
  IndexWriter writer;
  writer.path_ = path;
  writer.log_ = log;
  writer.pool_row_ = writer.row(kPoolFlow, 0);
  writer.file_.open(path);
  if (!writer.file_) return fail(Code::kIo, "cannot create {}: {}", path, std::strerror(errno));
  writer.file_ << "flow,block\n";
  return writer;
}

std::string IndexWriter::row(uint64_t flow, uint64_t block) const {
  return fmt::format("{},{}\n", format_flow({log_, flow}), block);
}

void IndexWriter::write(const tap::Manifest& manifest, std::span<const tap::Detail> packets) {
  for (const tap::Opened& opened : manifest.opened) open_rows_[opened.tag] = row(opened.flow, opened.block);
  for (const tap::Detail& packet : packets) {
    const auto own = open_rows_.find(packet.sighting.tag);
    file_ << (own == open_rows_.end() ? pool_row_ : own->second);
  }
  if (!manifest.round) return;
  for (const tap::Closed& closed : manifest.round->blocks) open_rows_.erase(closed.tag);
  if (manifest.round->pool) pool_row_ = row(kPoolFlow, manifest.round->pool_block + 1);
}

Status IndexWriter::finish() {
  file_.close();
  if (!file_) return fail(Code::kIo, "cannot write {}: {}", path_, std::strerror(errno));
  return {};
}

}  // namespace cw::cli
