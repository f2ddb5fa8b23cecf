"""A link drops a query's retry a second after a new key. The retry's block is clean or intact, and no drop is told.

The link takes 1.7 s for every packet, in order, and the rest of the traffic is keepalives. The first try entered under
the old key, so it has no group to keep open, and the retry takes its arrival.

With `--unique` the other packets are all different. With `--control` the key stays.
"""

# Fixed: N1104

import sys

from rig import CONTROL, Chain, Rig, findings, main, need, port_of, udp

LAG, FAULT, END = 1.7, 4, 12


def job():
    chain, tries, sent = Chain("web", ["", ""]), [], []

    def link(frame, out):
        if port_of(frame) == 5000:
            tries.append(frame)
            if len(tries) == 2:
                return
        out(frame, LAG)

    def ask():
        sent.append(rig.now())
        rig.send(chain, udp(5000, b"query"))

    chain.at["link 2"] = link
    with Rig(chain) as rig:
        if "--unique" in sys.argv:
            rig.background(chain, 200, END)
        else:
            rig.stream(chain, 6, 0, END, lambda n: udp(7000 + n % 3, b"keepalive"))
        rig.later(FAULT - 0.02, ask)
        rig.later(FAULT + 1.48, ask)
        if not CONTROL:
            rig.later(FAULT, rig.cli_aside, "chain", "rotate-key", "web")
        rig.run(END + 8)
        rows = rig.verdicts(chain)
    need(len(tries) == 2 and chain.delivered.count(tries[0]) == 1, "the first try alone was not delivered")
    pool = [row for row in rows if row["flow"].endswith("-0")]
    near = [row for row in pool if row["first"] < sent[1] + 0.01 and sent[1] <= row["last"] + 0.002]
    need(near, "the retry has no verdict")
    told = [(row.get("reason", row["verdict"]), row.get("contents")) for row in near]
    print(f"the dropped retry's block: {told}; {findings(rows)=}")
    return all(row["verdict"] == "clean" or row.get("contents") == "intact" for row in near)


main(job)
