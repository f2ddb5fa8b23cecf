#pragma once

#include <optional>

#include "base/runtime.h"
#include "io/files.h"

namespace cw::node {

// Keeps the latest of a node's caches on disk, without making the runtime's thread wait. It must last until
// the runtime's offloaded work has finished.
class CacheFile {
 public:
  CacheFile(Runtime& runtime, std::filesystem::path path) : runtime_(runtime), path_(std::move(path)) {}

  // Empty if there is none, or if it is damaged.
  std::string load() const;

  void save(const std::string& contents);

 private:
  void write_waiting();
  void on_written();

  Runtime& runtime_;
  const std::filesystem::path path_;
  std::optional<std::string> waiting_;
  std::string writing_;
  Status outcome_;
  bool busy_ = false;
};

}  // namespace cw::node
