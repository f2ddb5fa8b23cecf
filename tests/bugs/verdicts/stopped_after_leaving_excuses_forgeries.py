"""A function is taken out of a chain. Its witness confirms that, and is stopped in good order 2 s later.

Its last report says that it still forwards, so the old path never closes: 15 s later a link injects 50 packets, the
tenant gets them, and no verdict is `tampered`. With `--control` the witness is stopped after 5 s.
"""

# Fixed: N1070

import os

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, udp


def job():
    chain = Chain("web", ["", ""])
    forged = [udp(666, os.urandom(24), ident=n) for n in range(50)]
    with Rig(chain) as rig:
        rig.background(chain, 200, 26)
        rig.later(1, rig.cli_aside, "chain", "remove-function", "web", "f2")
        rig.later(6 if CONTROL else 3, rig.nodes["witness-2"].terminate)
        for n, frame in enumerate(forged):
            rig.later(18 + n / 50, rig.send, chain, frame, 2)
        rig.run(28)
        rows = rig.verdicts(chain)
        need(rig.nodes["witness-2"].poll() == 0, "the witness did not stop in good order")
    need(any(row["settings_version"] > 1 for row in rows), "the chain did not change")
    need(set(forged) <= set(chain.delivered), "the forgeries were not delivered")
    print(f"50 forgeries were delivered: {outcomes(rows)}; {findings(rows)}")
    return sum(findings(rows).values()) < len(forged)


main(job)
