"""With no macvlan module the tagger can hold nothing, so no block is clean. `status` must not say `healthy`.

A preloaded library misspells that kind in each request, which Linux then refuses as it would without the module.
With --control it is not loaded.
"""

# Fixed: P10

import os
import time
from pathlib import Path

from net import CONTROL, Cluster, chain, main, network, sh
from testbed.script import wait, wait_for

LIBRARY = r"""#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <sys/socket.h>
ssize_t sendto(int fd, const void* data, size_t size, int flags, const struct sockaddr* to, socklen_t length) {
  char* kind = to && to->sa_family == AF_NETLINK ? memmem(data, size, "macvlan", 7) : 0;
  if (kind) kind[6] = 'x';
  return ((__typeof__(&sendto))dlsym(RTLD_NEXT, "sendto"))(fd, data, size, flags, to, length);
}
"""


def test():
    network()
    Path("absent.c").write_text(LIBRARY)
    sh("gcc -shared -fPIC -w absent.c -o absent.so")
    os.environ["LD_PRELOAD"] = "" if CONTROL else os.path.abspath("absent.so")
    cluster = Cluster(chain(), wait=False)
    wait_for(lambda: cluster.metric("tagger", "tap_kernel_chains"), 60, "the tagger to watch")
    wait_for(lambda: cluster.metric("exit", "tap_kernel_chains"), 60, "the exit to watch")
    time.sleep(5)  # Until then `status` may tell of the start.

    def status():
        return cluster.run("status", check=False).stdout

    is_right = wait(cluster.healthy if CONTROL else lambda: "NOT WATCHING" in status(), 30)
    return not is_right, f"/healthz: {cluster.get('tagger', '/healthz')}{status()}"


main(test)
