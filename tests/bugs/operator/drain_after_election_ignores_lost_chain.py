#!/usr/bin/env python3
"""A chain is added after a backup, which is then restored, so its inline taps go on forwarding it. The controller's
ledger node is then restarted. `node drain` must still not call the chain's exit safe to stop. With --control no
ledger node is restarted.
"""
# Fixed: N505

import time

from fleet import CONTROL, LEDGERS, chain, main, wait


def scene(f):
    f.chains = ""
    f.boot()
    f.operator("backup", "monday.cwb")
    (f.root / "chain.toml").write_text(chain())
    f.operator("chain", "apply", "chain.toml")
    time.sleep(1)
    f.traffic()
    f.stop(*LEDGERS)
    for node in LEDGERS:
        f.on(node, "restore", "monday.cwb")
    f.start(*LEDGERS)
    time.sleep(8)
    for attempt in range(1, 5):
        assert f.healthy() and f.sent - f.arrived < 20
        if not CONTROL:
            leader = f.status()["controller"]
            f.stop(leader)
            f.start(leader)
            assert wait(lambda: "controller" in f.status(), 10)
        drain = f.operator("node", "drain", "exit", "--wait", "1s", check=False)
        if drain.returncode == 0:
            f.stop("exit")
            time.sleep(2)
            return True, f"try {attempt}: {drain.said}; stopping it lost {f.sent - f.arrived} packets in 2 s"
        time.sleep(3)
    return False, drain.said


main(scene)
