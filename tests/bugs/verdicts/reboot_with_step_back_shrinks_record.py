"""The verifiers are down for 8 s. In that time the chain's taps restart, the tagger with its wall clock 30 s back, as
after a power cut. The record of the lost log must cover the packets before the restart, by the old clock or
the new. `--control` leaves the clock alone. With `--verifiers-too` the verifiers' clocks go back as well.
"""
# Fixed: N594
# Fixed: N851 --verifiers-too

import os
import sys

from clock_rig import ClockRig
from rig import CONTROL, Chain, main, need, outcomes, udp

STEP = 0 if CONTROL else -30
TAPS = ["tagger", "exit"] + ["witness-1"] * ("--one-stays" not in sys.argv)


def job():
    chain = Chain("web", [""])
    with ClockRig(chain) as rig:
        for start, end in (0, 10), (13, 18):
            rig.stream(chain, 100, start, end, lambda n: udp(3000, os.urandom(24)))
        for node in ("verifier-1", "verifier-2"):
            rig.later(4, rig.kill, node)
            rig.later(10.5, rig.set_wall_clock, node, STEP * ("--verifiers-too" in sys.argv))
            rig.later(12, rig.start, node)
        rig.later(10.5, rig.set_wall_clock, "tagger", STEP)
        for node in TAPS:
            rig.later(10.2, rig.kill, node)
            rig.later(11, rig.start, node)
        rig.run(23)
        rows = rig.verdicts(chain)
    need(len(chain.delivered) >= 1500 and rows[-1]["last"] - STEP > 17, "the chain did not come back")
    for row in rows:
        if row["packets"] == 0:
            print(f"{row['first']:6.2f} to {row['last']:6.2f} s", outcomes([row]), row.get("where"))
    bare = [n for n in range(1000)
            if not any(row["first"] - 0.1 < n / 100 + by < row["last"] + 0.1 for row in rows for by in (0, STEP))]
    print(f"{len(bare)} packets lie in no verdict, by the old clock or the new")
    return len(bare) > 100


main(job)
