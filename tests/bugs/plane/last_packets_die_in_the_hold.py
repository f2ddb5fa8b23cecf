"""V303. What a guest sends just before its interface goes is lost in the hold, and the first link was accused.

The loss is a stated limit. Only a frame that is held as its port goes may be lost, which here is the last of each stop.
None may read as tampering, and at least as many must read `tap_overflow`, and not intact.

The guest is a tap device, as a virtual machine has, on the first link's bridge. It sends 100 datagrams a second.
Forty times, its port is set down just after a write has returned, as when it is shut down or migrated. With no hold,
each frame has reached the receiver by then. To save time it stops at a frame that is held, or else after a second.
With --random it stops 150 times, after 0.3 to 0.5 s each. With --control the chain has `carries = "none"`.
"""

import fcntl
import os
import random
import socket
import struct
import sys
import time

from harness import (CONTROL, CPUS, Cluster, Job, chain, enter, findings, listen, main, network, paced, sh, tally,
                     udp_frame)

TUNSETIFF, TAP_WITHOUT_HEADER, SIOCSIFFLAGS = 0x400454CA, 0x1002, 0x8914
RANDOM = "--random" in sys.argv


def guest(stops):
    """Returns how many datagrams it sent, those that came, and the last of each stop."""
    os.sched_setaffinity(0, CPUS[-1:])
    control, device, sent, got = socket.socket(), os.open("/dev/net/tun", os.O_RDWR), 0, set()
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"guest", TAP_WITHOUT_HEADER))
    enter("server")
    sink = listen(("", 5000), 256)
    sink.setblocking(False)

    def receive():
        try:
            while True:
                got.add(struct.unpack("!I", sink.recv(2000)[:4])[0])
        except BlockingIOError:
            pass

    last = set()
    for _ in range(stops):
        fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"guest", 0x1003))
        while open("/sys/class/net/guest/brport/state").read() != "3\n":
            time.sleep(0.005)
        time.sleep(0.02)
        for turn in paced(100, random.uniform(0.3, 0.5) if RANDOM else 1):
            os.write(device, udp_frame(sent))
            sent += 1
            receive()
            if not RANDOM and turn > 30 and sent - 1 not in got:
                break
        fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"guest", 0x1002))
        last.add(sent - 1)
        time.sleep(0.02)
    time.sleep(1)
    receive()
    return sent, got, last


def test():
    network()
    sh("ip link del in; ip tuntap add dev guest mode tap; ip link set dev guest master link1 up")
    cluster = Cluster(chain("guest:rx", more='carries = "none"' if CONTROL else ""))
    stops = 150 if RANDOM else 40
    sent, got, last = Job(None, guest, stops).result()
    verdicts = cluster.verdicts(wait=4)
    lost = set(range(sent)) - got
    assert lost or CONTROL, "no stop met a held frame"
    doubted = tally(row for row in verdicts if not row.get("intact")).get("tap_overflow", 0)
    return bool(lost - (set() if CONTROL else last)) or doubted < len(lost) or bool(findings(verdicts)), (
        f"in {stops} stops, {len(lost)} of {sent} datagrams were lost; "
        f"findings {findings(verdicts)}, verdicts {tally(verdicts)}")


main(test)
