#!/usr/bin/env python3
"""A chain is added after a backup, which is then restored. Its inline taps go on forwarding it, so `node drain` must
not call its exit safe to stop. With --control nothing is restored.
"""
# Fixed: N358

import time

from fleet import CONTROL, LEDGERS, chain, main


def scene(f):
    f.chains = ""
    f.boot()
    f.operator("backup", "monday.cwb")
    (f.root / "chain.toml").write_text(chain())
    f.operator("chain", "apply", "chain.toml")
    time.sleep(1)
    f.traffic(seconds=16)
    if not CONTROL:
        f.stop(*LEDGERS)
        for node in LEDGERS:
            f.on(node, "restore", "monday.cwb")
        f.start(*LEDGERS)
    time.sleep(8)
    assert f.healthy() and f.sent - f.arrived < 10
    drain = f.operator("node", "drain", "exit", "--wait", "2s", check=False)
    if drain.returncode == 0:
        f.stop("exit")
    time.sleep(9)
    return f.arrived < f.sent, f"drain: {drain.said}; {f.sent - f.arrived} of {f.sent} packets were lost"


main(scene)
