"""A function with `nat` translates a connection at first, and then lets it out as it came. That must be told.

    pause:    UDP, after 2.2 s of silence. The manual has the first such packet `unverifiable`.
    answers:  UDP. The queries are translated throughout, and no answer is translated back.
    ping:     ICMP echo, with no pause.
    udp-lite: with no pause.

With --control it goes on translating.
"""
# Fixed: N403

import os
import struct

from rig import A, B, CONTROL, Chain, Rig, checksum, findings, ip, main, need, outcomes, pseudo, udp

NAT, DATA = bytes([203, 0, 113, 1]), [os.urandom(40) for _ in range(40)]


def query(n, src):
    return udp(5000, DATA[n], src=src, ident=n)


def answer(n, dst):
    return udp(53, DATA[n][::-1], 5000, B, dst, ident=n)


def ping(n, src):
    rest = struct.pack("!2H", 77, n) + DATA[n]
    return ip(1, b"\x08\0" + checksum(b"\x08\0" + rest) + rest, src, B, n)


def lite(n, src):
    head = struct.pack("!3H", 5000, 53, 0)
    return ip(136, head + checksum(pseudo(136, 48, src, B) + head + DATA[n]) + DATA[n], src, B, n)


def leak(make, pause=0):
    """When each packet is sent, how it enters and how it leaves."""
    return [
        (0.5 + n / 20 + pause * (n >= 10), make(n, A), make(n, NAT if n < 10 or CONTROL else A)) for n in range(1, 40)
    ]


def job():
    plans = {"pause": leak(query, 2.2), "ping": leak(ping), "udp-lite": leak(lite), "answers": []}
    for n in range(1, 40):
        plans["answers"].append((0.5 + n / 10, query(n, A), query(n, NAT)))
        plans["answers"].append((0.55 + n / 10, answer(n, NAT), answer(n, A if CONTROL else NAT)))
    chains, stands = [Chain(name, ['allow = ["nat"]']) for name in plans], False
    with Rig(*chains) as rig:
        for chain in chains:
            table = {enters: leaves for _, enters, leaves in plans[chain.name]}
            chain.at["f1"] = lambda frame, out, table=table: out(table.get(frame, frame))
            for when, enters, _ in plans[chain.name]:
                rig.later(when, rig.send, chain, enters)
            rig.background(chain, 100, 6)
        rig.run(9.5)
        for chain in chains:
            rows = rig.verdicts(chain)
            need(rows and all(leaves in chain.delivered for *_, leaves in plans[chain.name]), "packets were lost")
            print(f"{chain.name}: verdicts {outcomes(rows)}, findings {findings(rows)}")
            told = bool(findings(rows)) or any(row.get("contents") == "unknown" for row in rows)
            stands |= told == CONTROL
    return stands


main(job)
