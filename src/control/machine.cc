#include "control/machine.h"

#include "control/commands.h"
#include "control/protocol.h"
#include "control/upgrade.h"

namespace cw::control {

Machine::Machine(const raft::View& saved, Hooks hooks) : saved_(saved), hooks_(std::move(hooks)) { load(); }

Result<std::string> Machine::apply(std::string_view command, raft::Batch& changes) {
  const auto parsed = parse_message<pb::ControlCommand>(std::string(command));
  if (!parsed) return parsed.error();
  if (parsed->has_restatement()) {
    const Status applied = apply_restatement(*parsed, saved_, state_, changes);
    return applied ? Result<std::string>() : applied.error();
  }
  const pb::ControlResult result = execute(state_, *parsed);
  state_.flush(changes);
  if (is_to_be_repeated(result)) return outcome_of(result).error();
  return result.SerializeAsString();
}

void Machine::applied() { hooks_.applied(state_.take_touched()); }

void Machine::reload() {
  state_ = ClusterState();
  load();
  std::set<std::string> everyone;
  for (const auto& [name, node] : state_.nodes()) everyone.insert(name);
  hooks_.applied(everyone);
}

void Machine::load() {
  if (const Status loaded = state_.load(saved_); !loaded) {
    state_ = ClusterState();
    hooks_.unreadable(loaded.error());
  }
}

const Machine* machine_on(const raft::Host& host) {
  return static_cast<const Machine*>(host.machine(kControlGroup));
}

const ClusterState* state_on(const raft::Host& host) {
  const Machine* machine = machine_on(host);
  if (machine == nullptr || !machine->state().seeded() || awaits_upgrade(machine->state())) return nullptr;
  return &machine->state();
}

}  // namespace cw::control
