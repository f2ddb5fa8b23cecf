#pragma once

#include <filesystem>
#include <fstream>
#include <mutex>

#include "lab/check/truth.h"

namespace cw::lab {

// What a run did to packets and nodes, a line for each deed, so that a violation can be traced. For any
// thread.
class DeedLog {
 public:
  explicit DeedLog(const std::filesystem::path& file) : file_(file) {}

  // Leaves out the packets that were delivered untouched.
  void see(const std::string& chain, const Truth& truth);
  void note(Nanos time, const std::string& what);

 private:
  std::mutex mutex_;
  std::ofstream file_;
};

}  // namespace cw::lab
