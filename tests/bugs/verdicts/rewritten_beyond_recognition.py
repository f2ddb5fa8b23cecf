"""A function that may drop lets out, in place of one packet of a busy connection, one that is like no packet inside.

A NAT gives it other addresses and bytes, and a normalizer sends a fragment of other bytes. Its block must not be clean.
With --control they drop it, as they may.
"""
# Fixed: N331

import os

from rig import CONTROL, Chain, Rig, findings, ip, main, need, outcomes, udp

PORT, OUTSIDE, RATE, END = 5000, bytes([203, 0, 113, 9]), 100, 4


def job():
    flow = [udp(PORT, os.urandom(400), ident=1000 + n) for n in range(RATE * END)]
    forgeries = {
        "nat": udp(8000, os.urandom(400), src=OUTSIDE, ident=1),
        "normalize": ip(17, os.urandom(200), ident=2, fragment=26),
    }
    chains, stands = [Chain(name, [f'may_drop = true; allow = ["{name}"]']) for name in forgeries], False
    with Rig(*chains) as rig:
        for chain in chains:
            table = {flow[len(flow) * 3 // 4]: [] if CONTROL else [forgeries[chain.name]]}
            chain.at["f1"] = lambda frame, out, table=table: [out(each) for each in table.get(frame, [frame])]
            rig.stream(chain, RATE, 0, END, flow.__getitem__)
            rig.background(chain, 100, END)
        rig.run(END + 4)
        for chain in chains:
            rows = rig.verdicts(chain)
            need(len(chain.delivered) == (100 + RATE) * END - CONTROL, "packets were lost")
            drops = [row for row in rows if row.get("policy_drops")]
            print(f"{chain.name}: verdicts {outcomes(rows)}, findings {findings(rows)}, drops in {outcomes(drops)}")
            stands |= not drops or bool(findings(rows)) if CONTROL else bool(drops) or not findings(rows)
    return stands


main(job)
