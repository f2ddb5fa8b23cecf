"""Q8: with no fault, a busy connection that comes on several CPUs never leaves its parking queue, so it is delayed and
reordered.

One UDP connection sends 40,000 datagrams a second from each of three CPUs, for 12 s. Every hundredth has its sender's
number and time. None may be overtaken by a later one of its sender, and at most 1% may take over 10 ms; `max_delay` is
3 ms. The senders have large buffers, since parked frames stop no remote sender; with `--plain` they have Linux's
default. The control's chain has `carries = "none"`, so nothing is held.
"""

import os
import socket
import struct
import sys
import time

from harness import CONTROL, CPUS, SERVER, Cluster, Job, chain, listen, main, network, option, paced, sh, warnings


def flood(cpu):
    os.sched_setaffinity(0, [cpu])
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    if "--plain" not in sys.argv:
        line.setsockopt(socket.SOL_SOCKET, 32, 64 << 20)  # SO_SNDBUFFORCE
    line.bind(("", 4444))
    for turn in paced(option("rate", 40000) / 100, 12):
        for n in range(99):
            line.sendto(b"%d %d %d" % (cpu, turn, n), (SERVER, 9))
        line.sendto(struct.pack("2qd", cpu, turn, time.time()) + bytes(100), (SERVER, 9))


def sink():
    line, delays, last, overtaken = listen(("", 9), 64), [], {}, 0
    line.setsockopt(socket.SOL_SOCKET, 35, 1)  # SO_TIMESTAMPNS
    line.settimeout(3)
    try:
        while True:
            data, notes, *_ = line.recvmsg(200, 64)
            (whole, nanos), (cpu, turn, sent) = struct.unpack("2q", notes[0][2]), struct.unpack("2qd", data[:24])
            delays.append((whole + nanos / 1e9 - sent) * 1000)
            overtaken, last[cpu] = overtaken + (turn < last.get(cpu, 0)), max(turn, last.get(cpu, 0))
    except TimeoutError:
        return sorted(delays), overtaken


def test():
    assert len(CPUS) >= 4, "it needs four cores"
    network()
    sh("nft 'table ip sink { chain in { type filter hook prerouting priority raw; "
       "udp dport 9 udp length < 100 drop; }; }'", "server")
    cluster = Cluster(chain(more='carries = "none"' if CONTROL else ""))
    receiver = Job("server", sink)
    time.sleep(0.3)
    for job in [Job("client", flood, cpu) for cpu in CPUS[:3]]:
        job.result()
    delays, overtaken = receiver.result()
    median, slow = delays[len(delays) // 2], delays[len(delays) * 99 // 100]
    return overtaken > 0 or slow > 10, (
        f"{overtaken} of {len(delays)} were overtaken; delay {median:.2f} ms at the median and {slow:.1f} at p99; "
        f"{warnings(cluster)[:1]}")


main(test)
