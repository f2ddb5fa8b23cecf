#include "control/pulse.h"

#include "control/protocol.h"

namespace cw::control {
namespace {

// Copies that are younger than this may pass for the present.
constexpr Nanos kPulseEvery = 2 * kSecond;
constexpr Nanos kRetry = 100 * kMillisecond;

}  // namespace

Pulse::Pulse(Runtime& runtime, const Directory& directory, const std::string& saved,
             std::function<void(std::string)> save)
    : runtime_(runtime), directory_(directory), save_(std::move(save)), groups_(runtime), client_(runtime, groups_) {
  if (!seen_.ParseFromString(saved)) seen_.Clear();
  seen_.clear_restored();
  runtime_.after(0, [this] { beat(); });
}

void Pulse::beat() {
  const std::vector<std::string> members = directory_.group_addresses(kControlGroup);
  if (members.empty()) return runtime_.after(kRetry, [this] { beat(); });
  groups_.set_members(kControlGroup, members);
  seen_.set_revision(std::max(seen_.revision(), directory_.revision()));
  seen_.set_last_chain(std::max(seen_.last_chain(), directory_.last_chain()));
  pb::ControlCommand command;
  *command.mutable_recovery() = seen_;
  client_.submit(std::move(command), [this](const Result<pb::ControlResult>& result) {
    runtime_.after(result || result.error().code != Code::kUnavailable ? kPulseEvery : kRetry, [this] { beat(); });
    if (!result) return;
    seen_.set_pulse(result->pulse());
    if (save_) save_(seen_.SerializeAsString());
  });
}

}  // namespace cw::control
