"""V305. At a `tx` point, held frames stay charged to their sender's socket, so one that may not sleep loses datagrams.

Promise: a hold loses no packet. A spell ends at 128 packets, but Linux's default send buffer is full at 93 of 1,400
bytes.

A container sends 100 datagrams of 1,400 bytes every 10 ms, as a video server sends a picture, on a non-blocking socket
with default buffers. With nothing held, each has left the host before sendto() returns, so the buffer is always empty.
With --control the chain has `carries = "none"`.
"""

from harness import CONTROL, CPUS, Cluster, Flow, chain, main, network, option, tally, warnings


def test():
    network()
    cluster = Cluster(chain(option("at", "fw-in:tx"), more='carries = "none"' if CONTROL else ""))
    seen = Flow(20, 10000, 1400, move=option("move", 0), burst=100, nonblocking=1, cpus=CPUS[-2:]).result()
    return seen["refused"] + seen["lost"] > 0, (
        f"{seen['refused']} of {seen['sent'] + seen['refused']} datagrams got EAGAIN, "
        f"and {seen['lost']} more were lost; "
        f"verdicts {tally(cluster.verdicts(wait=2))}, warnings {warnings(cluster)}")


main(test)
