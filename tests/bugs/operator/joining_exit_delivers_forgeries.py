#!/usr/bin/env python3
"""A change to a new exit and a new function waits, since the function's witness is down. The new exit forwards
already, and nobody reads its log. A link injects there: the tenant gets the packets, and no verdict tells of them.
With --leaving the change takes effect, and the link injects at the old exit 2 s later.
With --control it injects at the exit that is in effect.
"""
# Fixed: N1000
# Open: N1010 --leaving

import collections
import socket
import sys
import time

from fleet import CONTROL, EDGE, chain, main, packet

FUNCTION = '[[chain.function]]\nname = "fw"\nwitness = "witness"\naddress = "127.0.0.1:9100"\n'
LEAVING, OTHER = "--leaving" in sys.argv, "127.0.4.2"


def scene(f):
    f.nodes["exit-2"] = dict(role="exit", host=OTHER, port=7300)
    f.nodes["witness"] = dict(role="witness", host="127.0.4.1", port=7200)
    f.boot()
    f.stop("witness", kill=True)
    f.traffic(seconds=20)
    (f.root / "chain.toml").write_text(chain(exit="exit-2") + ("" if LEAVING else FUNCTION))
    assert f.operator("chain", "apply", "chain.toml", check=False).returncode == (0 if LEAVING else 1)
    time.sleep(2 if LEAVING else 5)
    with socket.socket(type=socket.SOCK_DGRAM) as link:
        for serial in range(50):
            link.sendto(packet(100, serial, port=666), (OTHER if LEAVING == CONTROL else EDGE, 7300))
    time.sleep(22 if LEAVING else 15)
    rows = f.verdicts()
    forged = f.arrived - f.sent
    assert forged in (0, 50), (f.arrived, f.sent)
    told = sum(x["packets"] for row in rows for x in row["findings"])
    told += sum(row["packets"] for row in rows if row["flow"].endswith("-1") and not row["findings"])
    outcomes = collections.Counter(row.get("reason", row["verdict"]) for row in rows)
    doubted = outcomes["late_or_injected"] > 0
    return told < forged and not doubted, f"{forged} forgeries were delivered, and {told} were told: {dict(outcomes)}"


main(scene)
