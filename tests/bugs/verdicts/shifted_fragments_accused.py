"""A function with `normalize` shifts a connection's sequence numbers, and some of its segments are IP fragments.

Both are permitted. With --control the offset is 0.
"""
# Fixed: N346

import os

from rig import CONTROL, SYN, Chain, Rig, findings, ip, main, need, outcomes, tcp

PORT, OFFSET, SIZE, SEGMENTS, END = 5000, 0 if CONTROL else 99999, 1200, 20, 4


def fragments(frame):
    body, ident = frame[34:], int.from_bytes(frame[18:20], "big")
    return [ip(6, body[:800], ident=ident, fragment=0x2000), ip(6, body[800:], ident=ident, fragment=100)]


def job():
    # Whether every other segment enters, and leaves, as fragments.
    ways = {"cut": (False, True), "joined": (True, False), "kept": (True, True)}
    chains, stands = [Chain(name, ['allow = ["normalize"]']) for name in ways], False
    with Rig(*chains) as rig:
        for chain in chains:
            syn = tcp(PORT, 999, 0, flags=SYN)
            table = {syn: [tcp(PORT, 999 + OFFSET, 0, flags=SYN)]}
            rig.later(0.3, rig.send, chain, syn)
            for n in range(SEGMENTS):
                data = os.urandom(SIZE)
                sides = [tcp(PORT, 1000 + n * SIZE + shift, 1, data, ident=n + 1) for shift in (0, OFFSET)]
                enters, leaves = (fragments(f) if n % 2 and cut else [f] for f, cut in zip(sides, ways[chain.name]))
                for frame in enters:
                    table[frame] = leaves if frame == enters[-1] else []
                    rig.later(0.5 + n / 10, rig.send, chain, frame)
            chain.at["f1"] = lambda frame, out, table=table: [out(each) for each in table.get(frame, [frame])]
            rig.background(chain, 100, END)
        rig.run(END + 3)
        for chain in chains:
            rows = rig.verdicts(chain)
            need(len(chain.delivered) > 100 * END + SEGMENTS, "packets were lost")
            print(f"fragments {chain.name}: verdicts {outcomes(rows)}, findings {findings(rows)}")
            stands |= bool(findings(rows))
    return stands


main(job)
