#!/usr/bin/env python3
"""After a backup, a chain is moved to another server's inline tagger and exit. That server loses its link to the
ledgers, but forwards, and the backup is restored. `node drain` must not call its exit safe to stop. With --control
the link stays up.
"""

# Fixed: N509

import subprocess
import time

from fleet import CONTROL, LEDGERS, chain, main

CUT = "table inet cut { chain out { type filter hook output priority 0; meta skgid 5001 tcp dport 7500 drop; }; }"


def scene(f):
    for role, port in ("tagger", 7100), ("exit", 7300):
        f.nodes[f"{role}-2"] = dict(role=role, host="127.0.2.2", port=port)

    def spawn(label, *words):
        log = open(f.root / f"{label}.log", "a")
        group = 5001 if label in ("tagger-2", "exit-2") else None
        f.processes[label] = subprocess.Popen([f.program, *map(str, words)], stdout=log, stderr=log, group=group)

    f.spawn = spawn
    f.boot()
    f.operator("backup", "monday.cwb")
    (f.root / "chain.toml").write_text(chain(tagger="tagger-2", exit="exit-2"))
    f.operator("chain", "apply", "chain.toml")
    f.tagger = ("127.0.2.2", 7100)
    f.traffic()
    time.sleep(5)
    f.stop(*LEDGERS)
    if not CONTROL:
        subprocess.run(["nft", "-f", "-"], input=CUT, text=True, check=True)
    for node in LEDGERS:
        f.on(node, "restore", "monday.cwb")
    f.start(*LEDGERS)
    time.sleep(3)
    drain = f.operator("node", "drain", "exit-2", "--wait", "20s", check=False)
    before = f.arrived
    time.sleep(2)
    carried = f.arrived - before
    return drain.returncode == 0 and carried > 0, f"{drain.said}; it then carried {carried} packets in 2 s"


main(scene)
