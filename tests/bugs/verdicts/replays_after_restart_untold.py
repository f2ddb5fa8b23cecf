"""Soon after the exit has restarted, a quick link replays 80 unique packets. None is told as injected.

Every 0.2 s the link holds one other packet for 0.3 s, which is within the limits. That must not give the packets
that pass it an arrival to spare.

With `--new-key` the key is rotated instead. With `--control` the link holds nothing.
"""

# Fixed: N1101
# Fixed: N1101 --new-key

import os
import sys

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp

FAULT, FROM, END, HELD, REPLAYED = 3, 4.3, 10, 6000, 5000


def job():
    chain = Chain("web", ["", ""])

    def link(frame, out):
        out(frame, 0.3 if port_of(frame) == HELD and not CONTROL else 0)
        if port_of(frame) == REPLAYED:
            out(frame, 2)

    chain.at["link 2"] = link
    with Rig(chain) as rig:
        rig.background(chain, 50, END)
        if "--new-key" in sys.argv:
            rig.later(FAULT, rig.cli_aside, "chain", "rotate-key", "web")
        else:
            rig.later(FAULT, rig.kill, "exit")
            rig.later(FAULT, rig.start, "exit")
        rig.stream(chain, 5, FAULT, FAULT + 3, lambda n: udp(HELD, os.urandom(9)))
        rig.stream(chain, 50, FROM, FROM + 1.59, lambda n: udp(REPLAYED, os.urandom(9)))
        rig.run(END + 6)
        rows = rig.verdicts(chain)
    need(sum(port_of(frame) == REPLAYED for frame in chain.delivered) == 160, "80 packets were not delivered twice")
    need(max(row["last"] for row in rows) > END - 1, "the verdicts did not catch up")
    print(f"80 unique packets were delivered twice: {outcomes(rows)}, findings {findings(rows)}")
    return findings(rows).get("inject at f2>exit", 0) < 80


main(job)
