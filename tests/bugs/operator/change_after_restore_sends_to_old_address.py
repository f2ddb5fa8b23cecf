#!/usr/bin/env python3
"""After a backup the inline exit moves to another machine, and the chain's `mac_bits` is changed. The backup is
restored under traffic, and the exit's machine reaches the ledger nodes 12 s later than the others. Meanwhile the
operator repeats the change, as the manual says. No packet may be lost. With --control the exit does not move.
"""

# Fixed: N413

import os
import subprocess
import time

from fleet import CONTROL, LEDGERS, chain, main

GROUP = 4242
CUT = (
    "table ip cut { chain out { type filter hook output priority 0; "
    f"meta skgid {GROUP} tcp dport 7500 reject with tcp reset; }}; }}"
)


def scene(f):
    f.nodes["exit"]["host"] = "127.0.2.2"
    f.boot()
    f.operator("backup", "monday.cwb")
    f.stop("exit")
    if not CONTROL:
        f.nodes["exit"]["host"] = "127.0.2.3"
        f.install(f.init(), "exit")
    os.setegid(GROUP)
    f.start("exit")
    os.setegid(0)
    time.sleep(2)
    (f.root / "chain.toml").write_text(chain() + "mac_bits = 48\n")
    f.operator("chain", "apply", "chain.toml")
    assert f.healthy()
    f.traffic(rate=200, seconds=18)
    time.sleep(2)
    f.stop(*LEDGERS)
    for node in LEDGERS:
        f.on(node, "restore", "monday.cwb")
    subprocess.run(["nft", CUT], check=True)
    f.start(*LEDGERS)
    time.sleep(7)
    assert f.arrived > 300
    print("lost before the apply:", f.sent - f.arrived)
    print("apply:", f.operator("chain", "apply", "chain.toml", check=False).said)
    time.sleep(5)
    subprocess.run(["nft", "delete table ip cut"], check=True)
    time.sleep(7)
    print(f.operator("incidents", check=False).stdout)
    return f.arrived < f.sent, f"{f.sent - f.arrived} of {f.sent} packets were lost"


main(scene)
