#!/usr/bin/env python3
"""Under $CHAINWITNESS_OLD (0.3.0) a tagger is moved with a new bundle. The cluster is then upgraded.
Then the machine that the tagger left boots, upgraded too. It must be refused, or at least a restart of the rightful
tagger must take the name back. With --control the move is made after the upgrade.
"""

import collections
import os
import time

from fleet import CONTROL, NEW, main, wait


def scene(f):
    def place():
        nodes = {node["record"]["spec"]["name"]: node for node in f.status()["nodes"]}
        return nodes["tagger"]["record"]["spec"]["rpc_address"]

    def move():
        f.stop("tagger")
        f.nodes["tagger"]["host"] = "127.0.4.2"
        f.install(f.init(), "tagger")
        f.start("tagger")
        assert wait(lambda: place() == "127.0.4.2:7100", 10)

    def upgrade():
        f.program = NEW
        for node in f.nodes:
            f.stop(node)
            f.start(node)
        assert f.healthy()

    f.program = os.environ["CHAINWITNESS_OLD"]
    f.nodes["tagger"]["host"] = "127.0.4.1"
    f.boot()
    old = f.folder("tagger")
    for step in (upgrade, move) if CONTROL else (move, upgrade):
        step()
    f.operator("chain", "rotate-key", "web")
    f.tagger = ("127.0.4.2", 7100)
    f.traffic()
    time.sleep(3)
    f.spawn("old", "run", "tagger", "--data-dir", old)
    time.sleep(5)
    taken = place()
    f.stop("old")
    f.stop("tagger")
    f.start("tagger")
    time.sleep(8)
    found = collections.Counter()
    for verdict in f.verdicts():
        for finding in verdict.get("findings", []):
            found[f"{finding['kind']} at {finding['where']}"] += finding["packets"]
    print(f.log("tagger")[-300:])
    return taken != "127.0.4.2:7100" or bool(found), (
        f"the tagger was listed at {taken}; with the old machine off and the right one restarted, at {place()}; "
        f"status: {f.status()['health']}; findings on honest traffic: {dict(found)}"
    )


main(scene)
