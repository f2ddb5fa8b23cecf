"""H407. On an interface that is no veth, a tap that sees nothing at all of a slow flow does not notice, and the
honest chain is accused.

Promise 4: "lost state and ChainWitness's own overload or losses never read as tampering". docs/witness-guide.md,
"Frames that get past a tap": on "Any other" interface the tap notices "a flow of which it sees nothing".
CHANGELOG.md: "tcx, XDP, an earlier filter and the like give `tap_blind` and failing health, never `clean` or an
accusation."

Trigger: the exit's point is a guest's tap device. The host adds a filter of priority 1 that accepts every frame, so
the exit sees none. The chain carries 3 packets a second, and the guest gets them all. With --control it carries 50
a second, and reads `tap_blind`. """

# Open: H407
# Needs: cores
# Shows: by timing
import fcntl
import select

import os
import struct
import time

from harness import CONTROL, Cluster, Job, chain, findings, main, network, sh, tally, trickle

RATE = 50 if CONTROL else 3


def guest(handle):
    count = 0
    while select.select([handle], [], [], 3)[0]:
        count += len(os.read(handle, 2000)) > 0
    return count


def test():
    network()
    sh("ip link delete out")
    handle = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(handle, 0x400454CA, struct.pack("16sH", b"out", 0x1002))  # TUNSETIFF: a tap with no extra header
    sh("ip link set dev out master link2 up; tc qdisc add dev out clsact")
    cluster = Cluster(chain())
    sh("tc filter add dev out egress prio 1 protocol all u32 match u32 0 0 classid 1:1")
    time.sleep(4)
    receiver = Job(None, guest, handle)
    sent = Job("client", trickle, 15, RATE).result()
    health = cluster.get("exit", "/healthz").strip()
    assert receiver.result() == sent
    verdicts = cluster.verdicts(wait=3)
    return (
        bool(findings(verdicts)) or not tally(verdicts).get("tap_blind"),
        (
            f"all {sent} packets arrived: expected tap_blind and no finding; got {findings(verdicts)},"
            f" {tally(verdicts)}, /healthz {health!r}"
        ),
    )


main(test)
