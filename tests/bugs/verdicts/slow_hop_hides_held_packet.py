"""A link takes 0.9 s for every packet, and keeps five unique ones for 1.8 s more, while 54 later ones pass each.

The limit is 400 ms after a later packet has passed. No drop is told, and their blocks are clean or intact. No tap has
any trouble.

With `--control` the link takes no time for the others.
"""

# Fixed: N1103

import os

from rig import CONTROL, Chain, Rig, findings, main, need, port_of, udp

LAG, HOLD, END, HELD = 0 if CONTROL else 0.9, 1.8, 16, range(6000, 6005)


def job():
    chain, sent = Chain("web", ["", ""]), []

    def send(port):
        sent.append(rig.now())
        rig.send(chain, udp(port, os.urandom(9)))

    chain.at["link 1"] = lambda frame, out: out(frame, LAG + HOLD * (port_of(frame) in HELD))
    with Rig(chain) as rig:
        rig.background(chain, 30, END)
        for n, port in enumerate(HELD):
            rig.later(3 + 2.1 * n, send, port)
        rig.run(END + 6)
        rows = rig.verdicts(chain)
    near = [row for row in rows for time in sent if row["first"] - 0.002 < time < row["last"] + 0.002]
    need(len(near) >= len(HELD) - 1, "the held packets have no verdicts")
    print(f"their blocks: {[row.get('contents', row['verdict']) for row in near]}, findings {findings(rows)}")
    return findings(rows).get("drop at f1>f2", 0) < len(HELD)


main(job)
