"""Twelve chains have a keepalive a second, behind a first link of 2.4 s. Their keys are rotated.

Ten seconds later the last link drops one keepalive of each, and its block is clean or intact.
With `--control` the keys stay. With `--lone` there is no other traffic.
"""

# Fixed: N1130

import sys
from functools import partial

from rig import CONTROL, Chain, Rig, main, need, port_of, udp

CHAINS, LAG, DROPPED, END = 12, 2.4, 15, 26


def last_link(seen, frame, out):
    if port_of(frame) == 5000:
        seen.append(frame)
        if len(seen) == DROPPED + 1:
            return
    out(frame)


def job():
    chains = [Chain(f"web{n}", ["", ""], 'flows = "chain"') for n in range(CHAINS)]
    sent = {chain.name: [] for chain in chains}

    def keepalive(chain, _):
        sent[chain.name].append(rig.now())
        return udp(5000, b"keepalive")

    vouched = []
    with Rig(*chains) as rig:
        for n, chain in enumerate(chains):
            chain.at.update({"link 0": lambda frame, out: out(frame, LAG), "link 2": partial(last_link, [])})
            if "--lone" not in sys.argv:
                rig.background(chain, 30, END)
            rig.stream(chain, 1, 0.08 * n, END, partial(keepalive, chain))
            if not CONTROL:
                rig.later(5, rig.cli_aside, "chain", "rotate-key", chain.name)
        rig.run(END + 12)
        for chain in chains:
            at = sent[chain.name][DROPPED]
            near = [row for row in rig.verdicts(chain) if row["first"] < at + 0.05 and at <= row["last"] + 0.002]
            if near:
                vouched.append(all(row["verdict"] == "clean" or row.get("contents") == "intact" for row in near))
    need(len(vouched) > CHAINS // 2, "the keepalives have no verdicts")
    print(f"whether each dropped keepalive's block is vouched for: {vouched}")
    return any(vouched)


main(job)
