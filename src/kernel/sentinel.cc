#include "kernel/sentinel.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <csignal>

namespace cw::kernel {
namespace {

constexpr int kNiceSteps = 10;
constexpr int kRealTimePriority = 2;

static_assert(sizeof(PauseFlag) == sizeof(pollfd) && offsetof(PauseFlag, awake) == offsetof(pollfd, revents));

}  // namespace

void hasten_thread(const std::string& name) {
  io::sharpen_timers();
  io::raise_priority(kNiceSteps);
  const sched_param low{.sched_priority = kRealTimePriority};
  pthread_setschedparam(pthread_self(), SCHED_FIFO, &low);
  pthread_setname_np(pthread_self(), name.c_str());
}

Sentinel::Sentinel(PauseFlag& flag, io::Descriptor nudge) : flag_(flag), nudge_(std::move(nudge)) {
  flag_ = {.fd = nudge_.get(), .events = POLLIN, .awake = POLLIN};
  thread_ = std::thread([this] { run(); });
  started_.wait();  // A thread that is stopped before its first sleep leaves the flag up.
}

Sentinel::~Sentinel() {
  closing_ = true;
  eventfd_write(nudge_.get(), 1);
  thread_.join();
  __atomic_store_n(&flag_.awake, 0, __ATOMIC_SEQ_CST);
}

bool Sentinel::is_up() {
  if (__atomic_load_n(&flag_.awake, __ATOMIC_SEQ_CST) != 0) return true;
  eventfd_write(nudge_.get(), 1);
  return false;
}

// After a pause, the kernel begins the same sleep again. A nudge ends it, and that raises the flag.
void Sentinel::run() {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  hasten_thread("cw-sentinel");
  started_.count_down();
  while (!closing_) {
    poll(reinterpret_cast<pollfd*>(&flag_), 1, -1);
    eventfd_t nudges = 0;
    eventfd_read(nudge_.get(), &nudges);
  }
}

}  // namespace cw::kernel
