#!/usr/bin/env python3
"""After a backup the inline exit moves to another machine, as the manual says. The backup is restored under traffic,
and the exit's machine reaches the ledger nodes 8 s later than the others. No packet may be lost.
With --control the exit does not move. With --uncut nothing is cut off, and the loss is a race of some 0.3 s.
"""
# Fixed: N356

import os
import subprocess
import sys
import time

from fleet import CONTROL, LEDGERS, main

GROUP = 4242
CUT = (
    "table ip cut { chain out { type filter hook output priority 0; "
    f"meta skgid {GROUP} tcp dport 7500 reject with tcp reset; }}; }}"
)


def start_exit(f):
    os.setegid(GROUP)
    f.start("exit")
    os.setegid(0)


def scene(f):
    f.nodes["exit"]["host"] = "127.0.2.2"
    f.boot()
    f.operator("backup", "monday.cwb")
    f.stop("exit")
    if not CONTROL:
        f.nodes["exit"]["host"] = "127.0.2.3"
        f.install(f.init(), "exit")
    start_exit(f)
    time.sleep(3)
    assert f.healthy()
    f.traffic(rate=500, seconds=20)
    time.sleep(3)
    f.stop(*LEDGERS)
    for node in LEDGERS:
        f.on(node, "restore", "monday.cwb")
    subprocess.run(["nft", "table ip cut {}" if "--uncut" in sys.argv else CUT], check=True)
    time.sleep(3)
    assert f.sent - f.arrived < 10
    f.start(*LEDGERS)
    time.sleep(8)
    subprocess.run(["nft", "delete table ip cut"], check=True)
    time.sleep(9)
    print(f.operator("incidents", check=False).stdout)
    return f.arrived < f.sent, f"{f.sent - f.arrived} of {f.sent} packets were lost"


main(scene)
