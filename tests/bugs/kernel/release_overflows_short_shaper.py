"""N2323. The end of a hold overflows a shaper's short queue, and the function is accused.

Promise 4: "ChainWitness's own overload or losses never read as tampering."

Trigger: the function's port has a shaper of 100 Mbit/s with a short queue. The client leaves 0.1 ms or more
between packets, so none need wait there. With --control the chain has `carries = "none"`.
With --inside the shaper is in the function's namespace, where the tagger cannot see it.
"""

import os
import sys
import time

from net import CONTROL, CPUS, Cluster, Job, chain, findings, main, network, raw, sh, sink, udp_frame


def traffic():
    os.sched_setaffinity(0, CPUS[-1:])
    line, sent, end = raw("eth0"), 0, time.monotonic() + 10
    while time.monotonic() < end:
        sent += line.send(udp_frame(sent, more=bytes(1100))) > 0
        time.sleep(0.0001)
    return sent


def test():
    network()
    interface, *space = ("eb", "fw") if "--inside" in sys.argv else ("fw-in",)
    sh(f"tc qdisc add dev {interface} root tbf rate 100mbit burst 32kbit limit 6000", *space)
    cluster = Cluster(chain(more='carries = "none"' if CONTROL else ""))
    receiver = Job("server", lambda: len(sink()))
    time.sleep(0.3)
    sent, got = Job("client", traffic).result(), receiver.result()
    healthy, found = cluster.healthy(), findings(cluster.verdicts(wait=2))
    return got != sent or bool(found), (
        f"expected all {sent} packets, and no finding; {sent - got} were lost, findings {found}, "
        f"status healthy: {healthy}")


main(test)
