#include "control/certificate_clock.h"

#include "control/commands.h"
#include "control/machine.h"
#include "control/protocol.h"

namespace cw::control {
namespace {

constexpr int kStepsInALife = 56;  // Three hours each, if a certificate lasts a week.

}  // namespace

CertificateClock::CertificateClock(Runtime& runtime, raft::Host& host, Nanos issued, Nanos life)
    : runtime_(runtime), host_(host), issued_(issued), step_(life / kStepsInALife) {}

void CertificateClock::tick() {
  const ClusterState* state = state_on(host_);
  if (state == nullptr || issued_ == 0) return;
  const Nanos time = state->trust().time();
  if (std::exchange(seen_, time) != time) seen_at_ = runtime_.now();
  const bool due = time == 0 || runtime_.now() - seen_at_ >= step_;
  if (!due || !host_.leads(kControlGroup) || std::exchange(proposing_, true)) return;

  pb::ControlCommand command;
  command.set_set_certificate_time(time == 0 ? issued_
                                             : std::clamp(runtime_.wall(), time - step_, time + 2 * step_));
  stamp(command, runtime_.wall(), [this] { return runtime_.random(); });
  seen_at_ = runtime_.now();
  host_.propose(kControlGroup, command.SerializeAsString(),
                [this](const Result<std::string>&) { proposing_ = false; });
}

}  // namespace cw::control
