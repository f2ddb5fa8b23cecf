#include "lab/live/slow_core.h"

#include <filesystem>

#include "lab/live/station_runner.h"
#include "lab/traffic/random.h"

namespace cw::lab {
namespace {

constexpr double kShortestSlice = 5 * kMillisecond;
constexpr double kLongestSlice = 50 * kMillisecond;

Status give_core(std::jthread& rival, const cpu_set_t& core) {
  pthread_setaffinity_np(rival.native_handle(), sizeof core, &core);
  const sched_param lowest{.sched_priority = 1};
  if (pthread_setschedparam(rival.native_handle(), SCHED_FIFO, &lowest) == 0) return {};
  return fail(Code::kDenied, "slowing a core needs real-time scheduling (CAP_SYS_NICE)");
}

void steal(const std::stop_token& stop, double share, Random random, Nanos time, Nanos end) {
  const double mean_gap = (kShortestSlice + kLongestSlice) / 2 * (1 - share) / share;
  while (true) {
    time += static_cast<Nanos>(random.exponential(mean_gap));
    while (lab_now() < time && time < end && !stop.stop_requested())
      sleep_until(std::min(time, lab_now() + kSecond));
    if (time >= end || stop.stop_requested()) return;
    time += static_cast<Nanos>(random.between(kShortestSlice, kLongestSlice));
    while (lab_now() < time) {
    }
  }
}

}  // namespace

Result<std::unique_ptr<SlowCore>> SlowCore::take() {
  cpu_set_t rest{};
  sched_getaffinity(0, sizeof rest, &rest);
  if (CPU_COUNT(&rest) < 2) return fail(Code::kLimit, "this needs two cores");
  int last = CPU_SETSIZE - 1;
  while (!CPU_ISSET(last, &rest)) --last;
  auto core = std::make_unique<SlowCore>();
  CPU_SET(last, &core->core_);
  CPU_CLR(last, &rest);
  sched_setaffinity(0, sizeof rest, &rest);
  return core;
}

void SlowCore::confine(pid_t process) const {
  std::error_code gone;
  for (const auto& thread : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process), gone))
    sched_setaffinity(std::stoi(thread.path().filename()), sizeof core_, &core_);
}

Status SlowCore::slow_to(double share) {
  rival_ = std::jthread([spin = static_cast<Nanos>((1 - share) * kMillisecond)](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (const Nanos now = lab_now(); now % kMillisecond >= spin)
        sleep_until(now - now % kMillisecond + kMillisecond);
    }
  });
  return give_core(rival_, core_);
}

Result<std::vector<std::jthread>> Theft::start(Nanos from, Nanos to) const {
  cpu_set_t all{};
  sched_getaffinity(0, sizeof all, &all);
  std::vector<std::jthread> thieves;
  for (int number = 0; number < CPU_SETSIZE && share > 0; ++number) {
    if (!CPU_ISSET(number, &all)) continue;
    cpu_set_t core{};
    CPU_SET(number, &core);
    thieves.emplace_back(steal, share, Random(scramble(seed, together ? 0 : thieves.size())), from, to);
    if (const Status given = give_core(thieves.back(), core); !given) return given.error();
  }
  return thieves;
}

}  // namespace cw::lab
