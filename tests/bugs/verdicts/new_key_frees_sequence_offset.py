"""A function with `normalize` shifts the client's sequence numbers by 77,777, in a chain with both directions. The
connection rests for 8 s, and the chain gets a new key meanwhile. The server speaks first. Then the client's segments
leave with another offset ("moved": 100 more), or unshifted ("bare"). That must be told: `modify`, or unknown contents.

With --control the key stays. With --client-first the server's segment is left out.
"""

# Fixed: N740

import os
import sys

from rig import A, B, ACK, CONTROL, SYN, Chain, Rig, findings, main, need, outcomes, tcp

SHIFT = 77777


def plan(later):
    def up(seq, shift, data=b"", flags=ACK, ack=9001):
        return [tcp(4000, seq + by, ack, data, flags, ident=seq) for by in (0, shift)]

    def down(ack, flags=ACK, seq=9001, ident=1):
        return [tcp(80, seq, ack + by, b"", flags, 4000, B, A, ident=ident) for by in (SHIFT, 0)]

    steps = [(0.2, up(999, SHIFT, flags=SYN, ack=0)), (0.3, down(1000, SYN | ACK, 9000))]
    for n in range(10):
        steps += [(0.5 + n / 10, up(1000 + 100 * n, SHIFT, os.urandom(100))), (0.55 + n / 10, down(1100 + 100 * n))]
    if "--client-first" not in sys.argv:
        steps.append((9.5, down(2000, ident=2)))
    return steps + [(10 + n / 10, up(2000 + 100 * n, later, os.urandom(100))) for n in range(10)]


def job():
    plans = {"moved": plan(SHIFT + 100), "bare": plan(0)}
    chains, stands = [Chain(name, ['allow = ["normalize"]']) for name in plans], False
    with Rig(*chains) as rig:
        for chain in chains:
            table = dict(pair for _, pair in plans[chain.name])
            chain.at["f1"] = lambda frame, out, table=table: out(table.get(frame, frame))
            for when, (enters, _) in plans[chain.name]:
                rig.later(when, rig.send, chain, enters)
            rig.background(chain, 200, 14)
            if not CONTROL:
                rig.later(3, rig.cli_aside, "chain", "rotate-key", chain.name)
        rig.run(18)
        for chain in chains:
            rows = [row for row in rig.verdicts(chain) if row["last"] > 9 and row["first"] < 11.2]
            need(rows and all(leaves in chain.delivered for _, (_, leaves) in plans[chain.name]), "packets were lost")
            print(f"{chain.name}: blocks from 9 s to 11.2 s {outcomes(rows)}, findings {findings(rows)}")
            stands |= not findings(rows) and all(row.get("contents") != "unknown" for row in rows)
    return stands


main(job)
