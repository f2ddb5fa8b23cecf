#!/usr/bin/env python3
"""`restore` is run on one stopped machine, while the rest of its cluster runs. It must refuse.

With --moved the cluster has been restored from that backup once, and the verdict group has since moved to machines that
neither the backup nor any cache lists. With --paused those give no answer.
With --control every ledger node is stopped, and the command must work.
"""

# Fixed: N831
# Fixed: N831 --moved
# Fixed: N831 --moved --paused

import signal
import sys

from fleet import CONTROL, ledger, main, wait


def scene(f):
    def members(number):
        (group,) = (group for group in f.status()["groups"] if group.get("id", 0) == number)
        return sorted(replica["node"] for replica in group["replicas"])

    def running():
        return [node for node in f.processes if node.startswith("ledger")]

    f.head = "groups = 1\nreplicas = 3\n"
    f.nodes |= ledger(6)
    f.boot()
    f.operator("backup", "monday.cwb")
    old, ledgers = members(1), running()
    if "--moved" in sys.argv:
        f.stop(*ledgers)
        for node in ledgers:
            f.on(node, "restore", "monday.cwb")
        new = ledger(7) | ledger(8) | ledger(9)
        f.nodes |= new
        f.install(f.init(), *new)
        f.start(*ledgers, *new)
        assert wait(lambda: all(node in str(f.status()) for node in new), 20) and f.healthy()
        for node in old:
            f.operator("node", "drain", node, "--wait", "50s")
        for node in members(1) if "--paused" in sys.argv else ():
            f.processes[node].send_signal(signal.SIGSTOP)
    f.stop(*(running() if CONTROL else old if "--moved" in sys.argv else old[:1]))
    done = f.on(old[0], "restore", "monday.cwb", check=False)
    return done.returncode != 0 if CONTROL else "stop every ledger node first" not in done.said, done.said


main(scene)
