"""N2320. A chain's queues on several CPUs open at one instant, and overflow the ring of a veth with GRO.

Promise 4: "ChainWitness's own overload or losses never read as tampering."

Trigger: the function's veth has a ring of 256 packets, as in H414. 20 times a second, the client sends 120
datagrams from each of its CPUs in turn. With --trunk, or under three CPUs, it sends 60 from one CPU to each of
six other chains of a trunk. With --control all have `carries = "none"`.
"""

# Open: H414
# Open: N2320
# Shows: by timing

import os
import socket
import sys
import time

from harness import CONTROL, CPUS, SERVER, Cluster, Job, chain, findings, main, network, paced, sh, sink

TRUNK = "--trunk" in sys.argv or len(CPUS) < 3
TRAINS = 1 if TRUNK else 2
WAYS = [(CPUS[0], f"10.{each}.0.1") for each in range(6)] if TRUNK else [(cpu, SERVER) for cpu in CPUS[:4]]


def traffic():
    lines = [socket.socket(type=socket.SOCK_DGRAM) for _ in WAYS]
    for line in lines:
        line.setsockopt(socket.IPPROTO_UDP, 103, 100)  # UDP_SEGMENT
    for _ in paced(15, 20):
        for line, (cpu, target) in zip(lines, WAYS):
            os.sched_setaffinity(0, [cpu])
            for data in [os.urandom(6000) for _ in range(TRAINS)]:
                line.sendto(data, (target, 5000))
    return 300 * len(WAYS) * TRAINS * 60


def chains():
    carries = 'carries = "none"' if CONTROL else ""
    if not TRUNK:
        return chain(more=carries)
    return chain(more=f'select = ["net 192.0.2.0/24"]\n{carries}') + "".join(
        chain(name=f"c{each}", vni=101 + each, more=f'select = ["net 10.{each}.0.0/16"]\n{carries}')
        for each in range(6))


def test():
    network()
    sh("ethtool -K fw-in tso off tx-udp-segmentation off")
    sh("ethtool -K ea gro on", "fw")
    sh(f"ip route add default via {SERVER}", "client")
    sh("ip route add local 10.0.0.0/8 dev lo", "server")
    cluster = Cluster(chains())
    receiver = Job("server", lambda: len(sink()))
    time.sleep(0.3)
    sent, got = Job("client", traffic).result(), receiver.result()
    found = findings(cluster.verdicts(wait=2))
    return got != sent or bool(found), (
        f"expected all {sent} packets, and no finding; {sent - got} were lost, the veth dropped "
        f"{sh('cat /sys/class/net/fw-in/statistics/tx_dropped').strip()}, findings {found}")


main(test)
