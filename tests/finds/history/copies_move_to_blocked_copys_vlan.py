"""N3046. permissions.md: "A frame must leave a function with the VLAN tags that it entered with".

A firewall with no `retag` blocks one frame in VLAN 40. Then 16 frames with the same IP packet enter in VLAN 30, and it
sends each out in VLAN 40. With `--control` the blocked frame has other bytes.
"""

# Open: N3046
# Shows: by timing
import struct
import time

from harness import CONTROL, Cluster, main, show, told, udp, unknown
from played import EXIT, FW_IN, FW_OUT, Played, port_of


def in_vlan(frame, vlan):
    return frame[:12] + struct.pack("!2H", 0x8100, vlan) + frame[12:]


def play(web, frame):
    if port_of(frame) >= 30000:
        web.take(frame, FW_IN, FW_OUT, EXIT)


def job():
    web = Played(play, fw="may_drop = true")

    def crossing(frame, enters, leaves):
        def step():
            web.take(in_vlan(frame, enters), ("tagger", 1, "i"))
            time.sleep(0.006)
            web.take(in_vlan(frame, enters), FW_IN)
            if leaves:
                web.take(in_vlan(frame, leaves), FW_OUT, EXIT)

        return step

    steps = [(1, crossing(udp(98, b"first"), 30, 30)), (4, crossing(udp(99, b"y" if CONTROL else b"x"), 40, None))]
    steps += [(5 + n / 2, crossing(udp(99, b"x"), 30, 40)) for n in range(16)]
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        start = web.run(15, steps)
        show(verdicts := cluster.verdicts(web), start)
    doubted, kinds = sum(verdict["packets"] for verdict in verdicts if unknown(verdict)), told(verdicts)[1]
    return not doubted and not kinds, f"16 frames were moved; {doubted} packets are unknown, findings {dict(kinds)}"


main(job)
