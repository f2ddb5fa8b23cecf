#include "lab/live/untapped.h"

#include "lab/live/cost_meter.h"

namespace cw::lab {
namespace {

constexpr Nanos kCountEvery = 100 * kMillisecond;
constexpr Nanos kLastPacket = kSecond / 4;  // A source sheds what it would send later than this.

void count(const Truth& truth, MeasuredTime measured, Tally& tally) {
  for (const std::vector<PacketTruth>* packets : {&truth.packets, &truth.unseen}) {
    for (const PacketTruth& packet : *packets) {
      tally.lost_by_lab += packet.fate >= Fate::kLostByLab;
      if (!measured.has(packet.sent)) continue;
      ++tally.offered;
      if (packet.departed != 0) tally.added_delay.add(packet.departed - packet.sent);
      if (packet.transit_us != 0) tally.path_delay.add(packet.transit_us * kMicrosecond);
    }
  }
}

}  // namespace

Result<Summary> run_untapped(Shape shape, const Workload& workload, Schedule schedule) {
  shape.untapped = true;
  shape.linked_witnesses = false;
  const Result<Plan> plan = make_plan(shape, workload, "unused");
  if (!plan) return plan.error();
  const auto network = Network::lay(*plan, shape.hosts.at(0));
  if (!network) return network.error();

  std::vector<std::pair<uint32_t, Truth>> truths;
  std::mutex mutex;
  StationRunner runner(plan->runner_options((*network)->host()));
  std::vector<StationSettings> stations;
  for (size_t server = 0; server < plan->servers.size(); ++server) {
    auto station = plan->station(server);
    auto sockets = station ? (*network)->open_station(server) : station.error();
    if (!sockets) return sockets.error();
    stations.push_back(std::move(*station));
    runner.add(std::move(*sockets));
  }
  schedule.start = lab_now() + kStartIn;
  for (StationSettings& station : stations) {
    station.start = schedule.start;
    station.stop = schedule.stop();
  }

  // The stations' threads only pass the truth on, as they do to a checker.
  Summary summary{.hosts = 1, .host_seconds = static_cast<double>(schedule.length) / kSecond};
  std::map<uint32_t, Nanos> told_through;
  for (const ChainPlan& chain : plan->chains) told_through[chain.route.vni] = kLongAgo;
  const auto count_until = [&](Nanos time) {
    do {
      sleep_until(std::min(time, lab_now() + kCountEvery));
      std::unique_lock lock(mutex);
      const auto taken = std::exchange(truths, {});
      lock.unlock();
      for (const auto& [vni, truth] : taken) {
        count(truth, schedule.measured(), summary.local);
        told_through[vni] = truth.through;
      }
    } while (lab_now() < time);
  };
  const Status started = runner.start(std::move(stations), [&](size_t, uint32_t vni, Truth truth) {
    const std::scoped_lock lock(mutex);
    truths.emplace_back(vni, std::move(truth));
  });
  if (!started) return started.error();
  CostMeter meter(std::bind_front(&StationRunner::cpu_seconds, &runner));
  count_until(schedule.measured().from);
  meter.sample_machine();
  meter.begin();
  count_until(schedule.measured().to);
  meter.sample_machine();
  summary.costs = meter.end();
  while (std::ranges::any_of(told_through,
                             [&](const auto& chain) { return chain.second < schedule.stop() + kLastPacket; }))
    count_until(lab_now() + kCountEvery);
  runner.stop();
  count_until(0);
  summary.add(lab_summary(runner));
  return summary;
}

}  // namespace cw::lab
