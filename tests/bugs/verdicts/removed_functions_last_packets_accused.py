"""A slow function is taken out of a chain. Its last packets are untouched and within every limit, and read `inject`.

The function holds each packet for 2.6 s and the next link for 0.7 s, in order. With `--control` it is not taken out.
"""

# Fixed: N911

import os

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, udp

FUNCTION_S, LINK_S, END = 2.6, 0.7, 12


def job():
    chain = Chain("web", ["", ""])
    chain.at["f2"] = lambda frame, out: out(frame, FUNCTION_S)
    chain.at["link 2"] = lambda frame, out: out(frame, LINK_S)
    with Rig(chain) as rig:
        rig.stream(chain, 100, 0, END, lambda n: udp(4000, os.urandom(24), ident=n))
        if not CONTROL:
            rig.later(6, rig.cli_aside, "chain", "remove-function", "web", "f2")
        rig.run(END + 9)
        rows = rig.verdicts(chain)
    need(CONTROL or any(row["settings_version"] > 1 for row in rows), "the chain did not change")
    print(f"{len(chain.delivered)} of {100 * END} were delivered, untouched: {outcomes(rows)}; {findings(rows)}")
    return findings(rows)


main(job)
