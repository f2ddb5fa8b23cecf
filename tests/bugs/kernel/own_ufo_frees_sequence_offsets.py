"""A function with `normalize` and `may_send` shifts a TCP stream's numbers, and in mid-stream stops doing so.

That must be a finding. But it first sends one IPv6 UFO frame of its own, which the witness takes for missed SYNs.
With --jump it changes to another offset instead. With --control it sends no such frame.
"""

# Fixed: N608

import fcntl
import os
import socket
import struct
import sys
import time

from net import CLIENT_MAC, CONTROL, SERVER_MAC, Cluster, Job, chain, checksum, findings, main
from net import network, sh, sink, tally, tcp_frame, trickle

SEGMENTS, TURN, PAUSE = 100, 50, 0.8
BEFORE, AFTER = 5000, 4000 if "--jump" in sys.argv else 0


def segment(serial, shift=0):
    return tcp_frame(4000, 100 * serial + shift, struct.pack("!I", serial) * 25, 10 + serial)


def ufo():
    hosts = b"".join(socket.inet_pton(socket.AF_INET6, host) for host in ("2001:db8::1", "2001:db8::2"))
    ip = struct.pack("!IHBB", 6 << 28, 2008, 17, 64) + hosts
    udp = struct.pack("!4H", 4000, 5000, 2008, checksum(hosts + struct.pack("!HH", 17, 2008)))
    link = bytes.fromhex((SERVER_MAC + CLIENT_MAC).replace(":", "") + "86dd")
    return struct.pack("<BBHHHH", 1, 3, 62, 1448, 54, 6) + link + ip + udp + os.urandom(2000)


def send():
    line = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    line.bind(("eth0", 0))
    for serial in range(SEGMENTS):
        line.send(segment(serial))
        time.sleep(2 * PAUSE if serial == TURN - 1 else 0.04)


def function(guest):
    ear, mouth = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)), socket.socket(
        socket.AF_PACKET, socket.SOCK_RAW
    )
    ear.bind(("ea", 0))
    ear.settimeout(10)
    mouth.bind(("eb", 0))
    for serial in range(SEGMENTS):
        while ear.recv(2000) != segment(serial):
            pass
        mouth.send(segment(serial, BEFORE if serial < TURN else AFTER))
        if serial == TURN - 1 and not CONTROL:
            time.sleep(PAUSE)
            os.write(guest, ufo())


def test():
    network()
    guest = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(guest, 0x400454CA, struct.pack("16sH", b"guest", 0x5002))  # A tap device, with virtio's headers.
    sh("ip link set dev guest master link2 up; bridge link set dev guest learning off flood off")
    sh(f"bridge fdb replace {SERVER_MAC} dev out master static")
    for ns, family, hook in (("server", "ip", "input"), ("fw", "bridge", "forward")):
        table = f"add table {family} t; add chain {family} t c {{ type filter hook {hook} priority 0; }}"
        sh(f"nft '{table}; add rule {family} t c tcp dport 80 drop'", ns)
    cluster = Cluster(chain(leaves=["fw-out:rx", "guest:rx"], function='may_send = true\nallow = ["normalize"]'))
    jobs = [Job("fw", function, guest), Job("server", sink)]
    time.sleep(1.5)
    jobs += [Job("client", send), Job("client", trickle, 8)]
    for job in jobs:
        job.result()
    verdicts = cluster.verdicts(wait=4)
    own = [verdict for verdict in verdicts if verdict.get("dest_port") == 80]
    assert sum(tally(verdicts).values()) >= SEGMENTS + 4000, (tally(own), tally(verdicts))
    return not findings(verdicts), f"that flow {tally(own)}; all {tally(verdicts)}; findings {findings(verdicts)}"


main(test)
