#!/usr/bin/env python3
"""A server is off until its certificate has expired. All ledger disks are lost, and an older backup is restored. The
server starts, and is given a new bundle, to be restarted later. Its nodes renew their old certificates meanwhile. The
gateway, which remembers the expiry, then starts. After its restart the server must be in, since its bundle is good.

With --renewed the bundle comes after the first renewal. With --control it comes just before the restart.
"""

# Fixed: N832
# Fixed: N832 --renewed

import shutil
import sys
import time

from fleet import CONTROL, LEDGERS, main, wait

EDGE_NODES = ("tagger", "exit", "verifier")


def scene(f):
    def held():
        return [(f.folder(node) / f"identities/{node}.pem").read_text() for node in EDGE_NODES]

    def wait_for_renewal():
        before = held()
        assert wait(lambda: all(old != new for old, new in zip(before, held())), 20, 0.05)

    f.head += 'certificate_life = "30s"\n'
    f.boot()
    time.sleep(1)
    f.stop(*EDGE_NODES)
    f.operator("backup", "old.cwb")
    time.sleep(34)
    f.stop()
    for node in LEDGERS:
        shutil.rmtree(f.folder(node) / "state")
        f.on(node, "restore", "old.cwb")
    f.start(*EDGE_NODES)
    assert wait(lambda: all(f.log(node).count("is running") == 2 for node in EDGE_NODES), 10)
    if "--renewed" in sys.argv:
        f.start(*LEDGERS)
        wait_for_renewal()
    if not CONTROL:
        f.install(f.init(), "verifier")
    if "--renewed" not in sys.argv:
        f.start(*LEDGERS)
    wait_for_renewal()
    f.start("gateway")
    time.sleep(3)
    f.stop(*EDGE_NODES)
    if CONTROL:
        f.install(f.init(), "verifier")
    seen = len(f.log("verifier"))
    f.start(*EDGE_NODES)
    wait(lambda: "has expired" in f.log("verifier")[seen:], 3)
    expired = "has expired" in f.log("verifier")[seen:]
    return expired or not f.healthy(), f"the server was refused as expired: {expired}; status: {f.status()['health']}"


main(scene)
