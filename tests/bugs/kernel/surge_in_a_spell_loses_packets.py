"""A container's surge that begins in a spell outruns the kernel tagger, which then drops all that it holds.

With --control each surge is too short to fill the tagger's room. With --trains the frames reach the tagger whole.
"""

# Fixed: N351
# Fixed: N562 --trains

import os
import socket
import sys
import time

import net

UDP_SEGMENT, EACH, SIZE = 103, 60, 16
TRAINS = "--trains" in sys.argv


def surges(count):
    """Sends slowly until the tagger holds a packet, and then as fast as it can."""
    os.sched_setaffinity(0, net.CPUS[-1:])
    line, sent = socket.socket(type=socket.SOCK_DGRAM), 0
    line.setsockopt(socket.SOL_UDP, UDP_SEGMENT, SIZE)
    held = net.watch_holds()
    for _ in range(count):
        time.sleep(1.2)
        before = held()
        while held() == before:
            time.sleep(0.002)
            line.sendto(os.urandom(SIZE), (net.SERVER, 5000))
            sent += 1
        for _ in range(100 if net.CONTROL else 1500):
            line.sendto(os.urandom(SIZE * EACH), (net.SERVER, 5000))
            sent += EACH
    return sent


def arrived():
    return int(net.sh("cat /sys/class/net/eth0/statistics/rx_packets", "server"))


def test():
    net.network()
    if TRAINS:  # They are cut after the tagger.
        net.sh("ethtool -K fw-in tx-udp-segmentation off")
    else:
        net.sh("ethtool -K eth0 tx-udp-segmentation off", "client")
    cluster = net.Cluster(net.chain())
    before = arrived()
    sent = net.Job("client", surges, 6).result()
    time.sleep(1.5)
    got, counts = arrived() - before, cluster.counts()["tagger"]
    return bool(counts.get("lost")) or got < sent, f"delivered {got} of {sent}, {counts}"


net.main(test)
