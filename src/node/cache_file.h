#pragma once

#include <spdlog/spdlog.h>

#include <optional>

#include "base/runtime.h"
#include "io/files.h"

namespace cw::node {

// Keeps the latest of a node's caches on disk, without making the runtime's thread wait. It must last until
// the runtime's offloaded work has finished.
class CacheFile {
 public:
  CacheFile(Runtime& runtime, std::filesystem::path path) : runtime_(runtime), path_(std::move(path)) {}

  // Empty if there is none.
  std::string load() const {
    auto saved = io::read_file(path_);
    return saved ? std::move(*saved) : "";
  }

  void save(std::string contents) {
    waiting_ = std::move(contents);
    if (!busy_) write_waiting();
  }

 private:
  void write_waiting() {
    busy_ = waiting_.has_value();
    if (!busy_) return;
    writing_ = *std::exchange(waiting_, std::nullopt);
    runtime_.offload([this] { outcome_ = io::write_file(path_, writing_); }, [this] { on_written(); });
  }

  void on_written() {
    std::string written = std::exchange(writing_, {});
    if (outcome_) return write_waiting();
    spdlog::warn("{}; trying again", outcome_.error().message);
    if (!waiting_) waiting_ = std::move(written);
    runtime_.after(5 * kSecond, [this] { write_waiting(); });
  }

  Runtime& runtime_;
  const std::filesystem::path path_;
  std::optional<std::string> waiting_;
  std::string writing_;
  Status outcome_;
  bool busy_ = false;
};

}  // namespace cw::node
