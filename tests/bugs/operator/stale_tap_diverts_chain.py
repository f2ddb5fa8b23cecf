#!/usr/bin/env python3
"""After a backup, function f1 is replaced by f2. The machine of f2 and its witness dies, so the operator puts f1 back.
The backup is restored, and all is well. Later the dead witness boots. No packet may be lost, or miss f1.

With --control there is no restore. With --cut, f1's witness is cut off from the cluster while the other boots.
With --expelled the withdrawn path also had f3, whose server has since been expelled, and must get no packet.
"""
# Fixed: N341 --expelled

import collections
import os
import socket
import subprocess
import sys
import threading
import time

from fleet import CONTROL, LEDGERS, chain, main

FUNCTION = '[[chain.function]]\nname = "f{0}"\nwitness = "w{0}"\naddress = "127.0.0.1:910{0}"\n'
EXPELLED = "--expelled" in sys.argv
CUT = "table ip cut { chain out { type filter hook output priority 0; meta skgid 4242 meta l4proto tcp drop; }; }"


def add_function(f, number, seen):
    f.nodes[f"w{number}"] = dict(role="witness", host=f"127.0.4.{number}")
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.bind(("127.0.0.1", 9100 + number))

    def forward():
        while True:
            datagram = line.recv(2048)
            seen[number] += 1
            line.sendto(datagram, (f"127.0.4.{number}", 7201))

    threading.Thread(target=forward, daemon=True).start()


def listen_as_expelled(seen):
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.bind(("127.0.4.3", 7200))
    while line.recv(2048):
        seen["expelled"] += 1


def apply(f, *numbers):
    (f.root / "chain.toml").write_text(chain() + "".join(map(FUNCTION.format, numbers)))
    f.operator("chain", "apply", "chain.toml")


def scene(f):
    seen = collections.Counter()
    add_function(f, 1, seen)
    add_function(f, 2, seen)
    add_function(f, 3, seen)
    f.chains = chain() + FUNCTION.format(1)
    f.boot()
    f.stop("w1")
    os.setegid(4242)  # So that the cut can tell its sockets from the others'.
    f.start("w1")
    os.setegid(0)
    time.sleep(1)
    assert f.healthy()
    f.operator("backup", "monday.cwb")
    apply(f, *((3, 2) if EXPELLED else (2,)))
    time.sleep(5)
    f.stop("w2", kill=True)
    apply(f, 1)
    time.sleep(1)
    if EXPELLED:
        f.stop("w3")
        f.operator("server", "expel", "127.0.4.3")
        threading.Thread(target=listen_as_expelled, args=(seen,), daemon=True).start()
    if not CONTROL:
        f.stop(*LEDGERS)
        for node in LEDGERS:
            f.on(node, "restore", "monday.cwb")
        f.start(*LEDGERS)
    time.sleep(10)
    f.traffic(rate=1000, seconds=12)
    time.sleep(4)
    assert seen[1] > 3000 and seen[2] == 0, seen
    if "--cut" in sys.argv:
        subprocess.run(["nft", CUT], check=True)
    f.start("w2")
    time.sleep(11)
    found = collections.Counter()
    for verdict in f.verdicts():
        for finding in verdict.get("findings", []):
            found[f"{finding['kind']} at {finding['where']}"] += finding["packets"]
    print(f.operator("incidents", check=False).stdout)
    return seen[2] > 0 or f.arrived < f.sent or bool(found), (
        f"{f.sent} sent, {f.arrived} arrived; f1 saw {seen[1]}, the withdrawn f2 {seen[2]}, "
        f"the expelled server {seen['expelled']}; findings: {dict(found)}"
    )


main(scene)
