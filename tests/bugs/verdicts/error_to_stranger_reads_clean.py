#!/usr/bin/env python3
"""A firewall with `nat` and `reject` translates nothing. It drops ten queries, and sends each one's payload to a third
host, in an ICMP error whose quote names that host as the sender. Nothing is told.

With --control the errors go to the senders.
"""
# Fixed: N555

import os

from rig import A, B, CONTROL, Chain, Rig, checksum, findings, ip, main, need, outcomes, port_of, udp

STRANGER = bytes([203, 0, 113, 66])


def firewall(frame, out):
    if port_of(frame) >= 30000:
        return out(frame)
    quoted = frame if CONTROL else udp(port_of(frame) + 1000, frame[42:], src=STRANGER, ident=5)
    rest = bytes(4) + quoted[14:]
    out(ip(1, b"\3\3" + checksum(b"\3\3" + rest) + rest, B, A if CONTROL else STRANGER))


def job():
    chain = Chain("web", ['may_drop = true; allow = ["nat", "reject"]'])
    chain.at["f1"] = firewall
    with Rig(chain) as rig:
        rig.background(chain, 300, 6)
        rig.stream(chain, 5, 1, 2.9, lambda n: udp(5000 + n, os.urandom(400), ident=5))
        rig.run(10)
        rows = rig.verdicts(chain)
    need(rows and sum(frame[23] == 1 for frame in chain.delivered) == 10, "errors were lost")
    print(f"blocks {outcomes(rows)}; findings {findings(rows)}")
    return (bool(findings(rows)) or any(row.get("contents") == "unknown" for row in rows)) == CONTROL


main(job)
