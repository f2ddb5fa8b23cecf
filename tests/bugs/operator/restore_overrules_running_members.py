#!/usr/bin/env python3
"""All three ledger nodes are replaced after a backup, and a tenant is added. `restore` must refuse while the cluster
works. It is then forced, in a copy of the set-up folder, onto the three old machines and a second gateway, during a
pause of the new ones. The first cluster must keep the tenant and every verdict, and go on saving more.
With --control nothing is restored.
"""
# Fixed: N785

import shutil
import signal
import time

from fleet import CONTROL, ledger, main, wait

OLD, LATER = [f"ledger-{n}" for n in (1, 2, 3)], [f"ledger-{n}" for n in (4, 5, 6)]


def scene(f):
    f.head += "replicas = 3\n"
    del f.nodes["ledger-4"], f.nodes["ledger-5"]
    f.boot()
    f.traffic()
    assert wait(f.verdicts, 30)
    f.operator("backup", "monday.cwb")
    f.nodes |= ledger(4) | ledger(5) | ledger(6)
    f.install(f.init(), *LATER)
    f.start(*LATER)
    assert wait(lambda: len(f.status().get("nodes", [])) == len(f.nodes), 20)
    for node in OLD:
        f.operator("node", "drain", node)
    f.stop(*OLD)
    f.operator("tenant", "add", "later")
    shown = f.verdicts()
    if not CONTROL:
        refusal = f.operator("restore", "monday.cwb", "--settings", f.settings, check=False)
        assert refusal.returncode != 0 and "still works" in refusal.said, refusal.said
        first, f.setup = f.setup, shutil.copytree(f.setup, f.root / "other")
        for node in *LATER, "gateway":
            del f.nodes[node]
        f.nodes["second"] = dict(role="gateway", host="127.0.3.2")
        for node in LATER:
            f.processes[node].send_signal(signal.SIGSTOP)
        f.restore("monday.cwb", "--force", late=("tagger", "exit", "verifier"))
        assert wait(lambda: all(group.get("leader") for group in f.status().get("groups", [{}])), 30)
        for node in LATER:
            f.processes[node].send_signal(signal.SIGCONT)
        f.setup = first
    time.sleep(10)
    tenants, now = f.operator("tenant", "list", check=False).said, f.verdicts()
    grows = wait(lambda: len(f.verdicts()) > len(now), 20)
    lost = "later" not in tenants or now[: len(shown)] != shown or not grows
    return lost, f"tenants: {tenants}; {len(now)} verdicts, where there were {len(shown)}; more come: {grows}"


main(scene)
