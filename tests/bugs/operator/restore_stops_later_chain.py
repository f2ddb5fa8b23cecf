#!/usr/bin/env python3
"""A chain is removed, a backup is taken 2 s later, and the chain is then added again. The backup is restored under
traffic. The later chain's inline taps must go on forwarding. With --control the backup is taken 15 s after the
removal.
"""
# Fixed: N358

import time

from fleet import CONTROL, LEDGERS, chain, main


def scene(f):
    f.boot()
    f.operator("chain", "remove", "web")
    time.sleep(15 if CONTROL else 2)
    f.operator("backup", "monday.cwb")
    time.sleep(0 if CONTROL else 13)
    (f.root / "chain.toml").write_text(chain())
    f.operator("chain", "apply", "chain.toml")
    time.sleep(1)
    f.traffic(seconds=25)
    time.sleep(3)
    assert f.arrived > 500
    f.stop(*LEDGERS)
    for node in LEDGERS:
        f.on(node, "restore", "monday.cwb")
    f.start(*LEDGERS)
    time.sleep(24)
    return f.arrived < f.sent, f"{f.sent - f.arrived} of {f.sent} packets were lost; status: {f.status()['health']}"


main(scene)
