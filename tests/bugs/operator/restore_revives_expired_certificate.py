#!/usr/bin/env python3
"""A server is off until its certificate has expired. A backup from before that is then restored, and the server
started. It must stay out. With --control nothing is restored.
"""
# Fixed: N506

import time

from fleet import CONTROL, LEDGERS, main, wait

EDGE_NODES = ("tagger", "exit", "verifier")


def scene(f):
    def is_up():
        nodes = f.status().get("nodes", [])
        return any(node["record"]["spec"]["name"] in EDGE_NODES and node.get("up") for node in nodes)

    f.head += 'certificate_life = "30s"\n'
    f.boot()
    time.sleep(2)
    f.operator("backup", "old.cwb")
    f.stop(*EDGE_NODES)
    time.sleep(45)
    f.stop(*LEDGERS)
    for node in [] if CONTROL else LEDGERS:
        f.on(node, "restore", "old.cwb")
    f.start(*LEDGERS)
    assert wait(lambda: "controller" in f.status() and not is_up(), 30)
    f.start(*EDGE_NODES)
    assert wait(lambda: is_up() or "has expired" in f.log("verifier"), 30)
    back = wait(is_up, 3)
    return back, "the expired server is back in the cluster" if back else "the expired server is refused"


main(scene)
