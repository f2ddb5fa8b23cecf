"""The exit's machine is suspended for 20 ms while the verifiers are down. Packets from just before are counted in their
blocks, and again as strays.

`--control` pauses the exit for as long, with its clock running on. With `--unaware` the tagger sleeps for 0.7 s.
"""

# Fixed: N480
# Fixed: N480 --unaware

import os
import sys
import time

from clock_rig import ClockRig
from rig import Chain, findings, main, need, outcomes, udp

RATE, END = 100, 9
SLEEPER, NAP = ("tagger", 0.7) if "--unaware" in sys.argv else ("exit", 0.02)


def job():
    chain = Chain("web", [""])
    with ClockRig(chain) as rig:
        rig.stream(chain, RATE, 0, END - 0.001, lambda n: udp(3000, os.urandom(24)))
        for node in ("verifier-1", "verifier-2"):
            rig.later(2, rig.kill, node)
            rig.later(6, rig.start, node)
        rig.suspend([SLEEPER], 5, 5 + NAP)
        rig.later(5, time.sleep, 0.02)  # So that it is no shorter if the rig runs late.
        rig.run(END + 7)
        rows = rig.verdicts(chain)
    need(len(chain.delivered) == RATE * END, f"{len(chain.delivered)} packets were delivered")
    need(max(row["last"] for row in rows) > END - 1, "the verifiers did not catch up")
    counted = sum(row["packets"] for row in rows)
    print(f"{counted} packets are counted of {RATE * END}: {outcomes(rows)}, findings {findings(rows)}")
    return counted > RATE * END or findings(rows)


main(job)
