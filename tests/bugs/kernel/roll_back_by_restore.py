#!/usr/bin/env python3
"""The runbook's way back after `upgrade finish`, with an inline chain that was added since the backup.

Either `upgrade check` holds the old release back, or that chain's packets must go on flowing.
"""

# Fixed: N6453
# Needs: cores

import net
from machines import HOSTS, NEW, NODES, OLD, STORES, Machines
from testbed.script import wait, wait_for
from testbed.traffic import datagram

LATER = """[[chain]]
tenant = "acme"
name = "later"
vni = 300
tagger = "tagger"
exit = "exit"
egress = "10.9.0.254:9000"
"""


def flows():
    with net.listen(("10.9.0.254", 9000), 8) as line:
        line.settimeout(0.5)
        line.sendto(datagram(300, bytes(8), 1024), (HOSTS["s1"], 7100))
        try:
            return bool(line.recv(2048))
        except TimeoutError:
            return False


def job():
    machines = Machines()
    machines.execute("backup", "before.cwb")
    machines.change_to(NEW, *NODES)
    machines.program = NEW
    wait_for(lambda: machines.execute("upgrade", "finish", check=False).returncode == 0, 60, "the finish")
    machines.apply(LATER, "--wait")

    for name in STORES:
        machines.stop(name)
    machines.execute("restore", "before.cwb", "--settings", "fleet.toml", "--bundles", "new-bundles")
    for name in NODES:
        machines.unpack("new-bundles", name)
        machines.stop(name)
        machines.start(name)
    wait_for(lambda: "acme/later" in machines.execute("status", check=False).said and flows(), 60, "the leftover")

    machines.install("s1", OLD)
    if wait(lambda: "acme/later" in machines.on("s1", "upgrade", "check").said, 20):
        wait_for(lambda: machines.apply(LATER, "--wait", check=False).returncode == 0, 60, "the chain again")
        wait_for(lambda: machines.on("s1", "upgrade", "check").returncode == 0, 60, "the check to pass")
    machines.change_to(OLD, *NODES)
    machines.await_health()
    return not wait(flows, 20), machines.execute("status").said[:120]


net.main(job)
