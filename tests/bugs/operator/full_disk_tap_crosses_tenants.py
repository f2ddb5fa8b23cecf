#!/usr/bin/env python3
"""An edge server's disk is full. A chain is removed, and its VNI goes to a new chain once the taps have "heard".
The edge's nodes then restart while the ledgers are out of reach. The packets must not go to the old egress.

With --control the disk has room. With --reachable the cluster stays up during the restart.
"""

# Fixed: N290

import socket
import subprocess
import sys
import threading
import time

from fleet import CONTROL, LEDGERS, main, wait

EDGE_NODES = "tagger", "exit", "verifier"
NEXT = """
[[chain]]
tenant = "acme"
name = "mail"
vni = 100
tagger = "tagger"
exit = "exit"
egress = "127.0.0.1:9001"
"""


def scene(f):
    disk = f.folder("tagger")
    disk.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m,mode=700", "none", disk], check=True)
    try:
        return play(f, disk)
    finally:
        f.stop(kill=True)
        subprocess.run(["umount", "-l", disk])


def play(f, disk):
    f.boot()
    time.sleep(1)
    if not CONTROL:
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k"], capture_output=True)
    f.operator("chain", "remove", "web")
    (f.root / "next.toml").write_text(NEXT)
    assert wait(lambda: f.operator("chain", "apply", "next.toml", check=False).returncode == 0, 40, 1)
    time.sleep(1)

    line, right = socket.socket(type=socket.SOCK_DGRAM), []
    line.bind(("127.0.0.1", 9001))
    threading.Thread(target=lambda: [right.append(line.recv(2048)) for _ in iter(int, 1)], daemon=True).start()
    f.traffic(rate=1000)  # Port 9000 was the old egress.
    time.sleep(2)
    assert len(right) > 1000 and f.arrived == 0
    health = f.status()["health"]
    probes = [f.get("/healthz", "127.0.2.1", port)[0] for port in (7101, 7301)]

    if "--reachable" not in sys.argv:
        f.stop(*LEDGERS)
    f.stop(*EDGE_NODES)
    f.start(*EDGE_NODES)
    sent, before = f.sent, len(right)
    time.sleep(4)
    return f.arrived > 0 or len(right) == before, (
        f"before the restart status said {health}, and the taps' /healthz {probes}; of the next "
        f"{f.sent - sent} packets {len(right) - before} reached the new egress, and {f.arrived} the old"
    )


main(scene)
