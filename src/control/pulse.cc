#include "control/pulse.h"

#include "control/protocol.h"

namespace cw::control {
namespace {

// Copies that are younger than this may pass for the present.
constexpr Nanos kPulseEvery = 2 * kSecond;
constexpr Nanos kLookEvery = 100 * kMillisecond;
constexpr Nanos kOutOfTouch = kSecond;

}  // namespace

Pulse::Pulse(Runtime& runtime, const Agent& agent, uint64_t incarnation, const std::string& saved,
             std::function<void(std::string)> save)
    : runtime_(runtime), agent_(agent), save_(std::move(save)), groups_(runtime), client_(runtime, groups_) {
  if (!seen_.ParseFromString(saved) || seen_.incarnation() != incarnation) seen_.Clear();
  seen_.DiscardUnknownFields();
  seen_.set_node(agent.self().name());
  seen_.set_incarnation(incarnation);
  wait();
}

void Pulse::wait() {
  runtime_.after(kLookEvery, [this] { due() ? beat() : wait(); });
}

bool Pulse::due() const {
  const Directory& directory = agent_.directory();
  if (!directory.groups().contains(kControlGroup)) return false;
  return runtime_.now() >= next_beat_ || agent_.synced_at() < runtime_.now() - kOutOfTouch ||
         directory.last_chain() > seen_.last_chain();
}

void Pulse::beat() {
  const Directory& directory = agent_.directory();
  groups_.set_members(kControlGroup, directory.group_addresses(kControlGroup));
  seen_.set_revision(std::max(seen_.revision(), directory.revision()));
  seen_.set_last_chain(std::max(seen_.last_chain(), directory.last_chain()));
  pb::ControlCommand command;
  *command.mutable_seen() = seen_;
  client_.submit(std::move(command), [this](const Result<pb::ControlResult>& result) {
    wait();
    next_beat_ = result ? runtime_.now() + kPulseEvery : kLongAgo;
    if (result) seen_.set_pulse(result->pulse());
    if (save_) save_(seen_.SerializeAsString());
  });
}

}  // namespace cw::control
