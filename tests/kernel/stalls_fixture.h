#pragma once

#include <linux/pkt_cls.h>

#include "tests/kernel/gates_fixture.h"

namespace cw::kernel {

class SlowCpuGatesTest : public GatesTest {
 protected:
  static constexpr int kAnyCpu = -1;

  // On this CPU, each of so many filters takes many milliseconds over each frame that `d` receives. An
  // emulator would take far longer, but for `most`.
  static void slow_down(int slow, uint32_t filters = 1, int32_t most = INT32_MAX) {
    std::vector<bpf_insn> steps{
        {BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_get_smp_processor_id},
        {BPF_JMP | BPF_JNE | BPF_K, 0, 0, static_cast<int16_t>(slow == kAnyCpu ? 0 : 107), slow},
        {BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_ktime_get_ns},
        {BPF_ALU64 | BPF_MOV | BPF_X, 7, 0, 0, 0},
        {BPF_ALU64 | BPF_MOV | BPF_K, 6, 0, 0, 4000}};
    steps.insert(steps.end(), 100, {BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_ktime_get_ns});
    steps.insert(steps.end(), {{BPF_ALU64 | BPF_SUB | BPF_X, 0, 7, 0, 0},
                               {BPF_JMP | BPF_JGT | BPF_K, 0, 0, 2, most},
                               {BPF_ALU64 | BPF_SUB | BPF_K, 6, 0, 0, 1},
                               {BPF_JMP | BPF_JNE | BPF_K, 6, 0, -104, 0},
                               {BPF_ALU64 | BPF_MOV | BPF_K, 0, 0, 0, TC_ACT_UNSPEC},
                               {BPF_JMP | BPF_EXIT, 0, 0, 0, 0}});
    const io::Descriptor program = load_other(steps);
    for (uint32_t handle = 1; handle <= filters; ++handle) {
      const TcFilter filter{index_of("d"), Point::Direction::kRx, handle, 1};
      ASSERT_TRUE(filter.add_clsact() && filter.attach(program.get()));
    }
  }

  // Leaves this thread on another CPU than the one that stalls, for 10 ms a filter, with chain 1's last
  // packet.
  void leave_a_stalled_cpu(uint32_t filters) {
    move_to(sched_getcpu());
    slow_down(sched_getcpu(), filters, 10 * kMillisecond);
    watcher->gates()->set_schedule(1, kShut);
    send_until_one_waits();
    move_to(other_cpu());
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
};

}  // namespace cw::kernel
