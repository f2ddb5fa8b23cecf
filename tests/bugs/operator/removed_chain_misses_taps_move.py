#!/usr/bin/env python3
"""A chain is removed, and 3 s later its exit moves to another machine. Every node is up, so the chain must end within
seconds, and the cluster be healthy. With --control the exit only restarts.
"""
# Fixed: N883

import json
import time

from fleet import CONTROL, chain, main, wait


def scene(f):
    f.chains = chain("dns", 101)
    f.boot()
    f.traffic([101], rate=200)
    assert wait(lambda: len(f.verdicts("dns")) >= 3, 30)
    f.operator("chain", "remove", "dns")
    time.sleep(3)
    f.stop("exit")
    if not CONTROL:
        f.nodes["exit"]["host"] = "127.0.4.1"
    f.install(f.init(), "exit")
    f.start("exit")
    time.sleep(30)
    status = f.status()
    assert all(node["up"] for node in status["nodes"]), status
    behind = json.loads(f.get("/v1/incidents")[1])["freshness"]["behind"]
    words = "--tenant acme --vni 101 --tagger tagger --exit exit --egress 127.0.0.1:9000".split()
    added = f.operator("chain", "add", "dns", *words, check=False)
    return status["health"] != "healthy" or behind or added.returncode != 0, (
        f"after 30 s: {status['health']} {status.get('problems')}; the tenant's incidents are behind: {behind}; "
        f"chain add: {added.said}"
    )


main(scene)
