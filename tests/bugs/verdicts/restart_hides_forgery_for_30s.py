#!/usr/bin/env python3
"""A firewall with `may_drop` blocks 100 packets/s. Its witness is down for 0.1 s. From 6 s to 26 s later it forges
20 packets and alters 20. No finding tells of them.

With --control it blocks only 10 packets/s. With --stop the witness is stopped with SIGTERM, as for an upgrade.
"""
# Fixed: N550

import os
import sys

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp

AT = 15


def firewall(frame, out):
    port = port_of(frame)
    if port == 700:
        out(udp(701, os.urandom(30)))
    if port != 666:
        out(udp(710, os.urandom(30)) if port == 710 else frame)


def job():
    chain = Chain("web", ["may_drop = true"])
    chain.at["f1"] = firewall
    with Rig(chain) as rig:
        rig.background(chain, 200, AT + 28)
        rig.stream(chain, 10 if CONTROL else 100, 0, AT + 28, lambda n: udp(666, os.urandom(20)))
        rig.stream(chain, 1, AT + 6, AT + 25.9, lambda n: udp(700, os.urandom(30)))
        rig.stream(chain, 1, AT + 6.5, AT + 26, lambda n: udp(710, os.urandom(30)))
        if "--stop" in sys.argv:
            rig.later(AT, lambda: (rig.nodes["witness-1"].terminate(), rig.nodes["witness-1"].wait()))
        else:
            rig.later(AT, rig.kill, "witness-1")
        rig.later(AT + 0.1, rig.start, "witness-1")
        rig.run(AT + 32)
        rows = [row for row in rig.verdicts(chain) if row["last"] > AT + 4]
    need(rows and sum(port_of(frame) in (701, 710) for frame in chain.delivered) == 40, "forgeries were lost")
    print(f"40 forgeries delivered; blocks {outcomes(rows)}; findings {findings(rows)}")
    return sum(findings(rows).values()) < 40


main(job)
