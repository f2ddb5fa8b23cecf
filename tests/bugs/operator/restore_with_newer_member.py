#!/usr/bin/env python3
"""After a backup, a ledger node is drained and removed, and one with another name gets its address. Another is drained.
The backup is restored, and that one's machine gets no bundle, and runs on with its newer store. Every group must get a
leader, and verdicts must go on. With --control no node is drained.
"""
# Fixed: N784

import shutil

from fleet import CONTROL, ledger, main, wait


def scene(f):
    f.nodes |= ledger(6) | ledger(7)
    f.boot()
    f.traffic()
    kept = wait(f.verdicts, 30)
    f.operator("backup", "monday.cwb")
    if not CONTROL:
        f.operator("node", "drain", "ledger-1")
        f.stop("ledger-1")
        f.operator("node", "remove", "ledger-1")
        shutil.rmtree(f.folder("ledger-1"))
        f.nodes["heir"] = f.nodes.pop("ledger-1")
        f.install(f.init(), "heir")
        f.start("heir")
        f.operator("node", "drain", "ledger-2")
    del f.nodes["ledger-2"]
    f.restore("monday.cwb")
    assert f.processes["ledger-2"].poll() is None
    healthy = f.healthy()
    grown = wait(lambda: f.verdicts_since_restore(), 20)
    whole = f.verdicts()[: len(kept)] == kept
    return not (healthy and grown and whole), f"healthy: {healthy}; all kept: {whole}; {len(grown)} new verdicts"


main(scene)
