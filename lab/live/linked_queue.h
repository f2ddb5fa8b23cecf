#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"
#include "lab/path/function.h"
#include "setup/data_folder.h"
#include "tapd/linked_function.h"

// The lab's firewall, IDS or DPI as a process of its own, which links its witness.
namespace cw::lab {

struct LinkedQueueSettings {
  FunctionSettings function;
  size_t place = 0;  // In the chain.
  double rate = 0;
  uint64_t seed = 0;
};

inline std::filesystem::path linked_queue_file(const node::DataFolder& data, const std::string& witness) {
  return data.root / "functions" / (witness + ".json");
}

Status write_linked_queue(const std::filesystem::path& file, const LinkedQueueSettings& settings);
Result<std::unique_ptr<node::LinkedFunction>> read_linked_queue(const std::filesystem::path& file);

}  // namespace cw::lab
