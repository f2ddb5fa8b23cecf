#pragma once

#include <bpf/bpf.h>
#include <net/if.h>
#include <sys/syscall.h>

#include <thread>

#include "kernel/program.h"
#include "kernel/tc_filter.h"
#include "tests/os/own_network.h"

namespace cw::kernel {

inline void without_privilege(const std::function<void()>& work) {
  std::thread([&] {
    ASSERT_EQ(syscall(SYS_setresuid, 65534, 65534, 65534), 0);  // For this thread alone.
    work();
  }).join();
}

// Puts a program of somebody else's on an interface, where it runs before any that is there.
inline void add_first_filter(const char* interface, Point::Direction direction,
                             const std::vector<bpf_insn>& steps) {
  const io::Descriptor program(
      bpf_prog_load(BPF_PROG_TYPE_SCHED_CLS, "other", "", steps.data(), steps.size(), nullptr));
  ASSERT_TRUE((TcFilter{static_cast<int>(if_nametoindex(interface)), direction, 4, 1}.attach(program.get())));
}

// The same with a program that only returns `verdict`, by tcx. False before Linux 6.6.
inline bool add_tcx_at_tx(const char* interface, int verdict) {
  constexpr int kTcxEgress = 47;
  const std::array<bpf_insn, 2> steps{
      {{BPF_ALU64 | BPF_MOV | BPF_K, 0, 0, 0, verdict}, {BPF_JMP | BPF_EXIT, 0, 0, 0, 0}}};
  const io::Descriptor program(
      bpf_prog_load(BPF_PROG_TYPE_SCHED_CLS, "other", "", steps.data(), steps.size(), nullptr));
  // NOLINTNEXTLINE(clang-analyzer-optin.core.EnumCastOutOfRange): Debian 12's header lacks it.
  const auto hook = static_cast<bpf_attach_type>(kTcxEgress);
  return bpf_prog_attach(program.get(), if_nametoindex(interface), hook, 0) == 0;
}

// For tests that attach programs, in a network namespace of their own. A derived SetUp() must return if
// IsSkipped().
class InOwnNetwork : public testing::Test {
 protected:
  void SetUp() override {
    if (!network.entered()) GTEST_SKIP() << "making a network namespace needs root";
    const Status may = permitted();
    if (!may && may.error().code == Code::kDenied) GTEST_SKIP() << may.error().message;
    ASSERT_TRUE(may) << may.error().message;
    io::OwnNetwork::run("sysctl -qwe net.ipv6.conf.default.disable_ipv6=1");
  }

  io::OwnNetwork network;
};

}  // namespace cw::kernel
