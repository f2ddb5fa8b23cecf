"""N2322. Behind a filter that matches nothing, a guest that pauses still blinds its witness.

Promise 4: "A tap's own trouble excuses only what it can explain".

Trigger: the function sits behind two tap devices, as in H401. The host has a filter of priority 1 on the
first, for an address that nobody uses. Every 1.5 s the function reads nothing for 0.8 s, and then forges 20
packets as it catches up. No frame gets past a tap. With --control there is no filter.
"""

# Open: N2322
# Shows: by timing

import fcntl
import os
import select
import struct
import time

from harness import CONTROL, Cluster, Job, chain, findings, main, network, paced, raw, sh, sink, tally
from harness import udp_frame


def tap_device(name, bridge):
    sh(f"ip link delete {name}")
    handle = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(handle, 0x400454CA, struct.pack("16sH", name.encode(), 0x1002))  # TUNSETIFF
    sh(f"ip link set dev {name} master {bridge} up")
    return handle


def guest(inward, outward):
    while select.select([inward], [], [], 3)[0]:
        frame = os.read(inward, 2000)
        step = struct.unpack("!I", frame[42:46])[0] % 750
        if step == 0:
            time.sleep(0.8)
        if 400 <= step < 420:
            os.write(outward, frame[:-4] + b"evil")
        os.write(outward, frame)


def traffic():
    line = raw("eth0")
    for serial in paced(9, 500):
        line.send(udp_frame(serial, more=b"good"))


def test():
    network()
    inward, outward = tap_device("fw-in", "link1"), tap_device("fw-out", "link2")
    sh("tc qdisc add dev fw-in clsact")
    if not CONTROL:
        sh("tc filter add dev fw-in egress prio 1 protocol ip u32 match ip dst 198.51.100.1/32 classid 1:1")
    cluster = Cluster(chain())
    function, receiver = Job(None, guest, inward, outward), Job("server", sink)
    time.sleep(0.3)
    Job("client", traffic).result()
    health = cluster.get("witness", "/healthz").strip()
    _, got = function.result(), receiver.result()
    assert len(got) == 4620, len(got)
    verdicts = cluster.verdicts(wait=3)
    return sum(findings(verdicts).values()) < 120 or health != "ok", (
        f"expected 120 forged packets told, and health ok; got {findings(verdicts)}, {tally(verdicts)}, "
        f"{health!r}; the witness logged {cluster.metric('witness', 'tap_packets_total')} frames of 9120")


main(test)
