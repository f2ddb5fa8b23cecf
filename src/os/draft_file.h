#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <string>

#include "base/result.h"

namespace cw::io {

// Where `path` leads, through any links, whether or not a file is there yet.
std::filesystem::path real_path(const std::filesystem::path& path);

// A file that has no name until it is published. So whatever stops the program, no half-written file is left,
// and an earlier one of that name is whole. Errors give the name.
class DraftFile {
 public:
  // The file itself, with none of this care.
  DraftFile(const std::string& name) : name_(name), path_(name) {}

  // A pipe or a device is written directly.
  static Result<DraftFile> create(const std::string& name);

  // One that only its owner may read, and that takes the place of no other. It makes its folders, and
  // publishing waits until it is on disk.
  static Result<DraftFile> create_new(const std::string& name);

  // One in the system's temporary folder, which is never published.
  static Result<DraftFile> temporary();

  const std::string& name() const { return name_; }

  // By which to open it, for as long as this or a copy lives.
  const std::string& path() const { return path_; }

  Status publish() const;

 private:
  struct Open;

  static Result<DraftFile> in_folder(const std::filesystem::path& folder, const std::string& name,
                                     mode_t mode);

  std::string name_;
  std::string path_;
  std::shared_ptr<Open> open_;
};

}  // namespace cw::io
