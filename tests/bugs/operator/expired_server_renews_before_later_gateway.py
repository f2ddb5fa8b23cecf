#!/usr/bin/env python3
"""A server is off until its certificate has expired. A backup is taken before the expiry, and the gateway is then
replaced by a new one. All ledger disks are lost, and the backup is restored. The new gateway keeps its disk, and so
remembers, but boots 15 s after the rest. The expired server must be out once it has spoken.
With --control the gateway is replaced before the backup. With --add the first gateway stays, and loses its disk too.
"""

# Fixed: N611

import shutil
import sys
import time

from fleet import CONTROL, LEDGERS, main, wait

EDGE_NODES = ("tagger", "exit", "verifier")
ADD = "--add" in sys.argv


def scene(f):
    def up():
        return [n["record"]["spec"]["name"] for n in f.status().get("nodes", []) if n.get("up")]

    def new_gateway():
        f.nodes["gateway-2"] = dict(role="gateway", host="127.0.3.2")
        f.install(f.init(), "gateway-2")
        f.start("gateway-2")
        assert wait(lambda: "gateway-2" in up(), 10)
        if not ADD:
            f.stop("gateway")
            del f.nodes["gateway"]
            f.init()
            time.sleep(2)
            f.operator("node", "remove", "gateway")

    f.head += 'certificate_life = "30s"\n'
    f.nodes["spare"] = dict(role="verifier", host="127.0.2.9")
    f.boot()
    time.sleep(2)
    f.stop(*EDGE_NODES)
    if CONTROL:
        new_gateway()
    else:
        time.sleep(3)
    f.operator("backup", "old.cwb")
    if not CONTROL:
        new_gateway()
    time.sleep(36)
    f.start(*EDGE_NODES)
    assert wait(lambda: "has expired" in f.log("verifier"), 20) and "verifier" not in up()
    f.stop()
    for node in LEDGERS:
        shutil.rmtree(f.folder(node) / "state")
        f.on(node, "restore", "old.cwb")
    if ADD:
        shutil.rmtree(f.folder("gateway") / "state")
    f.start(*LEDGERS, "spare", *(["gateway"] if ADD else []))
    time.sleep(1)
    f.start(*EDGE_NODES)
    time.sleep(15)
    f.start("gateway-2")
    time.sleep(15)
    now = up()
    assert "gateway-2" in now, f.status()
    back = [node for node in EDGE_NODES if node in now]
    return bool(back), f"nodes of the expired server that are in the cluster, 15 s after the gateway's start: {back}"


main(scene)
