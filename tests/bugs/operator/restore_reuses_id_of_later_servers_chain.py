#!/usr/bin/env python3
"""After a backup, a second edge server joins, and a chain on it gets a finding. In a power cut the ledgers' and the
gateway's disks are lost. The backup is restored, and another tenant's chain is added before that server is back.

The backup does not list its taps. The lost chain's id must not go to the other tenant,
and its packets must still flow. Control: the server returns before the chain is added.
"""
# Fixed: N1124

import shutil
import time

from fleet import CONTROL, LEDGERS, main, wait

CENTRE, LATER = [*LEDGERS, "gateway"], ["tagger-2", "exit-2"]
HOST = "127.0.2.2"


def scene(f):
    def add(tenant, name, vni, tagger, exit, port):
        taps = ["--tagger", tagger, "--exit", exit, "--egress", f"127.0.0.1:{port}"]
        f.operator("chain", "add", name, "--tenant", tenant, "--vni", vni, *taps)
        return wait(lambda: f.page(name).get("chain_id"), 10)

    f.nodes["verifier"]["host"] = "127.0.5.1"  # A spare, which may verify any server's chains.
    f.boot()
    f.operator("tenant", "add", "other")
    time.sleep(3)
    f.operator("backup", "backup.cwb")
    f.nodes |= {name: dict(role=name[:-2], host=HOST) for name in LATER}
    f.install(f.init(), *LATER)
    f.start(*LATER)
    time.sleep(3)
    lost = add("acme", "shop", 101, *LATER, 9000)
    f.tagger = (HOST, 7100)
    f.traffic(vnis=(101,), rate=100)
    assert wait(lambda: f.verdicts("shop"), 10) and f.arrived

    f.stop(kill=True)
    for node in CENTRE:
        shutil.rmtree(f.folder(node))
    bundles = f.restore("backup.cwb", late=() if CONTROL else LATER)
    assert wait(lambda: "controller" in f.status(), 30)
    new = add("other", "mail", 102, "tagger", "exit", 9001)
    if not CONTROL:
        f.change_over(bundles, *LATER)
    time.sleep(8)
    before = f.arrived
    time.sleep(2)
    came = f.arrived - before
    return new == lost or not came, f"the ids are {lost} and {new}; {came} of the lost chain's 200 packets arrived"


main(scene)
