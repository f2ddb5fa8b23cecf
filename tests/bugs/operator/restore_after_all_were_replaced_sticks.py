#!/usr/bin/env python3
"""All three ledger nodes are replaced after a backup. All six machines are then stopped, restored and started, as the
manual says. The cluster must come back. With --control the first three have lost their disks, and so their caches.
"""
# Fixed: N833

import shutil

from fleet import CONTROL, ledger, main, wait

OLD = ["ledger-1", "ledger-2", "ledger-3"]
NEW = ["ledger-4", "ledger-5", "ledger-6"]


def scene(f):
    f.head = "groups = 1\nreplicas = 3\n"
    del f.nodes["ledger-4"], f.nodes["ledger-5"]
    f.boot()
    f.operator("backup", "monday.cwb")
    f.nodes |= ledger(4) | ledger(5) | ledger(6)
    f.install(f.init(), *NEW)
    f.start(*NEW)
    assert wait(lambda: all(node in str(f.status()) for node in NEW), 20) and f.healthy()
    for node in OLD:
        f.operator("node", "drain", node, "--wait", "50s")
    f.operator("chain", "remove", "web")
    f.stop(*OLD, *NEW)
    for node in OLD if CONTROL else ():
        shutil.rmtree(f.folder(node) / "state")
    for node in OLD + NEW:
        f.on(node, "restore", "monday.cwb")
    f.start(*OLD, *NEW)
    back = wait(lambda: '"removed":false' in f.get("/v1/chains")[1].replace(" ", ""), 30) and f.healthy()
    return not back, f"the chain is back: {bool(back)}; status: {f.status()['health']}"


main(scene)
