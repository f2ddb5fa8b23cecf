"""N8076 (the rest of Q16): on a one-way chain a routed link's forged "time exceeded" aborts connects, with no finding.

The chain watches client to server. The server connects to the client five times, and the routed link answers each SYN,
which goes the unwatched way, with a forged "time exceeded". Linux then fails the connect with EHOSTUNREACH. Each
forgery must be told. The control forges "host unreachable", which has the same effect.
"""

import errno
import socket
import time

from harness import CLIENT, FAR, SERVER, Job, add_routed_link, cluster, mac, main, network, observe, port_of, sh, sink
from harness import trickle
from testbed.frames import ip
from testbed.script import CONTROL
from testbed.traffic import checksum


def forge():
    line, kind, forged = port_of("out"), b"\x03\x01" if CONTROL else b"\x0b\0", 0
    while forged < 5:
        if (frame := line.recv(2000))[12:14] == b"\x08\0" and frame[23] == 6 and frame[47] == 2:
            time.sleep(0.05)
            rest, ends = bytes(4) + frame[14:], map(socket.inet_aton, (FAR, SERVER))
            line.send(ip(1, kind + checksum(kind + rest) + rest, *ends, macs=mac("server") + frame[:6]))
            forged += 1


def connect():
    time.sleep(5)
    results = []
    for _ in range(5):
        with socket.socket() as line:
            line.settimeout(0.8)
            results.append(line.connect_ex((CLIENT, 80)))
    return results


def check():
    network("router")
    points = add_routed_link()
    sh("""nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }
        add rule ip t c tcp dport 80 drop'""", "client")  # A slow peer.
    cluster(points, chain='max_delay = "20ms"\nexit_routed = true')
    jobs = [Job(None, forge), Job("server", sink, quiet=3), Job("client", trickle, 10), Job("server", connect)]
    results = [job.result() for job in jobs][-1]
    assert results == [errno.EHOSTUNREACH] * 5, results
    seen = observe(8)
    return sum(seen.findings.values()) < 5, f"five connects were aborted; {seen}"


main(check)
