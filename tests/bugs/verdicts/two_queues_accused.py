"""A link has two queues. A keepalive (20/s) goes by the quick one, and all else takes 200 ms.

Nothing is lost or added and there is no fault, yet the link is accused of injections. With --slow-stream the keepalive
has the slow queue, and it is accused of drops. With --control the keepalives are numbered, so they are not identical.
"""

# Fixed: N474

import sys

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp


def job():
    chains = [Chain(f"web{n}", ["", ""]) for n in range(4)]
    sent = [0]

    def link(frame, out):
        sent[0] += 1
        out(frame, 0.2 if (port_of(frame) == 5000) == ("--slow-stream" in sys.argv) else 0)

    with Rig(*chains) as rig:
        for k, chain in enumerate(chains):
            chain.at["link 0"] = link
            rig.background(chain, 100, 11)
            rig.stream(chain, 20, 1 + k * 0.06, 6, lambda n: udp(5000, b"same", ident=n * CONTROL))
        rig.run(16)
        results = [rig.verdicts(chain) for chain in chains]
    need(sum(len(chain.delivered) for chain in chains) == sent[0], "the rig lost packets")
    for rows in results:
        print(f"blocks {outcomes(rows)}; findings {findings(rows)}")
    return any(map(findings, results))


main(job)
