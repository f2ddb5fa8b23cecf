#!/usr/bin/env python3
"""A successor chain has a new exit, whose disk is read-only, so it cannot confirm. It forwards all the same. A link
injects there, and each forgery must be told. With --tagger the tagger's disk is the read-only one.
With --control the disks are sound.
"""
# Fixed: N1074
# Fixed: N1016 --tagger

import collections
import socket
import subprocess
import sys
import time

from fleet import CONTROL, chain, main, packet

OTHER = "127.0.4.2"


def scene(f):
    f.nodes["exit-2"] = dict(role="exit", host=OTHER, port=7300)
    f.boot()
    node = "tagger" if "--tagger" in sys.argv else "exit-2"
    disk = f.folder(node) / "state" / node
    if not CONTROL:
        subprocess.run(["mount", "--bind", "-o", "ro", disk, disk], check=True)
    try:
        (f.root / "chain.toml").write_text(chain("web-2", 101, exit="exit-2"))
        added = f.operator("chain", "apply", "--wait", "chain.toml", check=False)
        assert added.returncode == 0 if CONTROL else added.stderr.endswith(f": {node}\n"), added.said
        f.traffic(vnis=[101], seconds=20)
        time.sleep(8)
        with socket.socket(type=socket.SOCK_DGRAM) as link:
            for serial in range(50):
                link.sendto(packet(101, serial, port=666), (OTHER, 7300))
        time.sleep(16)
    finally:
        if not CONTROL:
            subprocess.run(["umount", "--lazy", disk], check=True)
    rows = f.verdicts("web-2")
    forged = f.arrived - f.sent
    assert forged == 50, (f.arrived, f.sent)
    told = sum(x["packets"] for row in rows for x in row["findings"])
    outcomes = collections.Counter(row.get("reason", row["verdict"]) for row in rows)
    return told < forged, f"{forged} forgeries were delivered, and {told} were told: {dict(outcomes)}"


main(scene)
