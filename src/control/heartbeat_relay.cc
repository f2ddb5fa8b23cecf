#include "control/heartbeat_relay.h"

#include "control/machine.h"
#include "control/protocol.h"
#include "raft/beat.h"

namespace cw::control {
namespace {

constexpr Nanos kTimeout = 500 * kMillisecond;
constexpr Nanos kTellRatesEvery = 3 * kSecond;
constexpr int kWorthABatch = 16;  // Fewer go at every second beat.
constexpr size_t kUnevenCallers = 100;
constexpr int kMostBeatsBehind = kLongestLag / raft::kBeat;

// A leader may have been alone for this long. If it outlasted its followers, all their nodes would come to
// it.
constexpr Nanos kTimeToResign = raft::kSilenceTicks * raft::kTick;

}  // namespace

HeartbeatRelay::HeartbeatRelay(Runtime& runtime, raft::Host& host, Roster& roster, raft::Address self)
    : runtime_(runtime), host_(host), roster_(roster), self_(std::move(self)) {
  serve<pb::Heartbeats, pb::Heartbeats>(
      runtime_, kRelay, [this](const pb::Heartbeats& batch, const auto& answer) { answer(receive(batch)); });
  raft::after_beats(runtime_, 1, [this] { send(); });
}

void HeartbeatRelay::pass_on(const pb::SyncRequest& request) {
  if (host_.leads(kControlGroup)) return;
  pb::Heartbeats::Beat& beat = *waiting_.add_beats();
  beat.set_node(request.node().name());
  beat.set_revision(request.revision());
  beat.set_first(request.first());
  *beat.mutable_report() = request.report();
}

bool HeartbeatRelay::in_touch() const { return host_.leads(kControlGroup) || beats_in_touch_ > 0; }

// An empty batch goes too, since it tells the leader that silence from this replica's verifiers is theirs.
void HeartbeatRelay::send() {
  raft::after_beats(runtime_, 1, [this] { send(); });
  if (beats_in_touch_ > 0) --beats_in_touch_;
  if (beats_behind_ < kMostBeatsBehind) ++beats_behind_;
  if (runtime_.now() / raft::kBeat % 2 == 0 && waiting_.beats_size() < kWorthABatch) return;
  pb::Heartbeats batch = std::exchange(waiting_, {});
  const auto status = host_.status(kControlGroup);
  if (!status || status->leader.empty() || status->recovering) return;
  if (status->leader == self_) {
    beats_in_touch_ = 1 + (kOutOfTouchLimit - kTimeToResign) / raft::kBeat;
    return;
  }
  batch.set_relay(self_);
  batch.set_callers(callers_);
  call<pb::Heartbeats>(runtime_, status->leader, kRelay, batch, kTimeout,
                       [this, applied = status->applied](const Result<pb::Heartbeats>& answer) {
                         if (!answer) return;
                         roster_.hear_rates(*answer);
                         owed_ = std::min(owed_, answer->applied());
                         if (applied >= owed_)
                           std::tie(owed_, beats_behind_) = std::pair(answer->applied(), 0);
                         if (beats_behind_ < kMostBeatsBehind)
                           beats_in_touch_ = kOutOfTouchLimit / raft::kBeat;
                         others_ = {{answer->relay(), {answer->callers(), runtime_.now()}}};
                       });
}

Result<pb::Heartbeats> HeartbeatRelay::receive(const pb::Heartbeats& batch) {
  const ClusterState* state = state_on(host_);
  if (state == nullptr || !host_.leads(kControlGroup)) return fail(Code::kUnavailable, "it does not lead");
  roster_.hear(*state, batch, runtime_.now());
  others_[batch.relay()] = {batch.callers(), runtime_.now()};
  pb::Heartbeats answer = emptiest();
  answer.set_applied(host_.status(kControlGroup)->applied);
  if (Nanos& due = rates_due_[batch.relay()]; runtime_.now() >= due) {
    due = runtime_.now() + kTellRatesEvery;
    roster_.tell_rates(answer);
  }
  return answer;
}

pb::Heartbeats HeartbeatRelay::emptiest() const {
  pb::Heartbeats least;
  least.set_relay(self_);
  least.set_callers(callers_);
  for (const auto& [address, load] : others_) {
    if (load.callers >= least.callers() || load.heard_at < runtime_.now() - kTimeout) continue;
    least.set_relay(address);
    least.set_callers(load.callers);
  }
  return least;
}

raft::Address HeartbeatRelay::emptier_than(size_t callers) {
  callers_ = callers;
  const pb::Heartbeats least = emptiest();
  return callers > least.callers() + kUnevenCallers && least.relay() != self_ ? least.relay() : "";
}

}  // namespace cw::control
