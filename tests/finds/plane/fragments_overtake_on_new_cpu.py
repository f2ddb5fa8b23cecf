"""H405. The kernel tagger reorders a UDP connection that sends both short and fragmented datagrams, when its sender
changes CPU.

Promise 1: "each connection in order". docs/kernel-tagger.md, "Order": "A connection that moves to another CPU joins
its held frames while the spell lasts."

Trigger: one socket sends 2,000 datagrams a second, every third of them 2,000 bytes long, so that it leaves as two
fragments. Its thread moves to another CPU after every second one. With --control no datagram is fragmented. With
--no-tagger they are, and no ChainWitness runs. """

# Open: H405
# Needs: cores
# Shows: by timing
import os
import socket
import struct
import sys
import time

from harness import CONTROL, CPUS, Cluster, Job, SERVER, chain, main, network, overtaken, paced, timed_sink


def traffic():
    line = socket.socket(type=socket.SOCK_DGRAM)
    for serial in paced(12, 2000):
        if serial % 2 == 0:
            os.sched_setaffinity(0, [CPUS[serial // 2 % 2]])
        size = 2000 if serial % 3 == 0 and not CONTROL else 100
        line.sendto(struct.pack("!Id", serial, time.monotonic()) + bytes(size), (SERVER, 5000))


def test():
    assert len(CPUS) > 1, "it needs two CPUs"
    network()
    cluster = None if "--no-tagger" in sys.argv else Cluster(chain())
    receiver = Job("server", timed_sink)
    time.sleep(0.3)
    Job("client", traffic).result()
    got = [serial for serial, _ in receiver.result()]
    assert len(got) == 24000, len(got)
    held = cluster and cluster.metric("tagger", "tap_delayed_total")
    return (
        overtaken(got) > 2,
        f"expected 24000 datagrams in order; {overtaken(got)} were overtaken; the tagger held {held}",
    )


main(test)
