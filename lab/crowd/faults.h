#pragma once

#include "lab/crowd/cluster.h"

namespace cw::crowd {

struct Fault {
  enum class How : uint8_t {
    kKill,     // The victims stay down until the rest have recovered.
    kSilence,  // The same, but their connections stay open.
    kRestart,  // They are killed, and started at once.
  };

  std::string name;
  How how = How::kKill;
  std::function<Victims(const Shape&, const pb::ClusterStatus&)> victims;
};

// In the order in which a run causes them.
const std::vector<Fault>& all_faults();

}  // namespace cw::crowd
