#include "control/certificate_clock.h"

#include "control/machine.h"
#include "control/protocol.h"

namespace cw::control {
namespace {

constexpr int kStepsInALife = 56;  // Three hours each, if a certificate lasts a week.

}  // namespace

CertificateClock::CertificateClock(Runtime& runtime, raft::Host& host, Client& client, Nanos issued,
                                   Nanos life)
    : runtime_(runtime), host_(host), client_(client), issued_(issued), life_(life) {}

void CertificateClock::note_life(Nanos life) {
  if (life >= life_ || (life > shortest_ && runtime_.now() < shortest_until_)) return;
  shortest_ = life;
  shortest_until_ = runtime_.now() + life / 2;
}

void CertificateClock::tick() {
  const ClusterState* state = state_on(host_);
  if (state == nullptr || issued_ == 0) return;
  const Nanos time = state->trust().time();
  if (std::exchange(seen_, time) != time) seen_at_ = runtime_.now();
  const bool hurried = runtime_.now() < shortest_until_;
  const bool leads = host_.leads(kControlGroup);
  const Nanos step = (hurried ? shortest_ : life_) / kStepsInALife * (leads ? 1 : 2);
  const bool due = time == 0 ? leads : runtime_.now() - seen_at_ >= step;
  if (!due || !(leads || hurried) || std::exchange(proposing_, true)) return;

  pb::ControlCommand command;
  command.set_certificate_time_was(time);
  command.set_set_certificate_time(time == 0 ? issued_
                                             : std::clamp(runtime_.wall(), time - step, time + 2 * step));
  seen_at_ = runtime_.now();
  client_.submit(std::move(command), [this](const Result<pb::ControlResult>&) { proposing_ = false; });
}

}  // namespace cw::control
