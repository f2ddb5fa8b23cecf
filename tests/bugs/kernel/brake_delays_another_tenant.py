"""While one tenant's surge is braked, another tenant's packets that arrive on that CPU wait far past `max_delay`.

Receive steering stands for a card whose interrupt comes on that CPU. With --control each surge is too short to be
braked, and there are more of them. Needs four CPUs. Harness: kernel/net.py.
"""

import os
import socket
import struct
import time

import net

UDP_SEGMENT, SO_TIMESTAMPNS, EACH, SIZE, SECONDS = 103, 35, 120, 16, 20
LATE_MS = 9  # Three times `max_delay`.


def surges(cpu):
    """Sends slowly until the tagger holds a packet, and then as fast as it can."""
    os.sched_setaffinity(0, [cpu])
    line, end = socket.socket(type=socket.SOCK_DGRAM), time.time() + SECONDS
    line.setsockopt(socket.SOL_UDP, UDP_SEGMENT, SIZE)
    held = net.watch_holds()
    while time.time() < end:
        time.sleep(0.1 - time.time() % 0.1 if net.CONTROL else 0.5 - time.time() % 0.5)
        before = None
        while before in (None, held()) and time.time() < end:
            time.sleep(0.001)
            before = held()
            line.sendto(os.urandom(SIZE), (net.SERVER, 5000))
        for _ in range(8 if net.CONTROL else 70):
            line.sendto(os.urandom(SIZE * EACH), (net.SERVER, 5000))


def call():
    os.sched_setaffinity(0, net.CPUS[:1])
    line, begin = socket.socket(type=socket.SOCK_DGRAM), time.monotonic()
    for serial in range(500 * SECONDS):
        time.sleep(max(0, begin + serial / 500 - time.monotonic()))
        line.sendto(struct.pack("Q", time.time_ns()), ("10.9.0.2", 5000))


def listen():
    line, delays = socket.socket(type=socket.SOCK_DGRAM), []
    line.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)  # SO_RCVBUFFORCE
    line.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    line.bind(("", 5000))
    line.settimeout(2)
    try:
        while True:
            data, notes, _, _ = line.recvmsg(100, 100)
            seconds, nanos = struct.unpack("qq", notes[0][2])
            delays.append((seconds * 10**9 + nanos - struct.unpack("Q", data)[0]) / 1e6)
    except TimeoutError:
        return delays


def test():
    net.network()
    net.sh("ethtool -K eth0 tx-udp-segmentation off", "client")
    net.namespaces("caller", "callee")
    net.sh("ip link add name link3 up type bridge mcast_snooping 0")
    for ns, own, peer in (("caller", 1, 2), ("callee", 2, 1)):
        net.wire(ns, ns, "eth0", "link3", f"02:00:00:00:00:1{own}")
        net.sh(f"ip address add 10.9.0.{own}/24 dev eth0", ns)
        net.sh(f"ip neighbour add 10.9.0.{peer} lladdr 02:00:00:00:00:1{peer} dev eth0", ns)
    mask = f"{1 << net.CPUS[-1] % 32:x}" + ",00000000" * (net.CPUS[-1] // 32)
    net.sh(f"echo {mask} > /sys/class/net/caller/queues/rx-0/rps_cpus")
    other = net.chain("caller:rx", None, None, "callee:tx", name="voice", vni=101).replace("acme", "other")
    cluster = net.Cluster('[[tenant]]\nname = "other"\n' + net.chain() + other)
    listener = net.Job("callee", listen)
    time.sleep(0.3)
    for job in [net.Job("caller", call), *(net.Job("client", surges, cpu) for cpu in (net.CPUS[-1], net.CPUS[1]))]:
        job.result()
    delays = listener.result()
    late = sum(delay > LATE_MS for delay in delays)
    seen = f"of the other tenant's {len(delays)} packets, {late} took over {LATE_MS} ms"
    return late > 12, f"{seen}, and the slowest {max(delays):.1f} ms; {cluster.counts()['tagger']}"


net.main(test)
