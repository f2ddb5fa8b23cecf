"""V903: a function sent each datagram on with sendfile(), and wrote the next into the same page. All was clean.

Between namespaces of one server a packet keeps referring to that page, also while it waits in the receiver's socket.
The function is a transparent relay with `normalize`, for its IP ids. The receiver reads five datagrams a second, of
twenty. It must read what was sent, and nothing be accused. In the control the relay uses send(), which copies.
"""

import os
import socket
import struct
import time

from harness import ROUTED, SERVER, beside_traffic, cluster, main, network, observe, sh, trickle
from testbed.script import CONTROL

TRANSPARENT = 19


def relay():
    near, far = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
    for line in (near, far):
        line.setsockopt(socket.SOL_IP, TRANSPARENT, 1)
    near.bind(("", 6000))
    near.settimeout(3)
    page = os.memfd_create("buffer")
    for serial in range(40):
        data, sender = near.recvfrom(2048)
        if serial == 0:
            far.bind(sender)
            far.connect((SERVER, 5001))
        os.pwrite(page, data, 0)
        far.send(data) if CONTROL else os.sendfile(far.fileno(), page, 0, len(data))


def read_slowly():
    line, got = socket.socket(type=socket.SOCK_DGRAM), []
    line.bind(("", 5001))
    line.settimeout(3)
    for _ in range(40):
        time.sleep(0.2)
        got.append(line.recv(2048))
    return got


def check():
    network("router")
    sh("""nft 'add table ip m; add chain ip m in { type filter hook prerouting priority -150; }
        add rule ip m in iifname ea udp dport 5001 tproxy to :6000 meta mark set 1'
        ip rule add fwmark 1 lookup 100; ip route add local default dev lo table 100""", "fw")
    cluster(ROUTED, 'allow = ["normalize"]')
    jobs = ("fw", relay), ("server", read_slowly), ("client", trickle, 2, SERVER, 5001, 20)
    _, got, sent = beside_traffic(*jobs, seconds=10)
    wrong, seen = sum(data[:4] != struct.pack(">I", serial) for serial, data in enumerate(got)), observe()
    return wrong or seen.findings, f"the receiver read {wrong} of {sent} datagrams with other bytes; {seen}"


main(check)
