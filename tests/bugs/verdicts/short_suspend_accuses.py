"""A tagger's machine is suspended for 0.7 s, again and again, with no other fault. Some of the sleeps go unnoticed, and
untouched packets read as tampered. `--control` pauses it for as long, with its clock running on.
"""

import os

from clock_rig import ClockRig
from rig import Chain, findings, main, need, outcomes, udp

NAPS, EVERY, NAP = 14, 7.037, 0.7
END = 3 + NAPS * EVERY


def job():
    chain = Chain("web", [""])
    with ClockRig(chain) as rig:
        rig.stream(chain, 100, 0, END, lambda n: udp(3000, os.urandom(24)))
        for n in range(NAPS):
            rig.suspend(["tagger"], 3 + n * EVERY, 3 + n * EVERY + NAP)
        rig.run(END + 5)
        rows = rig.verdicts(chain)
    need(len(chain.delivered) >= 100 * END, f"{len(chain.delivered)} packets were delivered")
    naps = sorted({round((row["last"] - 3) / EVERY) for row in rows if row["findings"]})
    print(f"all were delivered untouched: {outcomes(rows)}, findings {findings(rows)} at sleeps {naps}")
    return findings(rows)


main(job)
