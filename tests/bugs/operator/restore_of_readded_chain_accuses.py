#!/usr/bin/env python3
"""As N294, but the slow function (1.5 s) was inserted after the backup by removing the chain and adding it again.
The backup is restored under traffic. Nobody tampers. With --control the chain was changed in place.
"""
# Fixed: N343

import collections
import queue
import socket
import threading
import time

from fleet import CONTROL, LEDGERS, chain, main

FUNCTION = '[[chain.function]]\nname = "f{0}"\nwitness = "w{0}"\naddress = "127.0.0.1:910{0}"\n'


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
            line.sendto(datagram, (f.nodes[f"w{number}"]["host"], 7201))

    for job in take, let_out:
        threading.Thread(target=job, daemon=True).start()


def apply(f, text):
    (f.root / "chain.toml").write_text(text)
    f.operator("chain", "apply", "chain.toml", check=False)


def scene(f):
    seen = collections.Counter()
    add_function(f, 1, 0, seen)
    add_function(f, 2, 1.5, collections.Counter())
    f.chains = path(1)
    f.boot()
    f.operator("backup", "monday.cwb")
    if not CONTROL:
        f.operator("chain", "remove", "web")
        time.sleep(15)
    apply(f, path(1, 2))
    time.sleep(1)
    f.traffic(rate=300, seconds=18)
    time.sleep(6)
    assert f.arrived > 1000
    f.stop(*LEDGERS)
    for node in LEDGERS:
        f.on(node, "restore", "monday.cwb")
    f.start(*LEDGERS)
    time.sleep(16)
    found = collections.Counter()
    for verdict in f.verdicts():
        for finding in verdict.get("findings", []):
            found[f"{finding['kind']} at {finding['where']}"] += finding["packets"]
    print(f.operator("incidents", check=False).stdout)
    return bool(found) or f.arrived < f.sent, f"findings: {dict(found)}; {f.arrived} of {f.sent} packets arrived"


main(scene)
