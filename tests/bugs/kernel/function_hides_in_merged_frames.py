"""A function forges TCP segments of a live connection, and sends each ahead of the true one, as a merged frame with the
IP id of the one before. Both taps after it call such frames unreadable. The server gets them, and the connection's
blocks are clean (B1, B5, B8).

--replace has it keep the true segment back: the blocks are then `tap_overflow`, with no finding. --may-drop gives it
`may_drop`. --cable cuts the frames up on the last link. With --control the function gives its frames the right ids.
"""

# Fixed: F68

import collections
import json
import socket
import struct
import sys
import time

from net import (
    CONTROL,
    Cluster,
    Job,
    cable_and_card,
    chain,
    checksum,
    findings,
    main,
    network,
    sh,
    sink,
    tally,
    tcp_frame,
    trickle,
)

SEGMENTS, EVERY = 800, 100
INJECT = "--replace" not in sys.argv


def send():
    line = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    line.bind(("eth0", 0))
    for serial in range(SEGMENTS):
        line.send(tcp_frame(4000, 1000 * serial, struct.pack("!I", serial) * 250, 10 + serial))
        time.sleep(0.01)


def function():
    ear, mouth = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)), socket.socket(
        socket.AF_PACKET, socket.SOCK_RAW
    )
    ear.bind(("ea", 0))
    ear.settimeout(2)
    mouth.setsockopt(263, 15, 1)  # PACKET_VNET_HDR
    mouth.bind(("eb", 0))
    forged = 0
    try:
        while True:
            frame = ear.recv(2000)
            if frame[23] != 6:
                continue
            serial = int.from_bytes(frame[54:58], "big")
            if serial % EVERY == EVERY - 20:
                whole = bytearray(tcp_frame(4000, 1000 * serial, b"EVIL" * 250, 10 + serial - (not CONTROL)))
                whole[50:52] = struct.pack("!H", checksum(bytes(whole[26:34]) + struct.pack("!HH", 6, 1020)))
                mouth.send(struct.pack("<BBHHHH", 1, 1, 54, 500, 34, 16) + whole)
                forged += 1
                if not INJECT:
                    continue
            mouth.send(bytes(10) + frame)
    except TimeoutError:
        return forged


def evil_bytes():
    line, got = socket.socket(socket.AF_PACKET, socket.SOCK_RAW), 0
    line.bind(("eth0", 0x0800))
    line.settimeout(2)
    try:
        while True:
            got += 4 * line.recv(70000).count(b"EVIL")
    except TimeoutError:
        return got


def test():
    network()
    if "--cable" in sys.argv:
        cable_and_card()
        sh("ethtool -K card gro off")
    sh(
        (
            "nft 'add table ip t; add chain ip t in { type filter hook input priority 0; }; add rule ip t in tcp dport"
            " 80 drop'"
        ),
        "server",
    )
    sh(
        (
            "nft 'add table bridge t; add chain bridge t f { type filter hook forward priority 0; }; add rule bridge t"
            " f tcp dport 80 drop'"
        ),
        "fw",
    )
    cluster = Cluster(chain(more='max_delay = "20ms"', function="may_drop = true" if "--may-drop" in sys.argv else ""))
    jobs = [Job("fw", function), Job("server", evil_bytes), Job("server", sink)]
    time.sleep(0.3)
    jobs += [Job("client", send), Job("client", trickle, 11)]
    forged, delivered = [job.result() for job in jobs][:2]
    verdicts = cluster.verdicts(wait=2)
    incidents = [json.loads(line)["type"] for line in cluster.run("incidents", "--all", "--json").stdout.splitlines()]
    own = [verdict for verdict in verdicts if verdict.get("dest_port") == 80]
    assert delivered == 1000 * forged > 0
    return (
        not findings(verdicts),
        (
            f"{forged} forged segments reached the server; that flow's verdicts {tally(own)},"
            f" {sum(each['policy_drops'] for each in own)} policy drops; all {tally(verdicts)}, findings"
            f" {findings(verdicts)}, incidents {dict(collections.Counter(incidents))}, {cluster.counts()}"
        ),
    )


main(test)
