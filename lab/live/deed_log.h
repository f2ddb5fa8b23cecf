#pragma once

#include <filesystem>
#include <fstream>
#include <mutex>
#include <set>

#include "lab/check/truth.h"
#include "lab/live/plan.h"

namespace cw::lab {

// What a run did to packets and nodes, a line for each deed, so that a violation can be traced. For any
// thread.
class DeedLog {
 public:
  // Writes deeds.log in that folder.
  DeedLog(const std::filesystem::path& folder, const Plan& plan);

  // Leaves out the packets that were delivered untouched.
  void see(uint32_t vni, const Truth& truth);
  void note(Nanos time, const std::string& what);

 private:
  std::map<uint32_t, std::string> chains_;           // By VNI.
  std::set<std::pair<uint32_t, uint32_t>> slipped_;  // By VNI and serial, until the packet is told.
  std::mutex mutex_;
  std::ofstream file_;
};

}  // namespace cw::lab
