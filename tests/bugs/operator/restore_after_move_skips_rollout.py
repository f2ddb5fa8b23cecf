#!/usr/bin/env python3
"""After a backup, witness w2 moves to another machine, and function f1 is replaced by f3, which takes 0.9 s. The
backup is restored under traffic. Nobody tampers. f1's witness has been switched off, and the other taps reach the
ledgers 3 s after w2. With --race nothing is cut off. With --alive too, f1's witness is still up, and most runs accuse
honest packets. With --control w2 does not move.
"""
# Fixed: N355

import collections
import os
import queue
import socket
import subprocess
import sys
import threading
import time

from fleet import CONTROL, LEDGERS, chain, main

FUNCTION = '[[chain.function]]\nname = "f{0}"\nwitness = "w{0}"\naddress = "127.0.0.1:910{0}"\n'
GROUP = 4242
CUT = (
    "table ip cut { chain out { type filter hook output priority 0; "
    f"meta skgid {GROUP} tcp dport 7500 reject with tcp reset; }}; }}"
)


def path(*numbers):
    return chain() + "".join(FUNCTION.format(number) for number in numbers)


def add_function(f, number, delay):
    f.nodes[f"w{number}"] = dict(role="witness", host=f"127.0.4.{number}")
    line, inside = socket.socket(type=socket.SOCK_DGRAM), queue.Queue()
    line.bind(("127.0.0.1", 9100 + number))

    def take():
        while True:
            datagram, (host, _) = line.recvfrom(2048)
            inside.put((time.monotonic() + delay, datagram, host))

    def let_out():
        while True:
            due, datagram, host = inside.get()
            time.sleep(max(0, due - time.monotonic()))
            line.sendto(datagram, (host, 7201))

    for job in take, let_out:
        threading.Thread(target=job, daemon=True).start()


def scene(f):
    for number, delay in (1, 0), (2, 0), (3, 0.9):
        add_function(f, number, delay)
    f.chains = path(1, 2)
    f.install(f.init())
    f.start(*LEDGERS, "gateway", "w2")
    os.setegid(GROUP)
    f.start(*f.nodes.keys() - f.processes.keys())
    os.setegid(0)
    assert f.healthy()
    f.operator("backup", "monday.cwb")
    if not CONTROL:
        f.stop("w2")
        f.nodes["w2"]["host"] = "127.0.6.1"
        f.install(f.init(), "w2")
        f.start("w2")
        time.sleep(2)
    (f.root / "chain.toml").write_text(path(3, 2))
    f.operator("chain", "apply", "chain.toml")
    time.sleep(5)
    if "--alive" not in sys.argv:
        f.stop("w1")
    f.traffic(rate=200, seconds=18)
    time.sleep(4)
    assert f.arrived > 400
    f.stop(*LEDGERS)
    for node in LEDGERS:
        f.on(node, "restore", "monday.cwb")
    subprocess.run(["nft", "table ip cut {}" if "--race" in sys.argv else CUT], check=True)
    f.start(*LEDGERS)
    time.sleep(3)
    subprocess.run(["nft", "delete table ip cut"], check=True)
    time.sleep(14)
    found = collections.Counter()
    for verdict in f.verdicts():
        for finding in verdict.get("findings", []):
            found[f"{finding['kind']} at {finding['where']}"] += finding["packets"]
    print(f.operator("incidents", check=False).stdout)
    return bool(found) or f.sent - f.arrived > 200, f"findings: {dict(found)}; {f.arrived} of {f.sent} packets arrived"


main(scene)
