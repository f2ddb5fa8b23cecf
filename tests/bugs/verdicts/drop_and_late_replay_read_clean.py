"""A link drops five copies of a keepalive (20/s), and replays them 4 s later. There is no fault.

Both limits for a held packet (400 ms once overtaken, 3 s in any case) are passed, so this must be a `drop`, or at least
`identical_copies`. But every block is clean. With --replay-first the extra copies come first, and the drops 4 s later.
With --control the keepalives are numbered. With --drop-only nothing is replayed.
"""

# Fixed: N700

import sys

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp

GAP, MANY = 4.0, 5


def job():
    chains = [Chain(f"web{n}", ["", ""]) for n in range(4)]
    early = "--replay-first" in sys.argv

    def link(chain, start):
        def hook(frame, out):
            if port_of(frame) != 5000:
                return out(frame)
            if early and rig.now() > start - GAP and chain.extra < MANY:
                chain.extra += 1
                out(frame)
            if rig.now() < start or len(chain.dropped) == MANY:
                return out(frame)
            chain.dropped.append(rig.now())
            if not early and "--drop-only" not in sys.argv:
                out(frame, GAP)

        return hook

    with Rig(*chains) as rig:
        for k, chain in enumerate(chains):
            chain.dropped, chain.extra = [], 0
            chain.at[f"link {k % 3}"] = link(chain, 7 + k * 0.3)
            rig.background(chain, 100, 17)
            rig.stream(chain, 20, 1 + k * 0.06, 15, lambda n: udp(5000, b"same", ident=n * CONTROL))
        rig.run(22)
        results = [rig.verdicts(chain) for chain in chains]
    stands = False
    for chain, rows in zip(chains, results):
        own = [row for row in rows if row.get("src_port") == 5000]
        harmed = [row for row in own if any(row["first"] - 0.02 < time < row["last"] + 0.02 for time in chain.dropped)]
        need(len(chain.dropped) == MANY and harmed, "no block has the dropped packets")
        print(f"blocks with a drop {outcomes(harmed)}; all of that flow {outcomes(own)}; findings {findings(rows)}")
        stands |= set(outcomes(harmed)) == {"clean"}
    return stands


main(job)
