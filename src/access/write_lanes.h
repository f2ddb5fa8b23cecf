#pragma once

#include <map>
#include <memory>
#include <optional>

#include "raft/types.h"

namespace cw::node {

// The commands that each server has under way at a ledger node. It holds every server to about what an honest
// verifier's WriteQueue allows itself, so that none can pass off a flood as light, or fill a tenant's queue.
class WriteLanes {
 public:
  struct Command {
    std::string server;
    raft::GroupId group = 0;
    std::string tenant;  // Who pays if it is bulk.
    size_t bytes = 0;
    size_t weight = 0;  // As WriteCheck gives it.
    bool bulk = false;  // By the sender's word.
  };

  struct Place {
    bool bulk = false;
    std::shared_ptr<void> held;  // Until the command is answered.
  };

  // Fails with kLimit if the server has too much under way for that tenant.
  Result<Place> enter(const Command& command);

 private:
  using Key = std::tuple<std::string, raft::GroupId, std::optional<std::string>>;  // No tenant if light.
  struct Load {
    int commands = 0;
    size_t cost = 0;
  };

  Load load_of(const Key& key) const;
  std::shared_ptr<void> hold(const Key& key, size_t cost);

  // Shared with the places, which answers that never come may keep for longer.
  std::shared_ptr<std::map<Key, Load>> loads_ = std::make_shared<std::map<Key, Load>>();
};

}  // namespace cw::node
