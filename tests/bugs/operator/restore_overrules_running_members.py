#!/usr/bin/env python3
"""All three ledger nodes are replaced after a backup, and a tenant is added. `restore` is then run on the three old
machines while the new ones run. It must refuse. If it does not, they are started during a pause of the new ones, and
the tenant is lost. Once the new ones are stopped too, the same command must work.

With --in-place copies of the old machines' stores are put back instead. With --removed the old nodes were removed, so
that the new ones refuse to talk to them. With --again the cluster has been restored from that backup once before.
With --paused the new ones are paused during the command too, and at the end are written off instead of stopped.
With --emptied the old machines have lost their disks. With --control no old machine is touched.
"""

# Fixed: N831
# Fixed: N831 --in-place
# Fixed: N831 --removed
# Fixed: N831 --again
# Fixed: N831 --paused
# Open: N785 --emptied

import shutil
import signal
import sys
import time

from fleet import CONTROL, ledger, main, wait

OLD = ["ledger-1", "ledger-2", "ledger-3"]
NEW = ["ledger-4", "ledger-5", "ledger-6"]
IN_PLACE, PAUSED = "--in-place" in sys.argv, "--paused" in sys.argv


def scene(f):
    def restore(node):
        return f.on(node, "restore", "--in-place" if IN_PLACE else "monday.cwb", check=False)

    def store(node):
        return f.folder(node) / "state" / node / "store"

    def tenant():
        return f.get("/v1/chains", token=token)[0]

    def signal_new(number):
        for node in NEW:
            f.processes[node].send_signal(number)

    f.head = "groups = 1\nreplicas = 3\n"
    del f.nodes["ledger-4"], f.nodes["ledger-5"]
    f.boot()
    f.operator("backup", "monday.cwb")
    f.stop(*OLD)
    for node in OLD:
        shutil.copytree(store(node), f.root / "copies" / node)
        if "--again" in sys.argv:
            f.on(node, "restore", "monday.cwb")
    f.nodes |= ledger(4) | ledger(5) | ledger(6)
    f.install(f.init(), *NEW)
    f.start(*OLD, *NEW)
    assert wait(lambda: all(node in str(f.status()) for node in NEW), 20) and f.healthy()
    for node in OLD:
        f.operator("node", "drain", node, "--wait", "50s")
    time.sleep(1)  # For the old nodes to hear of the last move.
    f.stop(*OLD)
    for node in OLD if "--removed" in sys.argv else ():
        f.operator("node", "remove", node)
    token = f.operator("tenant", "add", "later").stdout.strip()
    assert wait(lambda: tenant() == 200, 10)
    if CONTROL:
        signal_new(signal.SIGSTOP)
        lost = wait(lambda: tenant() == 401, 8)
        signal_new(signal.SIGCONT)
        return lost or not wait(lambda: tenant() == 200, 20), "no machine was restored"

    for node in OLD:
        if IN_PLACE:
            shutil.rmtree(store(node))
            shutil.copytree(f.root / "copies" / node, store(node))
        if "--emptied" in sys.argv:
            shutil.rmtree(f.folder(node) / "state")
    before = sorted(f.root.glob("machines/*/state/*/store*"))
    if PAUSED:
        signal_new(signal.SIGSTOP)
    answers = [restore(node) for node in OLD]
    if any(done.returncode == 0 for done in answers):
        signal_new(signal.SIGSTOP)
        f.start(*OLD)
        lost = wait(lambda: tenant() == 401, 40)
        return lost or "--emptied" not in sys.argv, f"the old machines were restored; the tenant is lost: {lost}"
    if not all("stop every ledger node first" in done.said for done in answers):
        return True, f"a refusal does not name its cause: {[done.said for done in answers]}"
    if before != sorted(f.root.glob("machines/*/state/*/store*")) or not (PAUSED or tenant() == 200):
        return True, "a refused restore changed something"

    if PAUSED:
        for node in OLD:
            f.on(node, "write-off", "127.0.1.4:7500", "127.0.1.5:7500")
    else:
        f.stop(*NEW)
    refused = [done.said for done in map(restore, OLD) if done.returncode != 0]
    if refused or "--removed" in sys.argv:  # Removed nodes need new bundles to come back.
        return bool(refused), f"{answers[0].said}; at the second try: {refused}"
    if PAUSED:
        f.stop(*NEW, kill=True)
    f.start(*OLD)
    return not wait(lambda: tenant() == 401, 30), f"{answers[0].said}; at the end the tenant gets {tenant()}"


main(scene)
