"""A chain got a new key once; its path has never changed. Its first witness is down, and its last link injects.

The taps at both ends of that link are healthy, and no settings that the chain ever had send anything from the first
witness to the exit. The forgeries are delivered, and get no finding. With `--control` the key is not rotated.
"""

# Fixed: N1007

import os

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, udp

END = 24


def job():
    chain = Chain("web", ["", "", ""])
    with Rig(chain) as rig:
        if not CONTROL:
            rig.cli("chain", "rotate-key", "web")
        rig.background(chain, 100, END)
        rig.later(8, rig.kill, "witness-1")
        rig.later(18, rig.start, "witness-1")
        for n in range(10):
            rig.later(10 + n / 2, rig.send, chain, udp(5000, os.urandom(8) + b"forged"), 3)
        rig.run(END + 4)
        rows = rig.verdicts(chain)
    need(sum(frame.endswith(b"forged") for frame in chain.delivered) == 10, "the forgeries did not arrive")
    need(any(row["last"] > END - 1 for row in rows), "the verdicts are behind")
    print(f"10 forged packets were delivered: {outcomes(rows)}; findings {findings(rows)}")
    return findings(rows).get("inject at f3>exit", 0) < 10


main(job)
