#!/usr/bin/env python3
"""A server is off until its certificate has expired. A backup from before the expiry is then restored. Of two gateways,
one has lost its disk, and the one that remembers is still off. The server must stay out. With --late that gateway
boots after 150 s, and the server must be out from then on. With --control it boots first.
"""

# Open: N600
# Fixed: N601 --late

import shutil
import sys
import time

from fleet import CONTROL, LEDGERS, main, wait

EDGE_NODES = ("tagger", "exit", "verifier")


def scene(f):
    def up():
        nodes = f.status().get("nodes", [])
        return [n["record"]["spec"]["name"] for n in nodes if n["record"]["spec"]["name"] in EDGE_NODES and n.get("up")]

    f.head += 'certificate_life = "30s"\n'
    f.nodes["remembers"] = dict(role="gateway", host="127.0.3.2")
    f.boot()
    time.sleep(2)
    f.stop(*EDGE_NODES)
    time.sleep(8)
    f.operator("backup", "old.cwb")
    time.sleep(34)
    f.start(*EDGE_NODES)
    assert wait(lambda: "has expired" in f.log("verifier"), 20) and not up()
    f.stop()
    for node in (*LEDGERS, "gateway"):
        shutil.rmtree(f.folder(node) / "state")
    for node in LEDGERS:
        f.on(node, "restore", "old.cwb")
    f.start(*LEDGERS, "gateway", *(["remembers"] if CONTROL else []))
    assert wait(lambda: "controller" in f.status(), 30)
    time.sleep(5)
    f.start(*EDGE_NODES)
    if "--late" in sys.argv and not CONTROL:
        time.sleep(145)
        f.install(f.init(), "remembers")  # Its own certificate has expired meanwhile. It keeps its disk.
        f.start("remembers")
        time.sleep(15)
        assert any(n["record"]["spec"]["name"] == "remembers" and n.get("up") for n in f.status()["nodes"])
    back = wait(up, 15)
    assert "controller" in f.status()
    return bool(back), f"nodes of the expired server that are in the cluster: {back}"


main(scene)
