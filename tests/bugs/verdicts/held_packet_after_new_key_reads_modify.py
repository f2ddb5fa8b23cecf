#!/usr/bin/env python3
"""A function with `may_drop` blocks some of a connection's packets and holds a few for 4 s. It alters none.

After a new key, those that come out in the next 3 s read `modify`. With --control the key stays, and there is no
finding. With --witness the witness restarts instead.
"""
# Fixed: N441
# Fixed: N441 --witness

import os
import sys

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, udp


def job():
    chain = Chain("web", ["may_drop = true"])
    chain.at["f1"] = lambda frame, out: frame.endswith(b"7") or out(frame, 4 if frame.endswith(b"3") else 0)
    with Rig(chain) as rig:
        rig.stream(chain, 100, 0, 13, lambda n: udp(3000, os.urandom(20) + b"%04d" % n))
        if not CONTROL and "--witness" in sys.argv:
            rig.later(6, rig.kill, "witness-1")
            rig.later(6.1, rig.start, "witness-1")
        elif not CONTROL:
            rig.later(6, rig.cli_aside, "chain", "rotate-key", "web")
        rig.run(21)
        rows = rig.verdicts(chain)
    need(rows and len(chain.delivered) > 1000, f"{len(chain.delivered)} packets were delivered")
    when = [round(row["first"], 1) for row in rows if row["findings"]]
    print(f"blocks {outcomes(rows)}; findings {findings(rows)} in blocks from {when} s")
    return findings(rows)


main(job)
