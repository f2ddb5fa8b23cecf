"""N2763. The end of a hold overflows a shaper on the tagger's own host, if that counts each packet's overhead.

Promise 4: "ChainWitness's own overload or losses never read as tampering."

Trigger: the function's port has a shaper of 30 Mbit/s with a short queue, and a size table for a DSL line. The
client leaves 50 us or more between small packets, so none need wait. With --control it has `carries = "none"`.
"""

# Open: N2763
# Needs: cores
# Shows: by timing

import os
import time

from harness import CONTROL, CPUS, Cluster, Job, chain, findings, main, network, raw, sh, sink, udp_frame


def traffic():
    os.sched_setaffinity(0, CPUS[-1:])
    line, sent, end = raw("eth0"), 0, time.monotonic() + 15
    while time.monotonic() < end:
        sent += line.send(udp_frame(sent, more=bytes(4))) > 0
        due = time.monotonic() + 50e-6
        while time.monotonic() < due:
            pass
    return sent


def test():
    network()
    sh("tc qdisc add dev fw-in root stab linklayer atm overhead 40 tbf rate 30mbit burst 1600 limit 1600")
    cluster = Cluster(chain(more='carries = "none"' if CONTROL else ""))
    receiver = Job("server", lambda: len(sink()))
    time.sleep(0.3)
    sent, got = Job("client", traffic).result(), receiver.result()
    found = findings(cluster.verdicts(wait=2))
    return got != sent or bool(found), (
        f"expected all {sent} packets, and no finding; {sent - got} were lost, findings {found}")


main(test)
