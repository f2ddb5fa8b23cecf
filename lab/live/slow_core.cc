#include "lab/live/slow_core.h"

#include <filesystem>

#include "lab/live/station_runner.h"

namespace cw::lab {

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
  pthread_setaffinity_np(rival_.native_handle(), sizeof core_, &core_);
  const sched_param lowest{.sched_priority = 1};
  if (pthread_setschedparam(rival_.native_handle(), SCHED_FIFO, &lowest) == 0) return {};
  return fail(Code::kDenied, "slowing a core needs real-time scheduling (CAP_SYS_NICE)");
}

}  // namespace cw::lab
