#!/usr/bin/env python3
"""A function with `may_drop` holds each of a stream of identical packets for 6 s, and its witness restarts.

Nobody tampered, so there must be no finding. With --control the witness is not restarted.
"""
# Fixed: N451

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp


def job():
    chain = Chain("web", ["may_drop = true"])
    chain.at["f1"] = lambda frame, out: out(frame, 6 if port_of(frame) == 5000 else 0)
    with Rig(chain) as rig:
        rig.background(chain, 200, 18)
        rig.stream(chain, 50, 1, 10, lambda _: udp(5000, b"same"))
        if not CONTROL:
            rig.later(6, rig.kill, "witness-1")
            rig.later(6.1, rig.start, "witness-1")
        rig.run(23)
        rows = rig.verdicts(chain)
    need(rows, "no verdicts")
    print(f"blocks {outcomes(rows)}; findings {findings(rows)}")
    return findings(rows)


main(job)
