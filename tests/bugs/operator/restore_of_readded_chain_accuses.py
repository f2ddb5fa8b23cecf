#!/usr/bin/env python3
"""A slow function (1.5 s) is inserted after a backup, by removing the chain and adding it on a new VNI.
The backup is restored under traffic. Nobody tampers. No packet may be lost once the taps have restarted, or
go round the function, and none may be accused when the operator has added the chain again. With --control nothing is
restored.
"""
# Fixed: N343

import collections
import json
import queue
import threading
import time

from fleet import CONTROL, chain, main, wait
from testbed.traffic import listen

FUNCTION = '[[chain.function]]\nname = "f{0}"\nwitness = "w{0}"\naddress = "127.0.0.1:910{0}"\n'


def path(*numbers):
    return chain() + "".join(FUNCTION.format(number) for number in numbers)


def add_function(f, number, delay, seen):
    f.nodes[f"w{number}"] = dict(role="witness", host=f"127.0.4.{number}")
    line, inside = listen(("127.0.0.1", 9100 + number)), queue.Queue()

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
    return f.operator("chain", "apply", "chain.toml", check=False).returncode == 0


def scene(f):
    seen = collections.Counter()
    add_function(f, 1, 0, collections.Counter())
    add_function(f, 2, 1.5, seen)
    f.chains, later = path(1), path(1, 2).replace("vni = 100", "vni = 101")
    f.boot()
    f.operator("backup", "monday.cwb")
    f.operator("chain", "remove", "web")
    time.sleep(15)
    apply(f, later)
    time.sleep(1)
    f.traffic(vnis=[101], rate=300, seconds=120)
    time.sleep(6)
    assert f.arrived > 1000
    if not CONTROL:
        f.restore("monday.cwb")
        assert wait(lambda: "apply or remove each: acme/web" in str(f.status().get("problems")), 20)
    time.sleep(2)
    before = f.lost(3)
    time.sleep(5)
    lost = f.lost(3) - before
    if not CONTROL:
        f.operator("chain", "remove", "web")
        assert wait(lambda: apply(f, later), 60, 1)
    assert f.healthy() and wait(lambda: any(v["verdict"] == "clean" for v in f.verdicts()), 20)
    time.sleep(5)
    found = collections.Counter()
    for verdict in f.verdicts():
        for finding in verdict.get("findings", []):
            found[f"{finding['kind']} at {finding['where']}"] += finding["packets"]
    # The name now means the latest chain, but incidents tell of the restored one too.
    code, body = f.get("/v1/incidents?type=tampering")
    assert code == 200, body
    incidents = json.loads(body)["incidents"]
    saw = f"findings: {dict(found)}; incidents: {incidents}; {lost} packets were lost"
    return bool(found or incidents or lost or f.arrived > len(seen)), saw


main(scene)
