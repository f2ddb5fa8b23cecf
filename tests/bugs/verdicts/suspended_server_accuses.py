"""An edge server (tagger, exit and its verifier) is suspended for 4 s, and packets from before are told as tampered.

Nobody tampers, no packet is sent while it sleeps, and all are delivered. `--control` pauses the same processes for as
long, and their monotonic clock runs on. With `--witness` the witness sleeps instead, and the verifier is killed.
"""

# Fixed: N375
# Fixed: N375 --witness
# Fixed: N375 --coarse
# Fixed: N379 --unaware
# Fixed: N379 --unaware --witness

import os
import sys

from clock_rig import ClockRig
from rig import Chain, findings, main, need, outcomes, udp

WITNESS = "--witness" in sys.argv
SLEEP, WAKE, END = 6, 10, 14


def job():
    chain = Chain("web", [""])
    with ClockRig(chain) as rig:
        rig.stream(chain, 100, 0, SLEEP - 0.049, lambda n: udp(3000, os.urandom(24)))
        rig.stream(chain, 100, WAKE + 0.2, END - 0.001, lambda n: udp(3000, os.urandom(24)))
        owner = rig.owner()
        rig.suspend(["witness-1"] if WITNESS else ["tagger", "exit", owner], SLEEP, WAKE)
        if WITNESS:
            rig.later(WAKE - 1, rig.kill, owner)
        rig.run(END + 7)
        rows = rig.verdicts(chain)
    need(len(chain.delivered) == 596 + 380, f"{len(chain.delivered)} packets were delivered")
    for row in rows if findings(rows) else ():
        print(f"{row['first']:6.2f} to {row['last']:6.2f} s", row["packets"], outcomes([row]), findings([row]))
    print(f"all {len(chain.delivered)} packets were delivered untouched: {outcomes(rows)}, findings {findings(rows)}")
    return findings(rows)


main(job)
