#!/usr/bin/env python3
"""A ledger server is expelled and its node removed. Later a new server, with a new node, gets the same IP address.
Then two of five disks come back old after a power cut, and the new node boots last. Nothing that was shown may be
lost. With --control the new node gets an unused address.
"""
# Fixed: N500

import signal
import subprocess
import time

from fleet import CONTROL, ledger, main, wait


def scene(f):
    f.nodes["ledger-5"]["server"] = "db5"
    f.nodes |= ledger(6)
    f.boot()
    f.traffic()
    f.operator("server", "expel", "db5")
    f.stop("ledger-5")
    f.operator("node", "drain", "ledger-5", "--wait", "50s")
    f.operator("node", "remove", "ledger-5")
    del f.nodes["ledger-5"]

    f.nodes["ledger-7"] = dict(role="ledger", server="db7", host="127.0.1.7" if CONTROL else "127.0.1.5")
    subprocess.run(["rm", "-rf", f.folder("ledger-7")], check=True)
    f.install(f.init(), "ledger-7")
    f.start("ledger-7")
    assert wait(lambda: "ledger-7" in str(f.status()), 10) and f.healthy()
    time.sleep(2)
    f.operator("node", "drain", "ledger-6", "--wait", "50s")
    f.stop("ledger-6")
    f.operator("node", "remove", "ledger-6")
    assert f.healthy(), f.status()
    assert all(group["healthy"] == 5 for group in f.status()["groups"])

    # Snapshots of two disks. Two other nodes then go down, and the remaining majority saves more.
    old, away = ["ledger-1", "ledger-2"], ["ledger-3", "ledger-4"]
    for node in old:
        f.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        subprocess.run(["cp", "-a", f.folder(node), f.root / f"{node}.copy"], check=True)
        f.processes[node].send_signal(signal.SIGCONT)
    time.sleep(2)
    f.stop(*away, kill=True)
    time.sleep(10)
    shown = wait(f.verdicts, 10)
    assert shown

    f.stop(*old, "ledger-7", kill=True)
    for node in old:
        subprocess.run(["rm", "-rf", f.folder(node)], check=True)
        subprocess.run(["cp", "-a", f.root / f"{node}.copy", f.folder(node)], check=True)
    f.start(*old, *away)
    time.sleep(8)
    f.start("ledger-7")
    assert f.healthy(40), f.status()
    time.sleep(3)
    now = wait(f.verdicts, 10)
    assert now
    gone = [v for v in shown if v not in now]
    reasons = {v.get("reason") for v in now} - {None}
    return bool(gone), f"{len(gone)} of {len(shown)} shown verdicts are gone; reasons in the list: {sorted(reasons)}"


main(scene)
