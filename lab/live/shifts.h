#pragma once

#include "lab/station/station.h"

// Sharing out the stages of one machine's stations among threads.
namespace cw::lab {

// A thread does only one of these, so that nothing holds up the stages that must keep time.
enum class Duty : uint8_t { kSources, kMiddle, kLastLinks };

struct ShiftPlan {
  Duty duty = Duty::kMiddle;
  std::vector<std::pair<size_t, Stage>> stages;  // With their stations' numbers, in the order of the path.
};

// Each stage is in one shift. With 0 `threads`, there are as many as the rates call for and `cores` can run.
// There is always at least one for each duty.
std::vector<ShiftPlan> plan_shifts(std::span<const StationSettings> stations, size_t threads, size_t cores,
                                   bool by_belt = false);

}  // namespace cw::lab
