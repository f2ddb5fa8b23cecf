#!/usr/bin/env python3
"""A function with `may_drop` holds one packet for 8 s, and the key is rotated 5 s before it leaves.

With --witness the witness restarts instead. With --control neither happens, and there is no finding.
"""
# Fixed: N385
# Fixed: N385 --witness

import sys

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp


def job():
    chain = Chain("web", ["may_drop = true"])
    chain.at["f1"] = lambda frame, out: out(frame, 8 if port_of(frame) == 5000 else 0)
    with Rig(chain) as rig:
        rig.background(chain, 200, 13)
        rig.later(2, rig.send, chain, udp(5000, b"late"))
        if not CONTROL and "--witness" in sys.argv:
            rig.later(5, rig.kill, "witness-1")
            rig.later(5.1, rig.start, "witness-1")
        elif not CONTROL:
            rig.later(5, rig.cli_aside, "chain", "rotate-key", "web")
        rig.run(17)
        rows = rig.verdicts(chain)
    need(rows, "no verdicts")
    print(f"blocks {outcomes(rows)}; findings {findings(rows)}")
    return "inject at f1" in findings(rows)


main(job)
