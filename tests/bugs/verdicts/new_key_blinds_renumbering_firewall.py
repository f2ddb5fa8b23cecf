#!/usr/bin/env python3
"""An honest firewall (`may_drop`, `normalize`) gives UDP packets random IP ids, and blocks 1%. No two have equal data.
For 4 s after a new key nearly every packet reads `tap_overflow`, with unknown contents.

With --tamper the link after it drops five packets and alters five in that time, and all ten must be told.
With --control the key stays.
"""
# Fixed: N553

import os
import random
import sys

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp

IDS, TAMPER = random.Random(1), "--tamper" in sys.argv


def firewall(frame, out):
    if port_of(frame) != 666:
        out(udp(port_of(frame), frame[42:], ident=IDS.randrange(1, 65536)))


def link(frame, out):
    if port_of(frame) != 700:
        out(udp(710, os.urandom(30), ident=9) if port_of(frame) == 710 else frame)


def job():
    chain = Chain("web", ['may_drop = true; allow = ["normalize"]'])
    chain.at["f1"] = firewall
    with Rig(chain) as rig:
        rig.background(chain, 400, 12)
        rig.stream(chain, 4, 0, 12, lambda n: udp(666, os.urandom(20), ident=n))
        if TAMPER:
            chain.at["link 1"] = link
            rig.stream(chain, 2, 4.5, 6.9, lambda n: udp(700, os.urandom(30), ident=n))
            rig.stream(chain, 2, 4.7, 6.9, lambda n: udp(710, os.urandom(30), ident=n))
        if not CONTROL:
            rig.later(3, rig.cli_aside, "chain", "rotate-key", "web")
        rig.run(17)
        rows = rig.verdicts(chain)
    need(rows and len(chain.delivered) > 4700, f"{len(chain.delivered)} packets were delivered")
    unknown = sum(row.get("packets") or 0 for row in rows if row.get("contents") == "unknown")
    print(f"blocks {outcomes(rows)}; packets of unknown contents {unknown} of 4848; findings {findings(rows)}")
    return sum(findings(rows).values()) < 10 if TAMPER else unknown > 600


main(job)
