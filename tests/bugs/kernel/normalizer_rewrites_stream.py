"""A function with only `normalize` shifts a real TCP connection by -1000, but lets one segment out unshifted.

That segment lands on the next one's place, so the server reads the first order twice and never the second. That must
be told. With --control every segment is shifted. With --other the one segment is shifted by -2000.
"""
# Fixed: N365

import select
import socket
import struct
import sys
import time

from net import CONTROL, SERVER, Cluster, Job, chain, checksum, findings, main, network, sh, sink, tally, trickle

SHIFT = -1000
ORDERS = [f"order {n}".ljust(1000).encode() for n in range(6)]


def shifted(frame, at, by):
    frame = bytearray(frame)
    frame[at : at + 4] = struct.pack("!I", (int.from_bytes(frame[at : at + 4], "big") + by) % 2**32)
    frame[50:52] = bytes(2)
    pseudo = frame[26:34] + struct.pack("!HH", 6, len(frame) - 34)
    frame[50:52] = struct.pack("!H", checksum(pseudo + frame[34:]) ^ 0xFFFF)
    return frame


def function():
    inner, outer = (socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)) for _ in range(2))
    inner.bind(("ea", 0))
    outer.bind(("eb", 0))
    odd = [] if CONTROL else [2 * SHIFT] if "--other" in sys.argv else [0]
    victim = ORDERS[2 if "--other" in sys.argv else 0]
    while True:
        for line in select.select([inner, outer], [], [])[0]:
            frame = line.recv(2000)
            if frame[23] == 6 and line is inner:
                frame = shifted(frame, 38, odd.pop() if odd and frame.endswith(victim) else SHIFT)
            elif frame[23] == 6:
                frame = shifted(frame, 42, -SHIFT)
            (outer if line is inner else inner).send(frame)


def serve():
    return socket.create_server(("", 80)).accept()[0].makefile("rb").read()


def order():
    time.sleep(2)
    with socket.create_connection((SERVER, 80)) as line:
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for each in ORDERS:
            line.send(each)
            time.sleep(0.005)
        time.sleep(1)


def test():
    network()
    sh("ip link delete both", "fw")
    for ns in ("client", "server"):
        sh("ethtool -K eth0 tx off; sysctl -qw net.ipv4.tcp_sack=0", ns)
    Job("fw", function)
    cluster = Cluster(chain(function='allow = ["normalize"]'))
    _, server, _ = Job("server", sink), Job("server", serve), Job("client", order)
    Job("client", trickle, 6).result()
    got, verdicts = server.result(), cluster.verdicts()
    read = [got[at : at + 1000].decode().strip() for at in range(0, len(got), 1000)]
    seen = f"the server read {read}; verdicts {tally(verdicts)}; findings {findings(verdicts)}"
    doubted = any(verdict["packets"] and verdict.get("contents") == "unknown" for verdict in verdicts)
    return got != b"".join(ORDERS) and not findings(verdicts) and not doubted, seen


main(test)
