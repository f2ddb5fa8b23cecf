#!/usr/bin/env python3
"""Under $CHAINWITNESS_OLD (0.3.0) a backup is taken, and a tap then moves. The cluster is upgraded, and
the backup restored, with one ledger machine 12 s late. The tap's renewal falls due meanwhile. Its chain must get
verdicts again. With --control the backup is taken after the move.
"""

import os
import time

from fleet import CONTROL, LEDGERS, NEW, main, wait


def scene(f):
    f.head += 'certificate_life = "64s"\n'
    f.program = os.environ["CHAINWITNESS_OLD"]
    f.boot()
    if not CONTROL:
        f.operator("backup", "backup.cwb")
    f.stop("exit")
    f.nodes["exit"]["host"] = "127.0.4.1"
    f.install(f.init(), "exit")
    f.start("exit")
    assert f.healthy(), f.status()
    time.sleep(2)
    f.program = NEW
    for node in f.nodes:
        f.stop(node)
        f.start(node)
    assert f.healthy(), f.status()
    f.traffic(rate=200)
    assert wait(lambda: any(v["verdict"] == "clean" for v in f.verdicts()), 30)
    if CONTROL:
        f.operator("backup", "backup.cwb")

    # Stop the ledgers just after the tap has saved a step of the cluster's clock, until one makes its renewal due.
    cache = f.folder("exit") / "state/exit/cache"
    for _ in range(25):
        held = cache.read_bytes()
        wait(lambda: cache.read_bytes() != held, 20, 0.01)
        f.stop(*LEDGERS)
        if wait(lambda: "cannot renew" in f.log("exit"), 2.5):
            break
        f.start(*LEDGERS)
    assert "cannot renew" in f.log("exit"), "no renewal fell into the outage"
    for node in LEDGERS:
        f.on(node, "restore", "backup.cwb")
    f.start(*LEDGERS[:4])
    time.sleep(12)
    f.start(LEDGERS[4])
    healthy = f.healthy(30)
    count = len(f.verdicts())
    grew = wait(lambda: any(v["verdict"] == "clean" for v in f.verdicts()[count:]), 10)
    said = f.log("exit").strip().splitlines()[-1]
    return not (healthy and grew), f"healthy: {healthy}; new verdicts: {grew}; the exit's last word: {said}"


main(scene)
