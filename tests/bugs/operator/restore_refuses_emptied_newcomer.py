#!/usr/bin/env python3
"""A ledger node joins after a backup. Every ledger disk is lost, and `restore` is run on each machine, as the manual
says. It must work on the newcomer's too. With --cut-short the disks are kept, but the newcomer's is left as by a
`restore` that was killed between its two renames. With --control the backup is taken later.
"""
# Fixed: N830
# Fixed: N830 --cut-short

import shutil
import sys

from fleet import CONTROL, ledger, main, wait


def scene(f):
    f.head = "groups = 1\nreplicas = 3\n"
    del f.nodes["ledger-4"], f.nodes["ledger-5"]
    f.boot()
    f.operator("backup", "monday.cwb")
    f.nodes |= ledger(4)
    f.install(f.init(), "ledger-4")
    f.start("ledger-4")
    assert wait(lambda: "ledger-4" in str(f.status()), 20)
    f.operator("node", "drain", "ledger-1", "--wait", "50s")
    if CONTROL:
        f.operator("backup", "tuesday.cwb")
    ledgers = ["ledger-4", "ledger-2", "ledger-3"] + ([] if CONTROL else ["ledger-1"])
    f.stop("ledger-1", *ledgers[:3])
    state = f.folder("ledger-4") / "state/ledger-4"
    if "--cut-short" in sys.argv:
        (state / "store").rename(state / "store.before-1")
    else:
        for node in ledgers:
            shutil.rmtree(f.folder(node) / "state")
    for node in ledgers:
        done = f.on(node, "restore", "tuesday.cwb" if CONTROL else "monday.cwb", check=False)
        if done.returncode != 0:
            return True, f"{node}: {done.said}"
    f.start(*ledgers[:3], "ledger-1")
    return not f.healthy(40), f"every machine was restored; status: {f.status()['health']}"


main(scene)
