"""H414. What a spell lets go at once overflows the ring of a veth that has GRO, so the tagger loses packets and the
function is accused.

Promise 4: "ChainWitness's own overload or losses never read as tampering." CHANGELOG.md: "The kernel holds a
tagger's packets. None is lost when the tagger is killed, paused or late, or in a surge". docs/witness-guide.md:
"The function keeps its wiring and its offloads".

Trigger: the function's veth has GRO on, and the host's end does not pass merged frames. So Linux gives it a ring of
256 packets. The client sends, 100 times a second, 6 writes of 60 datagrams each. With --control the chain has
`carries = "none"`: all taps run, and nothing is held. """

# Open: H414
# Needs: cores
# Shows: by timing
import os
import random
import socket
import time

from harness import CONTROL, CPUS, Cluster, Job, SERVER, chain, findings, main, network, paced, sh, sink


def traffic():
    os.sched_setaffinity(0, [random.choice(CPUS)])
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.setsockopt(socket.IPPROTO_UDP, 103, 100)  # UDP_SEGMENT
    for _ in paced(10, 100):
        for data in [os.urandom(6000) for _ in range(6)]:
            line.sendto(data, (SERVER, 5000))
    return 1000 * 6 * 60


def test():
    network()
    sh("ethtool -K fw-in tso off tx-udp-segmentation off")
    sh("ethtool -K ea gro on", "fw")
    cluster = Cluster(chain(more='carries = "none"' if CONTROL else ""))
    receiver = Job("server", lambda: len(sink()))
    time.sleep(0.3)
    sent, got = Job("client", traffic).result(), receiver.result()
    found = findings(cluster.verdicts(wait=2))
    return (
        got != sent or bool(found),
        (
            f"expected all {sent} packets to arrive, with no finding; {sent - got} were lost, the veth dropped"
            f" {sh('cat /sys/class/net/fw-in/statistics/tx_dropped').strip()}, findings {found}; the tagger held"
            f" {cluster.metric('tagger', 'tap_delayed_total')}"
        ),
    )


main(test)
