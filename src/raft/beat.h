#pragma once

#include "base/runtime.h"
#include "raft/tuning.h"

namespace cw::raft {

inline constexpr Nanos kBeat = kHeartbeatTicks * kTick;

// Runs `task` on the beat that many from now, where beats fall on multiples of kBeat on the runtime's clock.
// Waking is most of what an idle process costs, and tasks that keep to the beat share it.
inline void after_beats(Runtime& runtime, int beats, Runtime::Task task) {
  runtime.after(beats * kBeat - runtime.now() % kBeat, std::move(task));
}

}  // namespace cw::raft
