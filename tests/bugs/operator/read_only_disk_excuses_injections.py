#!/usr/bin/env python3
"""A chain moves to another exit while its tagger's disk is read-only. Every tap follows the change and answers, and an
exit sends nothing into its chain. Packets that a link injects 15 s later must read `inject`.
With --control the disk can be written.
"""
# Open: N1016

import collections
import socket
import subprocess
import time

from fleet import CONTROL, chain, main, packet


def scene(f):
    f.nodes["exit-2"] = dict(role="exit", host="127.0.4.2", port=7300)
    disk = f.folder("tagger") / "state" / "tagger"
    try:
        f.boot()
        f.traffic(seconds=25)
        time.sleep(1)
        if not CONTROL:
            subprocess.run(["mount", "--bind", "-o", "ro", disk, disk], check=True)
        (f.root / "chain.toml").write_text(chain(exit="exit-2"))
        f.operator("chain", "apply", "chain.toml")
        time.sleep(15)
        with socket.socket(type=socket.SOCK_DGRAM) as link:
            for serial in range(10):
                link.sendto(packet(100, serial, port=666), ("127.0.4.2", 7300))
        time.sleep(6)
        rows = f.verdicts()
    finally:
        subprocess.run(["umount", "--lazy", disk], capture_output=True)
    assert any(row["verdict"] == "clean" and row["settings_version"] > 1 for row in rows)
    found = sum(x["packets"] for row in rows for x in row["findings"] if x["kind"] == "inject")
    told = collections.Counter(row.get("reason", row["verdict"]) for row in rows)
    return found < 10, f"{found} of 10 injections were found: {dict(told)}"


main(scene)
