"""A function is taken out of a chain. Its witness confirms that, and is then paused for 9 s while it still forwards.

On waking it sends on what its function let go meanwhile, and those untouched packets read `inject`.
With `--control` the pause begins just before the change.
"""

# Open: N1003

import os

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, udp

FUNCTION_S, RATE, END = 2.5, 100, 17


def job():
    chain, sent = Chain("web", ["", ""]), set()
    chain.at["f2"] = lambda frame, out: out(frame, FUNCTION_S)

    def make(n):
        frame = udp(4000, os.urandom(24), ident=n)
        sent.add(frame)
        return frame

    with Rig(chain) as rig:
        rig.stream(chain, RATE, 0, END, make)
        rig.later(3, rig.cli_aside, "chain", "remove-function", "web", "f2")
        rig.later(2.9 if CONTROL else 4.5, rig.pause, "witness-2")
        rig.later(13.5, rig.pause, "witness-2", False)
        rig.run(END + 6)
        rows = rig.verdicts(chain)
    need(any(row["settings_version"] > 1 for row in rows), "the chain did not change")
    need(len(sent.intersection(chain.delivered)) == len(chain.delivered), "a packet was altered or doubled")
    print(f"{len(chain.delivered)} of {len(sent)} were delivered, untouched: {outcomes(rows)}; {findings(rows)}")
    return findings(rows)


main(job)
