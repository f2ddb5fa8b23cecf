#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "kernel/programs/layout.h"

namespace cw::kernel {

// A program's map of points. Wherever there is a VXLAN point, it also has the one that asks for fragments.
class PointMap {
 public:
  explicit PointMap(int map) : map_(map) {}

  bool put(const PointKey& key, PointValue value);  // Sets errno if it fails.
  void erase(const PointKey& key);

 private:
  int map_;
  std::map<uint64_t, std::set<std::pair<uint16_t, uint32_t>>> tunnels_;  // By hook, their ports and VNIs.
};

}  // namespace cw::kernel
