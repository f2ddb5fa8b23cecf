"""The last link changes what the server reads from a live TCP connection, and every block of that time is clean.

Before each of the client's messages, the link sends two segments with that message's sequence numbers and other
bytes. The first has the IP id of the connection's last packet. GRO at the exit's server merges the two. The client's
own segments pass unharmed, as duplicates. With --control the link numbers its segments from another IP id.
"""

# Fixed: F68

import socket
import struct
import time

from net import (
    CONTROL,
    Cluster,
    Job,
    SERVER,
    cable_and_card,
    chain,
    findings,
    main,
    network,
    sink,
    tally,
    tcp_frame,
    trickle,
)

MESSAGES, SIZE = 10, 2000


def serve():
    listener = socket.create_server(("", 80))
    line, got = listener.accept()[0], b""
    while data := line.recv(65536):
        got += data
    return got


def talk():
    line = socket.create_connection((SERVER, 80))
    line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for _ in range(MESSAGES):
        line.sendall(b"next")
        time.sleep(0.3)
        line.sendall(b"good" * (SIZE // 4))
        time.sleep(0.3)
    line.close()


def tamper():
    ear = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
    ear.bind(("fw-out", 0))
    ear.settimeout(10)
    mouth = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    mouth.bind(("rogue", 0))
    for _ in range(MESSAGES):
        while not (seen := ear.recv(70000)).endswith(b"next"):
            pass
        (ip_id,), (port, _, sequence, ack) = struct.unpack("!H", seen[18:20]), struct.unpack("!HHII", seen[34:46])
        first_id, half = ip_id + (1000 if CONTROL else 0), SIZE // 2
        frames = [
            tcp_frame(port, sequence + 4 + half * index, b"EVIL" * (half // 4), first_id + index, ack)
            for index in (0, 1)
        ]
        for frame in frames:
            mouth.send(frame)


def test():
    network()
    cable_and_card()
    cluster = Cluster(chain())
    jobs = [Job("server", serve), Job(None, tamper), Job("server", sink), Job("client", trickle, 12)]
    time.sleep(2)
    Job("client", talk).result()
    read = [job.result() for job in jobs][0]
    verdicts = cluster.verdicts(wait=2)
    assert b"EVIL" in read, "the server took nothing of the link's"
    found = sum(findings(verdicts).values())  # On a busy machine a pair may miss GRO, and is then found.
    excused = any(verdict.get("contents") == "unknown" for verdict in verdicts)
    return (
        found < MESSAGES and not excused,
        (
            f"the server read {4 * read.count(b'EVIL')} of the link's bytes and {4 * read.count(b'good')} of the"
            f" client's {MESSAGES * SIZE}; verdicts {tally(verdicts)}, findings {findings(verdicts)}, exit"
            f" {cluster.counts()['exit']}"
        ),
    )


main(test)
