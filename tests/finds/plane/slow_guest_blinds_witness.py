"""H401. A function in a virtual machine that takes a moment to read a burst blinds its witness, so its tampering
gets no finding.

Promise 4: "A tap's own trouble excuses only what it can explain". docs/witness-guide.md, "Frames that get past a
tap": time is `tap_blind` only "if more was delivered than seen for half a second".

Trigger: the function sits behind two tap devices, as a guest does, and needs 2 ms for a packet. The client sends a
burst of 200 every 0.7 s. The function adds one forged packet to each burst. No frame gets past any tap. With
--control the function reads at once. With --honest it forges nothing, and no block may be `tap_blind`. """

# Open: H401
# Needs: cores
# Shows: by timing
import fcntl
import select

import os
import struct
import sys
import time

from harness import CONTROL, Cluster, Job, chain, findings, main, network, paced, raw, sh, sink, tally, udp_frame

HONEST = "--honest" in sys.argv
BURSTS, SIZE = 14, 200


def tap_device(name, bridge):
    handle = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(handle, 0x400454CA, struct.pack("16sH", name.encode(), 0x1002))  # TUNSETIFF: a tap with no extra header
    sh(f"ip link set dev {name} master {bridge} up")
    return handle


def guest(inward, outward):
    forged = 0
    while select.select([inward], [], [], 3)[0]:
        frame = os.read(inward, 2000)
        if not CONTROL:
            time.sleep(0.002)
        if not HONEST and struct.unpack("!I", frame[42:46])[0] % SIZE == 30:
            forged += os.write(outward, frame[:-4] + b"evil") > 0
        os.write(outward, frame)
    return forged


def bursts():
    line = raw("eth0")
    for burst in paced(BURSTS * 0.7 + 0.01, 1 / 0.7):
        for serial in range(burst * SIZE, (burst + 1) * SIZE):
            line.send(udp_frame(serial, more=b"good"))


def test():
    network()
    sh("ip link delete fw-in; ip link delete fw-out")
    inward, outward = tap_device("fw-in", "link1"), tap_device("fw-out", "link2")
    cluster = Cluster(chain())
    function, receiver = Job(None, guest, inward, outward), Job("server", sink)
    time.sleep(0.3)
    Job("client", bursts).result()
    health = cluster.get("witness", "/healthz").strip()
    forged, got = function.result(), receiver.result()
    assert len(got) == BURSTS * SIZE + forged and sum(data.endswith(b"evil") for data in got) == forged, (
        len(got),
        forged,
    )
    verdicts = cluster.verdicts(wait=3)
    told, logged = sum(findings(verdicts).values()), cluster.metric("witness", "tap_packets_total")
    return (
        told < forged or tally(verdicts).get("tap_blind", 0) > 0 or health != "ok",
        (
            f"expected {forged} forged packets told, none tap_blind and health ok; got {findings(verdicts)},"
            f" {tally(verdicts)}, /healthz {health!r}; the witness logged {logged} frames of {2 * len(got) - forged}"
        ),
    )


main(test)
