"""A witness's clock is slewed by 1.5% while the exit is away for 30 s. Untouched packets read `drop` and `inject`.

chrony slews at up to 8.3% by default. The verifier takes each poll's few milliseconds for a small jump, and forgets
them. When it reads the logs again, it places the witness's old runs by the present offset, allowing 0.1% for drift.

The exit is paused. With `--cut-off` it forwards but cannot be called, and only one verifier runs.
With `--control` the clock is slewed by 0.05%, as ntpd would.
"""

# Fixed: N1022
# Fixed: N1022 --cut-off

import sys
import time

from clock_rig import ClockRig
from rig import CONTROL, Chain, findings, main, need, outcomes

PPM, RATE, END = 500 if CONTROL else 15000, 50, 34


def job():
    chain = Chain("web", ["", ""])
    with ClockRig(chain) as rig:
        if "--cut-off" in sys.argv:
            rig.kill("verifier-2")
            time.sleep(4)
            rig.began = time.time()
            rig.cut_off("exit", 2, END - 2)
        else:
            rig.later(2, rig.pause, "exit")
            rig.later(END - 2, rig.pause, "exit", False)
        rig.slew("witness-1", PPM, 1, END)
        rig.background(chain, RATE, END)
        rig.run(END + 5)
        rows = rig.verdicts(chain)
    need(len(chain.delivered) == RATE * END, f"{len(chain.delivered)} packets were delivered")
    need(max(row["last"] for row in rows) > END - 1, "the verdicts did not catch up")
    print(f"all {RATE * END} were delivered untouched: {outcomes(rows)}, findings {findings(rows)}")
    return findings(rows)


main(job)
