#!/usr/bin/env python3
"""Two clusters have one ledger address in common. `restore` is given the first one's backup on a machine of the second,
whose address that backup lacks. It must refuse, and leave the store. With --control they share no address.
"""
# Fixed: N512

import shutil
import time

from fleet import CONTROL, LEDGERS, ledger, main


def scene(f):
    f.boot()
    f.operator("backup", "other.cwb")
    f.stop()
    shutil.rmtree(f.setup)
    shutil.rmtree(f.root / "machines")
    for node in LEDGERS:
        del f.nodes[node]
    for number in (10 if CONTROL else 5, 6, 7, 8, 9):
        f.nodes |= ledger(number)
    f.boot()
    time.sleep(1)
    f.stop()
    done = f.on("ledger-6", "restore", "other.cwb", check=False)
    return done.returncode == 0 or any(f.folder("ledger-6").rglob("store.before-*")), done.said


main(scene)
