#include "captures/input_file.h"

#include <cerrno>
#include <cstring>
#include <filesystem>
#include <fstream>

namespace cw::io {

Result<InputFile> InputFile::open(const std::string& name) {
  std::error_code ignored;
  if (!std::filesystem::is_fifo(name, ignored)) return InputFile{name, name};
  const Result<DraftFile> kept = DraftFile::temporary();
  if (!kept) return kept.error();
  std::ifstream pipe(name, std::ios::binary);
  std::ofstream copy(kept->path(), std::ios::binary);
  const auto end = std::copy(std::istreambuf_iterator(pipe), {}, std::ostreambuf_iterator(copy));
  if (!pipe.is_open() || end.failed() || !copy.flush())
    return fail(Code::kIo, "cannot keep {} in {}: {}", name, kept->name(), std::strerror(errno));
  return InputFile{name, kept->path(), *kept};
}

}  // namespace cw::io
