#!/usr/bin/env python3
"""A backup holds the expulsion of one of five ledger servers, and is restored on the other four after they have lost
their disks. They must not wait for the expelled one. With --control they keep their disks.
"""
# Fixed: N502

import shutil
import time

from fleet import CONTROL, LEDGERS, main, wait


def scene(f):
    f.boot()
    f.traffic()
    f.operator("server", "expel", "127.0.1.5")
    f.stop("ledger-5")
    time.sleep(2)
    assert wait(f.verdicts, 20)
    f.operator("backup", "monday.cwb")
    f.stop(*LEDGERS[:4])
    for node in LEDGERS[:4]:
        if not CONTROL:
            shutil.rmtree(f.folder(node) / "state" / node)
        f.on(node, "restore", "monday.cwb")
    f.start(*LEDGERS[:4])
    serves = wait(f.verdicts, 30)
    return not serves, "verdicts are read again" if serves else f.status()["health"][:200]


main(scene)
