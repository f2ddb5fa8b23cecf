"""The verifiers are down for 8 s, in which the link f1>f2 drops 70 packets. Then the exit's machine is suspended for
20 ms. None of the drops is told, though the exit is at neither end of that link, and slept after all of them.
`--control` pauses the exit for as long, with its clock running on. With `--tagger` that sleeps instead.
"""

# Fixed: N430
# Fixed: N430 --tagger

import os
import sys
import time

from clock_rig import ClockRig
from rig import Chain, findings, main, need, outcomes, udp

DOWN, UP, END = 3, 11, 14


def job():
    chain = Chain("web", ["", ""])
    chain.at["link 1"] = lambda frame, out: (frame.endswith(b"5") and 300 < int(frame[-4:]) < 1000) or out(frame)
    with ClockRig(chain) as rig:
        rig.stream(chain, 100, 0, END - 0.001, lambda n: udp(3000, os.urandom(20) + b"%04d" % n))
        for node in ("verifier-1", "verifier-2"):
            rig.later(DOWN, rig.kill, node)
            rig.later(UP, rig.start, node)
        rig.suspend(["tagger" if "--tagger" in sys.argv else "exit"], UP - 0.1, UP - 0.08)
        rig.later(UP - 0.1, time.sleep, 0.02)  # So that it is no shorter if the rig runs late.
        rig.run(END + 7)
        rows = rig.verdicts(chain)
    need(len(chain.delivered) == 100 * END - 70, f"{len(chain.delivered)} packets were delivered")
    need(max(row["last"] for row in rows) > END - 1, "the verifiers did not catch up")
    print(f"70 packets were dropped at f1>f2: {outcomes(rows)}, findings {findings(rows)}")
    return findings(rows).keys() != {"drop at f1>f2"} or not 35 <= findings(rows)["drop at f1>f2"] <= 70


main(job)
