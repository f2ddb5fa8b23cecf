#pragma once

#include <bpf/bpf.h>
#include <net/if.h>
#include <sys/syscall.h>

#include <thread>

#include "kernel/program.h"
#include "kernel/tc_filter.h"
#include "kernel/tcx.h"
#include "tests/os/own_network.h"

namespace cw::kernel {

inline void without_privilege(const std::function<void()>& work) {
  std::thread([&] {
    ASSERT_EQ(syscall(SYS_setresuid, 65534, 65534, 65534), 0);  // For this thread alone.
    work();
  }).join();
}

inline int index_of(const char* interface) { return static_cast<int>(if_nametoindex(interface)); }

inline io::Descriptor load_other(const std::vector<bpf_insn>& steps) {
  return io::Descriptor(
      bpf_prog_load(BPF_PROG_TYPE_SCHED_CLS, "other", "", steps.data(), steps.size(), nullptr));
}

// Puts a program of somebody else's on an interface, where it runs before any filter that is there.
inline void add_first_filter(const char* interface, Point::Direction direction,
                             const std::vector<bpf_insn>& steps) {
  const TcFilter filter{index_of(interface), direction, 4, 1};
  ASSERT_TRUE(filter.add_clsact() && filter.attach(load_other(steps).get()));
}

// The same with a program that only returns `verdict`, by tcx. False before Linux 6.6.
inline bool add_tcx(const char* interface, Point::Direction direction, int verdict, bool last = false) {
  const io::Descriptor program =
      load_other({{BPF_ALU64 | BPF_MOV | BPF_K, 0, 0, 0, verdict}, {BPF_JMP | BPF_EXIT, 0, 0, 0, 0}});
  return Tcx{index_of(interface), direction}.attach(program.get(),
                                                    [last](uint32_t /*other*/) { return last; });
}

inline bool has_tcx() { return Tcx{index_of("lo")}.list().revision != 0; }

// Taps then attach there as filters.
inline void add_clsact() { io::OwnNetwork::run("tc qdisc add dev a clsact && tc qdisc add dev b clsact"); }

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
