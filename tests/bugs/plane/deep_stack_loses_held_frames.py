"""R804. Under a stack of virtual devices, the tagger's own redirects pass Linux's limit on nested sends, and held
frames are lost.

Promises 1 and 4: a hold loses no packet, and ChainWitness's own losses never read as tampering.

Six bridges and macvlan devices (--depth N) stand on the veth whose `tx` is the tagger's point. A sender on top sends
bursts of 200 datagrams, which end spells early. There is no fault. With --control the chain has `carries = "none"`.
"""

import os
import sys

from harness import (CONTROL, CPUS, SERVER_MAC, Cluster, Job, chain, findings, main, network, paced, raw, sh,
                     start_sink, tally, udp_frame, warnings)

DEPTH = int(sys.argv[sys.argv.index("--depth") + 1]) if "--depth" in sys.argv else 6


def traffic():
    os.sched_setaffinity(0, CPUS[-1:])
    line = raw(f"layer{DEPTH}")
    for burst in paced(50, 10):
        for serial in range(200):
            try:
                line.send(udp_frame((200 * burst + serial) % 65536))
            except OSError:
                pass
    return 50 * 10 * 200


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
    cluster = Cluster(chain(tagger="layer0:tx", more='carries = "none"' if CONTROL else ""))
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
