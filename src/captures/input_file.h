#pragma once

#include <optional>
#include <string>

#include "os/draft_file.h"

namespace cw::io {

// A file that can be read many times. One that comes through a pipe is kept in a temporary file.
struct InputFile {
  static Result<InputFile> open(const std::string& name);

  std::string name;  // For errors.
  std::string path;
  std::optional<DraftFile> copy;
};

}  // namespace cw::io
