// Preloaded into nodes whose wall clocks may step. The file that $CLOCK_STEP names says by how many nanoseconds.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

constexpr int64_t kSecond = 1'000'000'000;

void shift(timespec& time) {
  static const auto* const step = static_cast<const volatile int64_t*>(
      mmap(nullptr, sizeof(int64_t), PROT_READ, MAP_SHARED, open(std::getenv("CLOCK_STEP"), O_RDONLY), 0));
  const int64_t nanos = time.tv_sec * kSecond + time.tv_nsec + *step;
  time = {nanos / kSecond, nanos % kSecond};
}

int (*real_clock)(clockid_t, timespec*) = reinterpret_cast<decltype(real_clock)>(dlsym(RTLD_NEXT, "clock_gettime"));

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int result = real_clock ? real_clock(clock, time) : syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) shift(*time);
  return result;
}

extern "C" time_t time(time_t* copy) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  return copy ? *copy = now.tv_sec : now.tv_sec;
}

// Linux dates an inline tap's datagrams by the wall clock.
extern "C" int recvmmsg(int fd, mmsghdr* messages, unsigned most, int flags, timespec* limit) {
  const int count = syscall(SYS_recvmmsg, fd, messages, most, flags, limit);
  for (int i = 0; i < count; ++i) {
    msghdr* header = &messages[i].msg_hdr;
    for (cmsghdr* control = CMSG_FIRSTHDR(header); control; control = CMSG_NXTHDR(header, control)) {
      if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPING)
        shift(*reinterpret_cast<timespec*>(CMSG_DATA(control)));
    }
  }
  return count;
}
