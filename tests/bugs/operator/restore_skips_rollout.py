#!/usr/bin/env python3
"""A chain's path is changed after a backup, and the backup is restored under traffic. Nobody tampers.

By default a slow function (1.5 s) had been inserted, and no packet may read `inject`. With --reorder two functions had
changed places, and one witness is cut off from the cluster during the restore; no packet may go round in a loop.
With --control `chain apply` brings the old path back, in place of the restore.
"""

# Fixed: N294
# Fixed: N294 --reorder

import collections
import os
import queue
import socket
import subprocess
import sys
import threading
import time

from fleet import CONTROL, LEDGERS, chain, main

REORDER = "--reorder" in sys.argv
FUNCTION = '[[chain.function]]\nname = "f{0}"\nwitness = "w{0}"\naddress = "127.0.0.1:910{0}"\n'
CUT = "table ip cut { chain out { type filter hook output priority 0; meta skgid 4242 meta l4proto tcp drop; }; }"


def path(*numbers):
    return chain() + "".join(FUNCTION.format(number) for number in numbers)


def add_function(f, number, delay, seen):
    f.nodes[f"w{number}"] = dict(role="witness", host=f"127.0.4.{number}")
    line, inside = socket.socket(type=socket.SOCK_DGRAM), queue.Queue()
    line.bind(("127.0.0.1", 9100 + number))

    def take():
        while True:
            datagram = line.recv(2048)
            seen[datagram[50:58]] += 1
            inside.put((time.monotonic() + delay, datagram))

    def let_out():
        while True:
            due, datagram = inside.get()
            time.sleep(max(0, due - time.monotonic()))
            line.sendto(datagram, (f"127.0.4.{number}", 7201))

    for job in take, let_out:
        threading.Thread(target=job, daemon=True).start()


def apply(f, text):
    (f.root / "chain.toml").write_text(text)
    f.operator("chain", "apply", "chain.toml", check=False)


def scene(f):
    seen = collections.Counter()
    add_function(f, 1, 0, seen)
    add_function(f, 2, 0.01 if REORDER else 1.5, collections.Counter())
    before, after = (path(1, 2), path(2, 1)) if REORDER else (path(1), path(1, 2))
    f.chains = before
    f.boot()
    f.stop("w2")
    os.setegid(4242)  # So that the cut can tell its sockets from the others'.
    f.start("w2")
    os.setegid(0)
    time.sleep(1)
    assert f.healthy()
    f.traffic(rate=300)
    f.operator("backup", "monday.cwb")
    apply(f, after)
    time.sleep(6)
    if REORDER:
        subprocess.run(["nft", CUT], check=True)
    if CONTROL:
        apply(f, before)
    else:
        f.stop(*LEDGERS)
        for node in LEDGERS:
            f.on(node, "restore", "monday.cwb")
        f.start(*LEDGERS)
    time.sleep(10)
    sent, arrived = f.sent, f.arrived
    time.sleep(3)
    sent, arrived = f.sent - sent, f.arrived - arrived
    found = collections.Counter()
    for verdict in f.verdicts():
        for finding in verdict.get("findings", []):
            found[f"{finding['kind']} at {finding['where']}"] += finding["packets"]
    return bool(found) or max(seen.values()) > 1 or arrived < sent / 2, (
        f"findings: {dict(found)}; one packet passed f1 {max(seen.values())} time(s); "
        f"of the last {sent} packets {arrived} arrived"
    )


main(scene)
