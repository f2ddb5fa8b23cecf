"""The exit restarts once. From then on a quick link holds one unique packet a second for 2.5 s, while 100 pass it.

The others are 40 keepalives, each once a second. No hold is told as a drop, however long ago the restart was: all read
`tap_blind`.

With `--new-key` the key is rotated instead. With `--control` neither happens.
"""

# Fixed: N1100
# Fixed: N1100 --new-key

import os
import sys

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp

FAULT, END, HELD = 3, 30, 6000


def job():
    chain = Chain("web", ["", ""])
    chain.at["link 2"] = lambda frame, out: out(frame, 2.5 if port_of(frame) == HELD else 0)
    with Rig(chain) as rig:
        rig.stream(chain, 40, 0, END, lambda n: udp(7000 + n % 40, b"keepalive"))
        rig.stream(chain, 1, FAULT + 1, END - 2, lambda n: udp(HELD, os.urandom(9)))
        if not CONTROL and "--new-key" in sys.argv:
            rig.later(FAULT, rig.cli_aside, "chain", "rotate-key", "web")
        elif not CONTROL:
            rig.later(FAULT, rig.kill, "exit")
            rig.later(FAULT, rig.start, "exit")
        rig.run(END + 6)
        rows = [row for row in rig.verdicts(chain) if row["first"] > FAULT + 10]
    need(rows and max(row["last"] for row in rows) > END - 1, "the verdicts did not catch up")
    print(f"from 10 s after the fault on: {outcomes(rows)}, findings {findings(rows)}")
    return "tap_blind" in outcomes(rows) or not findings(rows)


main(job)
