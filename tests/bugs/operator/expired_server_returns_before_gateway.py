#!/usr/bin/env python3
"""A server is off until its certificate has expired. A backup from before the expiry is then restored, after the loss
of every other disk. The server must stay out until the operator gives it a bundle, and then be in, though the backup
is older than a certificate's life. With --expelled it was expelled after the backup instead, and must get no bundle.
"""

# Fixed: N600
# Fixed: N600 --expelled

import shutil
import sys
import time

from fleet import EDGE, LEDGERS, main, wait

EDGE_NODES = ("tagger", "exit", "verifier")
EXPELLED = "--expelled" in sys.argv


def scene(f):
    def up():
        nodes = f.status()["nodes"]
        return [n["record"]["spec"]["name"] for n in nodes if n["record"]["spec"]["name"] in EDGE_NODES and n.get("up")]

    f.head += "" if EXPELLED else 'certificate_life = "30s"\n'
    f.boot()
    time.sleep(2)
    f.stop(*EDGE_NODES)
    f.operator("backup", "old.cwb")
    f.operator("server", "expel", EDGE) if EXPELLED else time.sleep(42)
    f.start(*EDGE_NODES)
    assert wait(lambda: ("expelled" if EXPELLED else "has expired") in f.log("verifier"), 20)
    f.stop()
    for node in (*LEDGERS, "gateway"):
        shutil.rmtree(f.folder(node))
    bundles = f.restore("old.cwb", late=EDGE_NODES)
    assert wait(lambda: "controller" in f.status(), 30)
    f.start(*EDGE_NODES)
    if back := wait(up, 10):
        return True, f"nodes of that server that are in the cluster: {back}"
    if EXPELLED:
        if (bundles / EDGE).exists() or (f.init() / EDGE).exists():
            return True, "the expelled server got a bundle"
        (f.setup / "barred-gateways").unlink()  # The cluster must refuse it by itself.
        f.change_over(f.init(), *EDGE_NODES)
        if back := wait(up, 5):
            return True, f"`init` let these in: {back}"
        f.operator("server", "admit", EDGE, f.settings)
    f.change_over(f.init(), *EDGE_NODES)
    return not f.healthy(), f"with its bundle the server has these nodes in: {up()}"


main(scene)
