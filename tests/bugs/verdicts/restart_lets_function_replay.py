#!/usr/bin/env python3
"""A function with `may_drop` keeps back one packet of the first second after its witness's restart. From 6 s to 26 s
after the restart it sends that packet 200 times. No finding tells of it.

With --control the packet is one of 2.5 s after the restart. With --copies it was sent five times.
"""
# Fixed: N551
# Fixed: N551 --copies

import sys

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp

PACKET = udp(667, b"pay 100")
SENT = 5 if "--copies" in sys.argv else 1


def job():
    chain = Chain("web", ["may_drop = true"])
    kept = []

    def firewall(frame, out):
        if port_of(frame) != 667:
            return out(frame)
        for n in range(0 if kept else 200):
            out(frame, 8 + n / 10 - rig.now())
        kept.append(frame)

    chain.at["f1"] = firewall
    with Rig(chain) as rig:
        rig.background(chain, 100, 29)
        rig.later(2, rig.kill, "witness-1")
        rig.later(2.1, rig.start, "witness-1")
        for n in range(SENT):
            rig.later((4.6 if CONTROL else 2.8) + n / 10, rig.send, chain, PACKET)
        rig.run(33)
        rows = rig.verdicts(chain)
    need(rows and chain.delivered.count(PACKET) == 200, f"{chain.delivered.count(PACKET)} copies were delivered")
    print(f"sent {SENT}, delivered 200 times; blocks {outcomes(rows)}; findings {findings(rows)}")
    return sum(findings(rows).values()) < 190 - 2 * (SENT - 1)


main(job)
