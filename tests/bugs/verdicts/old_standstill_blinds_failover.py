"""The exit's clock stands still for 1 s (an untold pause of a VM), which the owner sees and deals with. 82 s later the
verifiers are down for 4 s, and a link drops 10 packets meanwhile. They must get findings.

The chain is idle in between, unless `--busy`, with which the outage comes 6 s after the standstill.
Without `--unaware` it pauses the exit with its clock running on.
"""
# Fixed: N590 --unaware
# Fixed: N590 --unaware --busy

import os
import sys

from clock_rig import ClockRig
from rig import Chain, findings, main, need, outcomes, udp

IDLE = "--busy" not in sys.argv
DOWN = 85 if IDLE else 9


def make(_):
    return udp(3000, os.urandom(24))


def job():
    chain = Chain("web", [""])
    chain.at["link 0"] = lambda frame, out: frame.endswith(b"drop") or out(frame)
    with ClockRig(chain) as rig:
        rig.stream(chain, 100, 0, 8 if IDLE else DOWN, make)
        rig.stream(chain, 100, DOWN, DOWN + 10, make)
        rig.stream(chain, 10, DOWN + 1, DOWN + 1.99, lambda n: udp(3000, os.urandom(20) + b"drop"))
        rig.suspend(["exit"], 2, 3)
        for node in ("verifier-1", "verifier-2"):
            rig.later(DOWN, rig.kill, node)
            rig.later(DOWN + 4, rig.start, node)
        rig.run(DOWN + 14)
        rows = rig.verdicts(chain)
    need(max(row["last"] for row in rows) > DOWN + 9, "the verifiers did not catch up")
    print("between:", outcomes(r for r in rows if 6 < r["first"] < DOWN - 3))
    rows = [row for row in rows if DOWN - 3 < row["first"]]
    print("around the outage:", outcomes(rows), findings(rows))
    return sum(findings(rows).values()) < 10


main(job)
