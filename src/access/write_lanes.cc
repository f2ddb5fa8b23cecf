#include "access/write_lanes.h"

namespace cw::node {
namespace {

// Twice what a verifier allows itself, which leaves room for one that has just restarted or timed out.
constexpr int kCommandsInALane = 8;
constexpr size_t kBulkBytes = 2 << 20;

constexpr size_t kLightCost = 2 << 20;  // Of bytes and weight together.

}  // namespace

Result<WriteLanes::Place> WriteLanes::enter(const Command& command) {
  const Key light{command.server, command.group, std::nullopt};
  const size_t cost = command.bytes + command.weight;
  if (const Load load = load_of(light);
      !command.bulk && load.commands < kCommandsInALane && load.cost + cost <= kLightCost) {
    return Place{false, hold(light, cost)};
  }
  const Key bulk{command.server, command.group, command.tenant};
  if (const Load load = load_of(bulk); load.commands < kCommandsInALane && load.cost < kBulkBytes)
    return Place{true, hold(bulk, command.bytes)};
  return fail(Code::kLimit, "server '{}' has too many writes under way", command.server);
}

WriteLanes::Load WriteLanes::load_of(const Key& key) const {
  const auto found = loads_->find(key);
  return found == loads_->end() ? Load() : found->second;
}

std::shared_ptr<void> WriteLanes::hold(const Key& key, size_t cost) {
  Load& load = (*loads_)[key];
  ++load.commands;
  load.cost += cost;
  return {&load, [loads = loads_, key, cost](Load* held) {
            held->cost -= cost;
            if (--held->commands == 0) loads->erase(key);
          }};
}

}  // namespace cw::node
