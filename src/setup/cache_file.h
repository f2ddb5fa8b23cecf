#pragma once

#include <optional>

#include "base/runtime.h"
#include "os/files.h"

namespace cw::node {

// Keeps the latest of a node's caches on disk, without making the runtime's thread wait. A full disk
// stops only one that has outgrown the last. It must last until
// the runtime's offloaded work has finished.
class CacheFile {
 public:
  CacheFile(Runtime& runtime, std::filesystem::path path) : runtime_(runtime), path_(std::move(path)) {}

  // Empty if there is none, or if it is damaged.
  static std::string read(const std::filesystem::path& path);
  std::string load() const { return read(path_); }

  // It keeps trying. `done` gets the outcome of each try, until later contents take the place of these.
  using Done = std::function<void(const Status&)>;
  void save(const std::string& contents, Done done = {});

 private:
  struct Draft {
    std::string bytes;
    Done done;
  };

  void write_waiting();
  void on_written();

  Runtime& runtime_;
  const std::filesystem::path path_;
  std::optional<Draft> waiting_;
  Draft writing_;
  Status outcome_;
  bool busy_ = false;
};

}  // namespace cw::node
