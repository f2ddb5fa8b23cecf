"""A function with only `normalize` gives two fragmented datagrams one IP id, and exchanges their second fragments.

The sender uses no UDP checksum, as tunnels and RTP often do. The server gets two datagrams that nobody sent, so the
blocks must not all be clean. With --control the ids stay apart.
"""
# Fixed: N367

import socket
import struct
import time

from net import CONTROL, SERVER, Cluster, Job, chain, checksum, findings, main, network, sh, sink, tally, trickle

SENT = [b"pay Ann ".ljust(1472) + b"5", b"pay Bob ".ljust(1472) + b"9"]


def with_id(frame, ip_id):
    head = frame[14:18] + struct.pack("!H", ip_id) + frame[20:24] + bytes(2) + frame[26:34]
    return frame[:14] + head[:10] + struct.pack("!H", checksum(head) ^ 0xFFFF) + head[12:] + frame[34:]


def function():
    inner, outer = (socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)) for _ in range(2))
    inner.bind(("ea", 0))
    outer.bind(("eb", 0))
    held = []
    while True:
        frame = inner.recv(2000)
        held.append(frame) if int.from_bytes(frame[20:22], "big") & 0x3FFF else outer.send(frame)
        if len(held) == 4:
            for n in (0, 3, 2, 1):
                outer.send(with_id(held[n], 7 + CONTROL * (n // 2)))
            held.clear()


def pay():
    time.sleep(3)
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.setsockopt(socket.SOL_SOCKET, 11, 1)  # SO_NO_CHECK
    for each in SENT:
        line.sendto(each, (SERVER, 5001))


def test():
    network()
    sh("ip link delete both", "fw")
    sh("ethtool -K eth0 tx off", "client")
    Job("fw", function)
    cluster = Cluster(chain(function='allow = ["normalize"]'))
    _, server, _ = Job("server", sink), Job("server", sink, 5001, 4), Job("client", pay)
    Job("client", trickle, 6).result()
    got, verdicts = server.result(), cluster.verdicts()
    assert len(got) == 2, got
    read = [b" ".join(each.split()) for each in got]
    seen = f"the server read {read}; verdicts {tally(verdicts)}; findings {findings(verdicts)}"
    doubted = any(verdict["packets"] and verdict.get("contents") == "unknown" for verdict in verdicts)
    return sorted(got) != SENT and not findings(verdicts) and not doubted, seen


main(test)
