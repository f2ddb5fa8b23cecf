#!/usr/bin/env python3
"""A backup is taken. A ledger node is then drained and removed, and a new one with another name gets its address. The
backup is restored on every ledger machine. Verdicts must go on. With --control the new node gets an unused address.
With --expel the old server is expelled first.
"""

# Fixed: N510
# Fixed: N510 --expel

import shutil
import sys
import time

from fleet import CONTROL, ledger, main, wait


def scene(f):
    f.nodes["ledger-5"]["server"] = "db5"
    f.nodes |= ledger(6)
    f.boot()
    f.traffic()
    assert wait(f.verdicts, 20)
    f.operator("backup", "monday.cwb")
    if "--expel" in sys.argv:
        f.operator("server", "expel", "db5")
        f.stop("ledger-5")
    f.operator("node", "drain", "ledger-5", "--wait", "50s")
    if "ledger-5" in f.processes:
        f.stop("ledger-5")
    time.sleep(2)
    f.operator("node", "remove", "ledger-5")
    shutil.rmtree(f.folder("ledger-5"))
    del f.nodes["ledger-5"]
    f.nodes["ledger-7"] = dict(role="ledger", server="db7", host="127.0.1.7" if CONTROL else "127.0.1.5")
    f.install(f.init(), "ledger-7")
    f.start("ledger-7")
    assert wait(lambda: "ledger-7" in str(f.status()), 10) and f.healthy()
    time.sleep(2)

    ledgers = [node for node in f.nodes if node.startswith("ledger")]
    f.stop(*ledgers)
    for node in ledgers:
        f.on(node, "restore", "monday.cwb")
    f.start(*ledgers)
    if CONTROL:
        for node in ledgers:
            f.on(node, "write-off", "127.0.1.5:7500")
    time.sleep(10)

    def serves():
        status = f.status()
        leaders = [group.get("leader") for group in status.get("groups", [{}])]
        count = len(f.verdicts())
        time.sleep(3)
        return all(leaders) and len(f.verdicts()) > count

    if wait(serves, 25):  # It may, for as long as ledger-7 wins no election.
        up = [node["record"]["spec"]["name"] for node in f.status()["nodes"] if node.get("up")]
        return "ledger-7" not in up or not (CONTROL or f.healthy()), f"verdicts go on; up: {up}"
    print(f.operator("status", check=False).stdout, f.log("ledger-7")[-300:])
    print("read:", f.page().get("error"), len(f.verdicts()))
    for node in ledgers[:-1]:
        f.on(node, "write-off", "127.0.1.5:7500")
    written_off = wait(serves, 8)
    f.stop("ledger-7")
    return True, f"stuck for 35 s; mended by write-off: {written_off}; by stopping ledger-7: {wait(serves, 15)}"


main(scene)
