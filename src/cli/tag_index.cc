#include "cli/tag_index.h"

#include <cerrno>
#include <cstring>

#include "base/verdict_text.h"

namespace cw::cli {

Result<IndexWriter> IndexWriter::create(const io::DraftFile& file, LogId log) {
  IndexWriter writer;
  writer.path_ = file.name();
  writer.log_ = log;
  writer.file_.open(file.path());
  if (!writer.file_) return fail(Code::kIo, "cannot create {}: {}", file.name(), std::strerror(errno));
  writer.file_ << "flow,block\n";
  return writer;
}

void IndexWriter::write(const tap::Manifest& manifest, std::span<const tap::Detail> packets) {
  blocks_.begin_run(manifest);
  for (const tap::Detail& packet : packets) {
    const auto [flow, block] = blocks_.block_of(packet.sighting.tag);
    file_ << fmt::format("{},{}\n", format_flow({log_, flow}), block);
  }
  blocks_.end_run(manifest);
}

Status IndexWriter::finish() {
  file_.close();
  if (!file_) return fail(Code::kIo, "cannot write {}: {}", path_, std::strerror(errno));
  return {};
}

}  // namespace cw::cli
