"""N8065. R804's rule counts only the interfaces above a `tx` point. With the stack beneath it, held frames are lost.

Promises 1 and 4: a hold loses no packet, and ChainWitness's own losses never read as tampering.

Six bridges and macvlan devices (--depth N) stand on a veth, and the tagger's point is the `tx` of the topmost (--at N).
A sender on top sends bursts of 1,000 datagrams, which end spells early. With --control nothing is held.
"""

import os

from harness import (CONTROL, CPUS, SERVER_MAC, Cluster, Job, chain, findings, main, network, option, paced, raw, sh,
                     start_sink, tally, udp_frame, warnings)

DEPTH = option("depth", 6)
AT = option("at", DEPTH)


def traffic():
    os.sched_setaffinity(0, CPUS[-1:])
    line = raw(f"layer{DEPTH}")
    for burst in paced(10, 10):
        for serial in range(1000):
            try:
                line.send(udp_frame((1000 * burst + serial) % 65536))
            except OSError:
                pass
    return 10 * 10 * 1000


def test():
    network()
    sh(f"""ip link add name layer0 up type veth peer name cable; ip link set dev cable master link1 up
        bridge fdb replace {SERVER_MAC} dev fw-in master static""")
    for layer in range(1, DEPTH + 1):
        if layer % 2 == 1:
            sh(f"ip link add name layer{layer} up type bridge mcast_snooping 0; "
               f"ip link set dev layer{layer - 1} master layer{layer}")
        else:
            sh(f"ip link add name layer{layer} link layer{layer - 1} up type macvlan")
    cluster = Cluster(chain(tagger=f"layer{AT}:tx", more='carries = "none"' if CONTROL else ""))
    sink = start_sink()
    sent, got = Job(None, traffic).result(), len(sink.result())
    held = cluster.metric("tagger", "tap_delayed_total")
    says_why = any("stacked" in line for line in warnings(cluster))
    assert got > 0 and (CONTROL or held > 0 or says_why), "nothing came, or nothing was held for no cause"
    verdicts = cluster.verdicts(wait=2)
    return got != sent or bool(findings(verdicts)), (
        f"{sent - got} of {sent} datagrams were lost, {held} held; findings {findings(verdicts)}; "
        f"verdicts {tally(verdicts)}")


main(test)
