"""Eight quiet chains have a keepalive each among unique packets. Their last link takes 0.9 to 1.7 s, and keeps order.

The keys are rotated. When the keepalives end, 13 s later, the last copy is told as injected. Nothing was touched.

With `--control` the keys stay.
"""

# Fixed: N1105

from rig import CONTROL, Chain, Rig, findings, main, need, udp

RATE, END = 30, 16


def job():
    chains = [Chain(f"web{n}", ["", ""]) for n in range(8)]
    with Rig(*chains) as rig:
        for n, chain in enumerate(chains):
            chain.at["link 2"] = lambda frame, out, lag=0.9 + 0.114 * n: out(frame, lag)
            rig.background(chain, RATE, END)
            rig.stream(chain, 2 if n < 4 else 1, 0.506, END - 1, lambda n: udp(5000, b"keepalive"))
            if not CONTROL:
                rig.later(2 + 0.15 * n, rig.cli_aside, "chain", "rotate-key", chain.name)
        rig.run(END + 8)
        told = [findings(rig.verdicts(chain)) for chain in chains]
    for n, chain in enumerate(chains):
        need(len(chain.delivered) == RATE * END + (29 if n < 4 else 15), f"{len(chain.delivered)} were delivered")
    print(f"all were delivered once; findings {told}")
    return any(told)


main(job)
