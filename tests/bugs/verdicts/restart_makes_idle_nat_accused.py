"""A sender streams the same IPv6 datagrams to two receivers, the second a little later. A function with `nat` takes
0.5 s and changes nothing. Its witness is killed and restarted. Nobody tampered, so there must be no finding.

With --control the witness is not restarted. With --distinct the receivers get different bytes.
"""
# Fixed: N400

import os
import sys

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, udp

SENDER, FIRST, SECOND = (bytes([0x20, 1, 0xD, 0xB8] + [0] * 11 + [n]) for n in (1, 2, 3))
RATE, END, DELAY, LAG = 50, 8, 0.5, 0.4


def job():
    chain = Chain("media", ['allow = ["nat"]'])
    first = [os.urandom(160) for _ in range(RATE * END + 1)]
    second = [os.urandom(160) for _ in first] if "--distinct" in sys.argv else first
    with Rig(chain) as rig:
        chain.at["f1"] = lambda frame, out: out(frame, DELAY)
        rig.stream(chain, RATE, 0, END, lambda n: udp(5000, first[n], 5004, SENDER, FIRST))
        rig.stream(chain, RATE, LAG, END, lambda n: udp(5000, second[n], 5004, SENDER, SECOND))
        rig.background(chain, 100, END)
        if not CONTROL:
            rig.later(3, rig.kill, "witness-1")
            rig.later(3.01, rig.start, "witness-1")
        rig.run(END + 6)
        rows = rig.verdicts(chain)
        need(rows, "no verdicts")
        print(f"verdicts {outcomes(rows)}, findings {findings(rows)}")
        return bool(findings(rows))


main(job)
