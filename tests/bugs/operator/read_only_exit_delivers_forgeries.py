#!/usr/bin/env python3
"""A change to a new exit waits, since that exit's disk is read-only and it cannot confirm. It forwards all the same,
and nobody reads its log. A link injects there: the tenant gets the packets, and no verdict tells of them.
With --control the disk is sound.
"""
# Open: N1074

import collections
import socket
import subprocess
import time

from fleet import CONTROL, chain, main, packet

OTHER = "127.0.4.2"


def scene(f):
    f.nodes["exit-2"] = dict(role="exit", host=OTHER, port=7300)
    f.boot()
    if not CONTROL:
        subprocess.run(["mount", "--bind", "-o", "ro", f.folder("exit-2"), f.folder("exit-2")], check=True)
    try:
        f.traffic(seconds=20)
        (f.root / "chain.toml").write_text(chain(exit="exit-2"))
        print(f.operator("chain", "apply", "chain.toml", check=False).said)
        time.sleep(8)
        with socket.socket(type=socket.SOCK_DGRAM) as link:
            for serial in range(50):
                link.sendto(packet(100, serial, port=666), (OTHER, 7300))
        time.sleep(16)
    finally:
        if not CONTROL:
            subprocess.run(["umount", "--lazy", f.folder("exit-2")], check=True)
    rows = f.verdicts()
    forged = f.arrived - f.sent
    assert forged in (0, 50), (f.arrived, f.sent)
    told = sum(x["packets"] for row in rows for x in row["findings"])
    outcomes = collections.Counter(row.get("reason", row["verdict"]) for row in rows)
    doubted = outcomes["late_or_injected"] > 0
    return told < forged and not doubted, f"{forged} forgeries were delivered, and {told} were told: {dict(outcomes)}"


main(scene)
