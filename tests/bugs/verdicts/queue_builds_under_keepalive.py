"""A link has two queues. A keepalive (50/s) has the quick one. From 3 s on, the other slowly fills to 200 ms.

Nothing is lost or added and there is no fault, yet the link is accused of injections. With --control the keepalives
are numbered. With --from-start the queue is full before the first keepalive (N474 as mended), which passes.
"""

# Fixed: N703

import sys

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp


def job():
    chains = [Chain(f"web{n}", ["", ""]) for n in range(4)]
    sent = [0]

    def link(frame, out):
        sent[0] += 1
        fill = 1 if "--from-start" in sys.argv else min(1, max(0, rig.now() - 3) / 2)
        out(frame, 0 if port_of(frame) == 5000 else 0.2 * fill)

    with Rig(*chains) as rig:
        for k, chain in enumerate(chains):
            chain.at["link 0"] = link
            rig.background(chain, 100, 11)
            rig.stream(chain, 50, 1 + k * 0.06, 8, lambda n: udp(5000, b"same", ident=n * CONTROL))
        rig.run(16)
        results = [rig.verdicts(chain) for chain in chains]
    need(sum(len(chain.delivered) for chain in chains) == sent[0], "the rig lost packets")
    for rows in results:
        print(f"blocks {outcomes(rows)}; findings {findings(rows)}")
    return any(map(findings, results))


main(job)
