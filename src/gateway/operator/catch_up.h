#pragma once

#include <vector>

#include "control/client.h"
#include "control/directory.h"

namespace cw::node {

// Waits for a gateway's directory to be current. It must last until the runtime has stopped.
class CatchUp {
 public:
  using Done = std::function<void(bool is_current)>;

  CatchUp(Runtime& runtime, const control::Directory& directory, control::Client& client)
      : runtime_(runtime), directory_(directory), client_(client) {}

  // Until it has that revision, or the deadline.
  void to_revision(uint64_t revision, Nanos deadline, Done done);

  // Until it has every change that was confirmed anywhere before this call, for a few seconds at most. Any
  // tenant may ask, so group 0 is asked one question at a time, for all who waited.
  void to_the_present(Done done);

 private:
  void ask();

  Runtime& runtime_;
  const control::Directory& directory_;
  control::Client& client_;
  std::vector<Done> waiting_;
  bool asking_ = false;
};

}  // namespace cw::node
