#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

namespace cw::io {

// A new folder under the system's temporary one, removed with its contents when this goes.
class TempFolder {
 public:
  TempFolder() {
    std::string name = std::filesystem::temp_directory_path() / "chainwitness-XXXXXX";
    if (!mkdtemp(name.data())) {
      throw std::filesystem::filesystem_error("cannot make a folder", name, {errno, std::generic_category()});
    }
    path_ = name;
  }
  TempFolder(const TempFolder&) = delete;
  TempFolder& operator=(const TempFolder&) = delete;
  ~TempFolder() {
    std::error_code ignored;
    if (!kept_) std::filesystem::remove_all(path_, ignored);
  }

  const std::filesystem::path& path() const { return path_; }
  void keep() { kept_ = true; }

 private:
  std::filesystem::path path_;
  bool kept_ = false;
};

}  // namespace cw::io
