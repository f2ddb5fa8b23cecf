"""With receive steering on a container's veth, the brake turns a short surge into a second in which the chain is down.

With --control there is the same stream of 20,000 packets/s, and no surge. Needs four CPUs. Harness: kernel/net.py.
"""

import os
import socket
import time

import net

UDP_SEGMENT, SIZE, RATE = 103, 16, 20_000


def send():
    """Sends slowly until the tagger holds a packet, then a surge, and then a steady stream from 64 sockets."""
    os.sched_setaffinity(0, net.CPUS[1:2])
    lines, sent = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(64)], 0
    for line in lines:
        line.setsockopt(socket.SOL_UDP, UDP_SEGMENT, SIZE)

    def burst(line, packets):
        return line.sendto(os.urandom(SIZE * packets), (net.SERVER, 5000)) // SIZE

    held = net.watch_holds()
    for _ in range(4):
        time.sleep(1.5)
        before = held()
        while held() == before:
            time.sleep(0.002)
            sent += burst(lines[0], 1)
        end = time.monotonic() + (0 if net.CONTROL else 0.15)
        while time.monotonic() < end:
            sent += sum(burst(line, 60) for line in lines[:8])
        for serial in range(2 * RATE // 10):
            time.sleep(max(0, end + serial * 10 / RATE - time.monotonic()))
            sent += burst(lines[serial % 64], 10)
    return sent


def arrived():
    return int(net.sh("cat /sys/class/net/eth0/statistics/rx_packets", "server"))


def test():
    net.network()
    net.sh("ethtool -K eth0 tx-udp-segmentation off", "client")
    mask = f"{1 << net.CPUS[-1] % 32:x}" + ",00000000" * (net.CPUS[-1] // 32)
    net.sh(f"echo {mask} > /sys/class/net/in/queues/rx-0/rps_cpus")
    cluster = net.Cluster(net.chain())
    before = arrived()
    sent = net.Job("client", send).result()
    time.sleep(1.5)
    got, counts = arrived() - before, cluster.counts()["tagger"]
    return counts.get("lost", 0) > 10_000, f"delivered {got} of {sent}, {counts}"


net.main(test)
