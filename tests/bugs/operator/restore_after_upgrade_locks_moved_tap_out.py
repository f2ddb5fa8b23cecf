#!/usr/bin/env python3
"""Under $CHAINWITNESS_OLD (0.3.0) a backup is taken, and the exit is then moved with a new bundle. The cluster is
upgraded. Later every machine loses power, and the backup is restored. The exit must be taken back where it runs.
With --control the backup is taken after the move.
"""

import os
import time

from fleet import CONTROL, LEDGERS, NEW, main


def scene(f):
    f.program = os.environ["CHAINWITNESS_OLD"]
    f.nodes["exit"]["host"] = "127.0.4.1"
    f.boot()
    f.operator("backup", "before.cwb")
    f.stop("exit")
    f.nodes["exit"]["host"] = "127.0.4.2"
    f.install(f.init(), "exit")
    f.start("exit")
    time.sleep(3)
    f.operator("backup", "after.cwb")
    f.program = NEW
    for node in f.nodes:
        f.stop(node)
        f.start(node)
    assert f.healthy()
    time.sleep(2)
    f.stop(kill=True)
    for node in LEDGERS:
        f.on(node, "restore", "after.cwb" if CONTROL else "before.cwb")
    f.start()
    time.sleep(6)
    f.traffic(rate=200, seconds=5)
    healthy = f.healthy(15)
    time.sleep(6)
    refusals = [line for line in f.log("exit").splitlines() if "refuses" in line]
    return not healthy, f"status: {f.status()['health']}; {f.arrived} of {f.sent} packets arrived; {refusals[-1:]}"


main(scene)
