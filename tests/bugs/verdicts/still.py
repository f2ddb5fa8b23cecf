"""A rig whose nodes can be suspended as a machine is: CLOCK_MONOTONIC stands still, and the wall clock goes on.

A preloaded library takes the lost time off the clock, and can step a node's wall clock. The program is unchanged.
With `--unaware` CLOCK_BOOTTIME stands still too, as in a virtual machine that is not told of its pause. With `--coarse`
it misses 0.9 s of a long sleep, as where Linux measures that by a clock of whole seconds.
"""

import os
import struct
import subprocess
import sys
from pathlib import Path

from rig import CONTROL, Rig

UNCOUNTED = 2**62 if "--unaware" in sys.argv else 900_000_000 if "--coarse" in sys.argv else 0
LIBRARY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *lost;
static int (*real)(clockid_t, struct timespec *);
static void shift(struct timespec *t, long by) {
  const long n = t->tv_sec * 1000000000L + t->tv_nsec + by;
  *t = (struct timespec){n / 1000000000L, n % 1000000000L};
}
__attribute__((constructor)) static void begin(void) {
  real = dlsym(RTLD_NEXT, "clock_gettime");
  lost = mmap(0, 16, PROT_READ, MAP_SHARED, open(getenv("STILL"), O_RDONLY), 0);
}
int clock_gettime(clockid_t id, struct timespec *t) {
  if (!lost) return syscall(SYS_clock_gettime, id, t);
  long was, result;
  do { was = *lost; result = real(id, t); } while (was != *lost);
  if (id == CLOCK_MONOTONIC) shift(t, -was);
  if (id == CLOCK_BOOTTIME) shift(t, was < UNCOUNTED ? -was : -UNCOUNTED);
  if (id == CLOCK_REALTIME) shift(t, lost[1]);
  return result;
}
int recvmmsg(int fd, struct mmsghdr *all, unsigned most, int flags, struct timespec *limit) {
  const int count = syscall(SYS_recvmmsg, fd, all, most, flags, limit);
  for (int n = 0; n < count; ++n)
    for (struct cmsghdr *c = CMSG_FIRSTHDR(&all[n].msg_hdr); c; c = CMSG_NXTHDR(&all[n].msg_hdr, c))
      if (c->cmsg_level == SOL_SOCKET && c->cmsg_type == SCM_TIMESTAMPING) shift((void *)CMSG_DATA(c), lost[1]);
  return count;
}
int pthread_cond_clockwait(pthread_cond_t *c, pthread_mutex_t *m, clockid_t id, const struct timespec *at) {
  struct timespec t = *at;
  if (id == CLOCK_MONOTONIC) shift(&t, *lost);
  return ((__typeof__(&pthread_cond_clockwait))dlsym(RTLD_NEXT, "pthread_cond_clockwait"))(c, m, id, &t);
}
"""


class StillRig(Rig):
    def start(self, node):
        library, clock = Path(self.folder, "still.so"), Path(self.folder, node + ".still")
        if not library.exists():
            command = ["clang-19", "-shared", "-fPIC", f"-DUNCOUNTED={UNCOUNTED}L", "-xc", "-o", library, "-"]
            subprocess.run(command, input=LIBRARY, text=True, check=True)
        if not clock.exists():
            clock.write_bytes(bytes(16))
        os.environ.update(LD_PRELOAD=str(library), STILL=str(clock))
        super().start(node)
        del os.environ["LD_PRELOAD"]

    def owner(self):
        return next(word for word in self.cli("chain", "list").split() if word.startswith("verifier-"))

    def set_wall_clock(self, node, ahead):
        with open(Path(self.folder, node + ".still"), "r+b") as clock:
            clock.seek(8)
            clock.write(struct.pack("q", int(ahead * 1e9)))

    def suspend(self, nodes, start, end):
        """With `--control` they are paused for as long, and their clock runs on."""

        def stop():
            self.stopped = [self.pause(node) for node in nodes] and self.now()

        def wake():
            lost = 0 if CONTROL else int((self.now() - self.stopped - 0.002) * 1e9)
            for node in nodes:
                with open(Path(self.folder, node + ".still"), "r+b") as clock:
                    (before,) = struct.unpack("q", clock.read(8))
                    clock.seek(0)
                    clock.write(struct.pack("q", before + lost))
            for node in nodes:
                self.pause(node, False)

        self.later(start, stop)
        self.later(end, wake)
