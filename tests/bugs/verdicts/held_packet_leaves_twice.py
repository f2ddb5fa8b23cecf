"""A NAT with `may_drop` holds five datagrams. It lets each out translated after 5 s, and as it entered after 7 s.

Each second one must be a finding. With --new-key the chain gets a new key in between. With --control each leaves only
translated, and there must be no finding.
"""

# Fixed: N630

import sys

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, udp

NAT = bytes([203, 0, 113, 1])


def job():
    chain = Chain("web", ['may_drop = true; allow = ["nat"]'])
    held = {udp(5000, b"%20d" % n, ident=n): udp(5000, b"%20d" % n, src=NAT, ident=n) for n in range(1, 6)}

    def function(frame, out):
        if frame not in held:
            return out(frame)
        out(held[frame], 5)
        if not CONTROL:
            out(frame, 7)

    chain.at["f1"] = function
    with Rig(chain) as rig:
        rig.background(chain, 100, 10)
        for n, frame in enumerate(held):
            rig.later(1 + n / 10, rig.send, chain, frame)
        if "--new-key" in sys.argv:
            rig.later(2, rig.cli_aside, "chain", "rotate-key", "web")
        rig.run(15)
        rows = rig.verdicts(chain)
    need(rows and all(frame in chain.delivered for frame in held.values()), "packets were lost")
    print(f"blocks {outcomes(rows)}; findings {findings(rows)}")
    return findings(rows) != ({} if CONTROL else {"inject at f1": len(held)})


main(job)
