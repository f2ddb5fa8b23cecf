#include "lab/failover/disturbance.h"

#include <csignal>

#include "lab/live/station_runner.h"

namespace cw::lab {
namespace {

constexpr const char* kHeir = "verifier-2";

constexpr Nanos kPause = 3 * kSecond;
constexpr Nanos kLongestMove = 30 * kSecond;
constexpr Nanos kLookEvery = 10 * kMillisecond;
constexpr Nanos kMidway = 400 * kMillisecond;  // By then the heir has claimed its chains, and is replaying.

Status drain(TaplessCluster& cluster, bool wait_for_heir) {
  const auto heirs_chains = [&] { return cluster.metric(kHeir, "chainwitness_chains").value_or(0); };
  const double chains_before = heirs_chains();
  if (Status accepted = cluster.drain(kFirstVerifier); !accepted || !wait_for_heir) return accepted;
  for (const Nanos limit = lab_now() + kLongestMove; heirs_chains() <= chains_before;) {
    if (lab_now() > limit) return fail(Code::kUnavailable, "{} never got a chain", kHeir);
    sleep_until(lab_now() + kLookEvery);
  }
  sleep_until(lab_now() + kMidway);
  return {};
}

}  // namespace

Status disturb(TaplessCluster& cluster, const Disturbance& disturbance) {
  if (disturbance.drain) {
    if (Status drained = drain(cluster, disturbance.to_heir); !drained) return drained;
  }
  node::Supervisor& supervisor = cluster.supervisor();
  const Result<std::string> chosen = disturbance.to_leader
                                         ? cluster.busiest_leader()
                                         : std::string(disturbance.to_heir ? kHeir : kFirstVerifier);
  if (!chosen) return chosen.error();
  const std::string& victim = *chosen;
  if (disturbance.harm == Disturbance::Harm::kKill) supervisor.kill(victim);
  if (disturbance.harm == Disturbance::Harm::kCrash) supervisor.signal(victim, SIGKILL);
  if (disturbance.harm == Disturbance::Harm::kPause) {
    supervisor.signal(victim, SIGSTOP);
    sleep_until(lab_now() + kPause);
    supervisor.signal(victim, SIGCONT);
  }
  return {};
}

}  // namespace cw::lab
