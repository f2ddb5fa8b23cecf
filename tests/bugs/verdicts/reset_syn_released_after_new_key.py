#!/usr/bin/env python3
"""A firewall with `reject` answers a SYN with a reset, and 6 s later lets that SYN through. The key is rotated in
between. That must be told.

With --control the key stays. With --honest the firewall sends no reset, and there must be no finding.
"""
# Fixed: N556
# Fixed: N556 --honest

import sys

from rig import ACK, CONTROL, RST, SYN, A, B, Chain, Rig, findings, main, need, outcomes, tcp

OPENING, HONEST = tcp(5000, 100, 0, flags=SYN, ident=5), "--honest" in sys.argv


def firewall(frame, out):
    if frame == OPENING and not HONEST:
        out(tcp(80, 0, 101, flags=RST | ACK, to=5000, src=B, dst=A))
    out(frame, 6 if frame == OPENING else 0)


def job():
    chain = Chain("web", ['may_drop = true; allow = ["reject"]'])
    chain.at["f1"] = firewall
    with Rig(chain) as rig:
        rig.background(chain, 100, 11)
        rig.later(1, rig.send, chain, OPENING)
        if not CONTROL:
            rig.later(2.5, rig.cli_aside, "chain", "rotate-key", "web")
        rig.run(15)
        rows = rig.verdicts(chain)
    need(rows and OPENING in chain.delivered, "the SYN was lost")
    print(f"blocks {outcomes(rows)}; findings {findings(rows)}")
    return bool(findings(rows)) == HONEST


main(job)
