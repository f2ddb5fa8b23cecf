"""V307. At an `rx` point with several queues, a hold reorders a connection that changes its queue.

Promise: a held frame goes on in its connection's order, also when that changes CPU.

The guest is a tap device with two queues, as a virtual machine with several CPUs has. Its sender changes CPU, and so
its queue, after every 5 datagrams (--move), at 10,000 a second. One thread on one CPU writes them all in order, as
QEMU's does. With --control the chain has `carries = "none"`. With --one-queue it is held, but the sender keeps its
queue.
"""

import fcntl
import os
import struct
import sys
import time

from harness import (CONTROL, CPUS, Cluster, Job, chain, listen, main, network, option, paced, sh, tally, udp_frame,
                     warnings)

TUNSETIFF, TAP_WITH_QUEUES = 0x400454CA, 0x1102


def guest(queues):
    os.sched_setaffinity(0, CPUS[-1:])
    move, rate = option("move", 5), option("rate", 10000)
    for serial in paced(rate, 15):
        os.write(queues[0 if "--one-queue" in sys.argv else serial // move % 2], udp_frame(serial))
    return serial + 1


def receive():
    line, got = listen(("", 5000), 256), []
    line.settimeout(2)
    try:
        while True:
            got.append(struct.unpack("!I", line.recv(2000)[:4])[0])
    except TimeoutError:
        return got


def test():
    network()
    queues = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(2)]
    for queue in queues:
        fcntl.ioctl(queue, TUNSETIFF, struct.pack("16sH22x", b"guest", TAP_WITH_QUEUES))
    sh("ip link del in; ip link set dev guest master link1 up")
    cluster = Cluster(chain("guest:rx", more='carries = "none"' if CONTROL else ""))
    receiver = Job("server", receive)
    time.sleep(0.3)
    sent, got = Job(None, guest, queues).result(), receiver.result()
    overtaken, highest = 0, -1
    for serial in got:
        overtaken, highest = overtaken + (serial < highest), max(highest, serial)
    return overtaken > 0 or len(got) != sent, (
        f"{overtaken} of {sent} datagrams were overtaken, and {sent - len(got)} lost; "
        f"verdicts {tally(cluster.verdicts(wait=1))}, the tagger's warnings {warnings(cluster)}")


main(test)
