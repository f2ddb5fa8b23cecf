#!/usr/bin/env python3
"""An honest function with `normalize` gives each datagram a new IP id, and passes its fragments in order after 20 ms.
A sender repeats one datagram of three fragments 100 times a second. Of every tenth, one fragment is lost before the
chain. No node has a fault, and the function is accused.

With --control no fragment is lost. With --quick the function takes 2 ms, and the datagrams are sent in pairs.
"""
# Fixed: N554

import sys

from rig import A, B, CONTROL, Chain, Rig, findings, ip, main, need, outcomes, udp

WHOLE, QUICK = udp(4000, bytes(1000))[34:], "--quick" in sys.argv


def fragments(ident):
    return [ip(17, WHOLE[at : at + 400], A, B, ident, fragment=0x2000 * (at < 800) | at // 8) for at in (0, 400, 800)]


def job():
    chain, leaves = Chain("web", ['allow = ["normalize"]']), {}
    chain.at["f1"] = lambda frame, out: out(leaves.get(frame, frame), 0.002 if QUICK else 0.02)
    with Rig(chain) as rig:
        rig.background(chain, 100, 8)
        for n in range(600):
            for place, (frame, left) in enumerate(zip(fragments(n + 1), fragments(30000 + 7 * n))):
                if n % 10 == 4 and place == n // 10 % 3 and not CONTROL:
                    continue
                leaves[frame] = left
                rig.later(1 + (n - n % 2 * QUICK) / 100, rig.send, chain, frame)
        rig.run(13)
        rows = rig.verdicts(chain)
    need(rows and set(leaves.values()) <= set(chain.delivered), "fragments were lost")
    print(f"all {len(leaves)} fragments were delivered; blocks {outcomes(rows)}; findings {findings(rows)}")
    return findings(rows)


main(job)
