"""The last link loses every hundredth segment of a real TCP connection, and alters one other. Each loss must be told,
the altered one too, and no block's contents may be unknown.

With --control the link is honest, and nothing may be told.
"""

# Fixed: G13
# Needs: cores

import os
import re
import socket
import time

from net import CONTROL, SERVER, Cluster, Job, chain, findings, main, network, sh, tally

WRITES, SIZE, MARK = 6000, 1448, 0x77


def serve():
    line, _ = socket.create_server(("", 80)).accept()
    return sum(map(len, iter(lambda: line.recv(1 << 20), b"")))


def upload():
    time.sleep(1)
    with socket.create_connection((SERVER, 80)) as line:
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for nth in range(WRITES):
            line.sendall(bytes([MARK]) * 4 * SIZE if nth == WRITES // 2 else os.urandom(SIZE))
            time.sleep(0.001 if nth < WRITES * 0.9 else 0.01)


def test():
    network()
    sh("ethtool -K eth0 tso off gso off tx off", "client")
    cluster = Cluster(chain(more='max_delay = "20ms"'))
    sh("nft 'add table bridge t; add chain bridge t f { type filter hook forward priority 0; }'")
    marked = f"@th,320,64 0x{bytes([MARK] * 8).hex()} limit rate 1/day burst 1 packets counter @th,320,16 set 0"
    for rule in () if CONTROL else ("numgen inc mod 100 == 50 counter drop", marked):
        sh(f"nft 'add rule bridge t f oif out tcp dport 80 {rule}'")
    server = Job("server", serve)
    Job("client", upload).result()
    assert server.result() == (WRITES + 3) * SIZE
    verdicts = cluster.verdicts(wait=6)
    done = dict(zip(("drop at fw>exit", "modify at fw>exit"), re.findall(r"packets (\d+)", sh("nft list ruleset"))))
    done = {deed: int(count) for deed, count in done.items()}
    assert all(done.values()), done
    unknown = sum(verdict["packets"] for verdict in verdicts if verdict.get("contents") == "unknown")
    found = findings(verdicts)
    return found != done or unknown > 0, f"done {done}; found {found}; verdicts {tally(verdicts)}"


main(test)
