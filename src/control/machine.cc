#include "control/machine.h"

#include "control/commands.h"
#include "control/editions.h"
#include "control/protocol.h"
#include "control/upgrade.h"

namespace cw::control {

Machine::Machine(const raft::View& saved, Hooks hooks, const Editions& editions)
    : saved_(saved), hooks_(std::move(hooks)), editions_(editions) {
  load();
}

Result<std::string> Machine::apply(std::string_view command, raft::Batch& changes) {
  const auto parsed = parse_message<pb::ControlCommand>(std::string(command));
  if (!parsed) return parsed.error();
  if (!must_speak(parsed->edition(), "group 0's log")) return failure_.error();
  if (parsed->has_restatement()) {
    const Status applied = apply_restatement(*parsed, saved_, state_, changes);
    return applied ? Result<std::string>() : applied.error();
  }
  const pb::ControlResult result = execute(state_, *parsed);
  if (!must_speak(edition_of(state_), "the cluster")) return failure_.error();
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
  Status loaded = state_.load(saved_);
  if (loaded && edition_of(state_) >= kFirstRollingEdition)
    loaded = failure_ = editions_.check(edition_of(state_), "this node's copy of group 0");
  if (!loaded) {
    state_ = ClusterState();
    hooks_.unreadable(loaded.error());
  }
}

// Every program can replay the commands of earlier editions.
bool Machine::must_speak(Edition edition, std::string_view what) {
  if (edition > editions_.own) failure_ = editions_.check(edition, what);
  return bool(failure_);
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
