#!/usr/bin/env python3
"""A server is off until its certificate has expired. All ledger disks are then lost, and a backup from while it was
off, before the expiry, is restored. The gateway keeps its disk, and so remembers, but boots 15 s after the ledgers
and that server. The server must stay out. With --control the gateway boots first. With --together it runs throughout.
"""

# Fixed: N511

import shutil
import sys
import time

from fleet import CONTROL, LEDGERS, main, wait

EDGE_NODES = ("tagger", "exit", "verifier")
TOGETHER = "--together" in sys.argv


def scene(f):
    def up():
        nodes = f.status().get("nodes", [])
        return [n["record"]["spec"]["name"] for n in nodes if n["record"]["spec"]["name"] in EDGE_NODES and n.get("up")]

    f.head += 'certificate_life = "30s"\n'
    f.boot()
    time.sleep(2)
    f.stop(*EDGE_NODES)
    time.sleep(8)
    f.operator("backup", "old.cwb")
    time.sleep(34)
    f.start(*EDGE_NODES)
    assert wait(lambda: "has expired" in f.log("verifier"), 20) and not up()
    f.stop(*EDGE_NODES, *LEDGERS, *([] if TOGETHER else ["gateway"]))
    for node in LEDGERS:
        shutil.rmtree(f.folder(node) / "state")
        f.on(node, "restore", "old.cwb")
    first, second = (["gateway"], EDGE_NODES) if CONTROL else (EDGE_NODES, ["gateway"])
    f.start(*LEDGERS)
    time.sleep(0.2 if TOGETHER else 1)
    f.start(*first)
    time.sleep(15)
    if not TOGETHER:
        f.start(*second)
    time.sleep(15)
    assert "controller" in f.status()
    back = up()
    return bool(back), f"nodes of the expired server that are in the cluster: {back}; status: {f.status()['health']}"


main(scene)
