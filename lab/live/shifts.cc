#include "lab/live/shifts.h"

#include <algorithm>
#include <numeric>

namespace cw::lab {
namespace {

// Rough costs in seconds. A stage with few packets a tick sends them singly, whatever it may do.
constexpr double kMessageCost = 10e-6;
constexpr double kBeltCost = 5e-6;  // With the taps' programs, which run inside the send.
constexpr double kPacketCost = 0.5e-6;
constexpr double kSourcePacketCost = 1e-6;
constexpr double kMostTrainsPerSecond = 25'000;

// The share of a core that a thread should need, by duty. A late last link adds jitter.
constexpr std::array kLoadPerThread = {0.4, 0.5, 0.25};

struct Work {
  double load = 0;  // In cores.
  size_t station = 0;
  Stage stage = 0;
};

double load_of(const StationSettings& station, Stage stage, bool source, bool by_belt) {
  double singly = 0;
  double in_trains = 0;
  for (const Route& route : station.routes) {
    if (route.stages[stage]) (route.next[stage].singly ? singly : in_trains) += route.rate;
  }
  return singly * (by_belt ? kBeltCost : kMessageCost) +
         std::min(in_trains, kMostTrainsPerSecond) * kMessageCost +
         (singly + in_trains) * (source ? kSourcePacketCost : kPacketCost);
}

// Gives each piece of work, heaviest first, to the thread that has least.
void share_out(Duty duty, std::vector<Work> work, size_t threads, std::vector<ShiftPlan>& shifts) {
  std::vector<ShiftPlan> own(threads, {duty});
  std::vector<double> loads(threads);
  std::ranges::stable_sort(work, std::greater(), &Work::load);
  for (const Work& piece : work) {
    const auto least = std::ranges::min_element(loads);
    *least += piece.load;
    own[least - loads.begin()].stages.emplace_back(piece.station, piece.stage);
  }
  for (ShiftPlan& shift : own) {
    std::ranges::stable_sort(shift.stages, {}, [](const auto& stage) { return stage.second; });
    if (!shift.stages.empty()) shifts.push_back(std::move(shift));
  }
}

}  // namespace

std::vector<ShiftPlan> plan_shifts(std::span<const StationSettings> stations, size_t threads, size_t cores,
                                   bool by_belt) {
  std::array<std::vector<Work>, kLoadPerThread.size()> work;
  std::array<double, kLoadPerThread.size()> wanted{};
  for (size_t number = 0; number < stations.size(); ++number) {
    const Stage sink = sink_stage(stations[number].path.functions.size());
    for (Stage stage = 0; stage <= sink; ++stage) {
      const auto duty = static_cast<size_t>(stage == sink       ? Duty::kSources
                                            : stage == sink - 1 ? Duty::kLastLinks
                                                                : Duty::kMiddle);
      work[duty].push_back({load_of(stations[number], stage, stage == sink, by_belt), number, stage});
      wanted[duty] += work[duty].back().load / kLoadPerThread[duty];
    }
  }
  const double in_all = std::max(std::reduce(wanted.begin(), wanted.end()), 1e-9);
  const double scale = threads > 0 ? threads / in_all : std::min(1.0, 1.5 * cores / in_all);
  std::vector<ShiftPlan> shifts;
  for (size_t duty = 0; duty < work.size(); ++duty) {
    share_out(static_cast<Duty>(duty), std::move(work[duty]), std::max(1.0, std::ceil(wanted[duty] * scale)),
              shifts);
  }
  return shifts;
}

}  // namespace cw::lab
