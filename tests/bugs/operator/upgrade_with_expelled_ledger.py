#!/usr/bin/env python3
"""Under 0.3.0 one of five ledger servers is expelled, and the cluster runs on. The documented rolling upgrade must not
stop it for good. With --control the expulsion is made by this release, and the same nodes are then killed together.
$CHAINWITNESS_OLD is 0.3.0."""

import os
import time

from fleet import CONTROL, LEDGERS, NEW, main, wait


def scene(f):
    f.program = NEW if CONTROL else os.environ["CHAINWITNESS_OLD"]
    f.boot()
    f.traffic()
    f.operator("server", "expel", "127.0.1.5")
    time.sleep(2)
    f.stop("ledger-5")
    time.sleep(3)
    count = len(f.verdicts())
    assert wait(lambda: len(f.verdicts()) > count + 2, 15)
    f.program = NEW
    if CONTROL:
        f.stop(*LEDGERS[:4], kill=True)
        f.start(*LEDGERS[:4])
    for node in [*LEDGERS[:4], "gateway", "verifier", "tagger", "exit"]:
        f.stop(node)
        f.start(node)
        time.sleep(1)

    def serves():
        return len(f.verdicts()) > count + 12

    if wait(serves, 40):
        return False, "verdicts go on"
    said = f.status()["health"][:90]
    for node in LEDGERS[:4]:
        f.on(node, "write-off", "127.0.1.5:7500")
    return True, f"no reads or verdicts 40 s after the upgrade ({said}); after a manual write-off: {wait(serves, 30)}"


main(scene)
