#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "control/groups.h"
#include "lab/fleet/fleet.h"

namespace cw::fleet {

// The same chain with all its taps in the kernel, where its path may change.
inline pb::ChainSpec watched(pb::ChainSpec spec) {
  spec.add_tagger_at("eth0:rx:4789");
  spec.add_exit_at("eth0:rx:4790 from 10.0.0.4 to 10.0.0.5");
  for (pb::FunctionSpec& function : *spec.mutable_functions()) {
    function.add_enters("eth0:rx:4791 from 10.0.0.4 to 10.0.0.5");
    function.add_leaves("eth0:tx:4791");
  }
  return spec;
}

// A simulated fleet whose nodes are in step. Chain N has the id N + 1, and runs on server N mod servers.
// Times here are simulated, and so the same on every machine.
class Started : public Fleet {
 public:
  Started(const Shape& shape, int chains, uint64_t seed = 1) : Fleet(seed, shape) {
    spdlog::set_level(spdlog::level::err);
    EXPECT_LT(time_until_in_step(20 * kSecond), kForever);
    pb::ControlCommand command;
    for (int i = 0; i < chains; ++i)
      *command.mutable_apply()->add_chains() = chain_spec(i, i % shape.servers);
    if (chains > 0) must(command);
    EXPECT_LT(time_until_in_step(20 * kSecond), kForever);
    world().run_for(3 * kSecond);
  }

  void must(const pb::ControlCommand& command) {
    const auto result = submit(command);
    EXPECT_TRUE(result) << result.error().message;
  }

  Result<pb::ControlResult> apply(const pb::ChainSpec& spec) {
    pb::ControlCommand command;
    *command.mutable_apply()->add_chains() = spec;
    return submit(command);
  }

  void drain(const std::string& node) {
    pb::ControlCommand command;
    command.set_drain_node(node);
    must(command);
  }

  void rotate_key(const std::string& chain) {
    pb::ControlCommand command;
    command.mutable_rotate_key()->set_name(chain);
    must(command);
  }

  // Its copy of chain 0.
  const pb::Chain* held_by(const std::string& node) {
    const pb::ChainRecord* record = agent(node).directory().find_chain(1);
    return record == nullptr ? nullptr : &record->chain();
  }

  pb::NodeStatus status_of(const std::string& node) { return status(node)->nodes(0); }

  bool becomes_safe(const std::string& node, Nanos limit) {
    return time_until([&] { return status_of(node).safe_to_stop(); }, limit, 100 * kMillisecond) < kForever;
  }

  size_t chains_on(const std::string& verifier) { return state()->work(verifier).chains.size(); }

  uint64_t assignments() {
    uint64_t sum = 0;
    for (const pb::ChainRecord& record : state()->chains()) sum += record.assignment();
    return sum;
  }

  int replicas_on(const std::string& node) {
    return std::ranges::count_if(state()->groups(),
                                 [&](const auto& group) { return control::is_member(group.second, node); });
  }

  // Every group has its full number of healthy replicas, and no move is under way.
  bool groups_whole() {
    const auto now = status();
    return now && std::ranges::all_of(now->groups(), [](const pb::GroupStatus& group) {
             return group.healthy() == group.wanted() &&
                    group.replicas().size() == static_cast<int>(group.wanted());
           });
  }

  bool groups_become_whole(Nanos limit) {
    return time_until([&] { return groups_whole(); }, limit, 200 * kMillisecond) < kForever;
  }
};

}  // namespace cw::fleet
