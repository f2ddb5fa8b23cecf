"""A rig in which a machine's clocks can be slewed, as chrony or systemd-timesyncd do to put a wrong clock right.

Linux then runs the wall clock, CLOCK_MONOTONIC and CLOCK_BOOTTIME faster or slower alike. A preloaded library does
that for one node. The program is unchanged.
"""

import os
import struct
import subprocess
import time
from pathlib import Path

from rig import Rig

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
static volatile struct { long from, until, ppm; } *slew;
static int (*real)(clockid_t, struct timespec *);
static long gained(void) {
  struct timespec t;
  real(CLOCK_MONOTONIC, &t);
  const long now = t.tv_sec * 1000000000L + t.tv_nsec, end = now < slew->until ? now : slew->until;
  return end > slew->from ? (end - slew->from) * slew->ppm / 1000000 : 0;
}
static void shift(struct timespec *t, long by) {
  const long n = t->tv_sec * 1000000000L + t->tv_nsec + by;
  *t = (struct timespec){n / 1000000000L, n % 1000000000L};
}
__attribute__((constructor)) static void begin(void) {
  real = dlsym(RTLD_NEXT, "clock_gettime");
  slew = mmap(0, 24, PROT_READ, MAP_SHARED, open(getenv("SLEW"), O_RDONLY), 0);
}
int clock_gettime(clockid_t id, struct timespec *t) {
  if (!slew) return syscall(SYS_clock_gettime, id, t);
  const int result = real(id, t);
  if (id == CLOCK_MONOTONIC || id == CLOCK_BOOTTIME || id == CLOCK_REALTIME) shift(t, gained());
  return result;
}
int recvmmsg(int fd, struct mmsghdr *all, unsigned most, int flags, struct timespec *limit) {
  const int count = syscall(SYS_recvmmsg, fd, all, most, flags, limit);
  for (int n = 0; n < count; ++n)
    for (struct cmsghdr *c = CMSG_FIRSTHDR(&all[n].msg_hdr); c; c = CMSG_NXTHDR(&all[n].msg_hdr, c))
      if (c->cmsg_level == SOL_SOCKET && c->cmsg_type == SCM_TIMESTAMPING) shift((void *)CMSG_DATA(c), gained());
  return count;
}
int pthread_cond_clockwait(pthread_cond_t *c, pthread_mutex_t *m, clockid_t id, const struct timespec *at) {
  struct timespec t = *at;
  shift(&t, -gained());
  return ((__typeof__(&pthread_cond_clockwait))dlsym(RTLD_NEXT, "pthread_cond_clockwait"))(c, m, id, &t);
}
"""


class SlewRig(Rig):
    def start(self, node):
        library, clock = Path(self.folder, "slew.so"), Path(self.folder, node + ".slew")
        if not library.exists():
            command = ["clang-19", "-shared", "-fPIC", "-xc", "-o", library, "-"]
            subprocess.run(command, input=LIBRARY, text=True, check=True)
        if not clock.exists():
            clock.write_bytes(bytes(24))
        os.environ.update(LD_PRELOAD=str(library), SLEW=str(clock))
        super().start(node)
        del os.environ["LD_PRELOAD"]

    def slew(self, node, ppm, start, end):
        """Once for each node, and before `start`."""
        zero = time.monotonic() - self.now()
        with open(Path(self.folder, node + ".slew"), "r+b") as clock:
            clock.write(struct.pack("3q", int((zero + start) * 1e9), int((zero + end) * 1e9), ppm))

    def cut_off(self, node, start, end):
        """Nobody can call the node. Tenants' packets still pass it."""
        rows = subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines()
        ports = ", ".join(row.split()[3].split(":")[-1] for row in rows if f"pid={self.nodes[node].pid}," in row)
        hook = "type filter hook input priority 0"
        rules = f"table ip cut {{ chain c {{ {hook}; tcp dport {{ {ports} }} drop; }}; }}"
        self.later(start, subprocess.Popen, ["nft", rules])
        self.later(end, subprocess.Popen, ["nft", "delete table ip cut"])
