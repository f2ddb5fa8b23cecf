#!/usr/bin/env python3
"""A firewall blocks 2,000 packets/s, and its witness restarts once. For the next 30 s the verifier keeps every
blocked packet, outgrows `memory_mib`, and skips part of the chain. With --control there is no restart.
"""
# Fixed: N440

import os
from pathlib import Path

from rig import CONTROL, Chain, Rig, main, need, outcomes, udp

END = 32


def job():
    chain = Chain("web", ["may_drop = true"])
    chain.at["f1"] = lambda frame, out: frame.endswith(b"0") and out(frame)
    rig = Rig(chain)
    rig.cli = lambda *words, cli=rig.cli: limit_memory(rig, words) or cli(*words)
    with rig:
        rig.stream(chain, 2200, 0, END, lambda n: udp(3000, os.urandom(20) + b"%d" % n))
        if not CONTROL:
            rig.later(3, rig.kill, "witness-1")
            rig.later(3.1, rig.start, "witness-1")
        rig.run(END + 4)
        rows = rig.verdicts(chain)
        logs = "".join(Path(rig.folder, f"verifier-{n}.log").read_text() for n in (1, 2))
    need(rows, "no verdicts")
    late = [row for row in rows if row["last"] > 10 and row.get("contents") == "unknown"]
    print(outcomes(rows), [(round(row["first"], 1), round(row["last"], 1), row["reason"]) for row in late[:5]])
    print(*(line for line in logs.splitlines() if "memory" in line), sep="\n")
    return "share of memory" in logs


def limit_memory(rig, words):
    if words[0] == "init":
        file = Path(rig.folder, "c.toml")
        file.write_text(file.read_text().replace('"verifier"\n', '"verifier"\nmemory_mib = 64\n'))


main(job)
