#include "kernel/sentinel.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>

namespace cw::kernel {
namespace {

// On one CPU, a new thread cannot run until its real-time maker sleeps. A busy machine may do the same.
TEST(Sentinel, TellsOfAPauseThatComesAsSoonAsItIsMade) {
  void* shared = mmap(nullptr, sizeof(PauseFlag), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  PauseFlag& flag = *static_cast<PauseFlag*>(shared);
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    const sched_param lowest{.sched_priority = 1};
    if (sched_setaffinity(0, sizeof one, &one) != 0 || sched_setscheduler(0, SCHED_FIFO, &lowest) != 0)
      _exit(1);
    const Sentinel sentinel(flag, io::Descriptor(eventfd(0, EFD_NONBLOCK)));
    _exit(raise(SIGSTOP));
  }
  int status = 0;
  waitpid(child, &status, WUNTRACED);
  if (WIFEXITED(status)) GTEST_SKIP() << "it needs real-time priority";
  ASSERT_TRUE(WIFSTOPPED(status));
  EXPECT_EQ(flag.awake, 0);
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  munmap(shared, sizeof(PauseFlag));
}

}  // namespace
}  // namespace cw::kernel
