#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace cw::lab {

// Many real HTTP followers on one thread. Each follows one chain from its start, and checks that the sequence
// numbers have no gap or repeat.
class FollowerCrowd {
 public:
  struct Tally {
    uint64_t verdicts = 0;
    uint64_t statuses = 0;
    uint64_t behind = 0;  // Statuses that said so.
    uint64_t faults = 0;  // Gaps, repeats and lost connections.
  };

  static Result<std::unique_ptr<FollowerCrowd>> start(uint16_t port, const std::string& token,
                                                      const std::vector<std::string>& chains);
  virtual ~FollowerCrowd() = default;

  virtual Tally tally() const = 0;
};

}  // namespace cw::lab
