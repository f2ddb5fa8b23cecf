"""A link drops a query's retry soon after the tap at its far end restarted. The retry's block is clean, and no
finding is told.

The link takes 2.4 s for every packet, in order. The first try is on it while the tap restarts, and is delivered. Since
the tap was blind when it was sent, it is excused and not awaited, and the retry of 2.2 s later takes its arrival.

The tap is the first witness, or with `--exit` the exit. With `--control` it does not restart.
"""

# Fixed: N1020
# Fixed: N1020 --exit

import sys

from rig import CONTROL, Chain, Rig, findings, main, need, port_of, udp

TAP, LINK = ("exit", "link 2") if "--exit" in sys.argv else ("witness-1", "link 0")
LAG, RESTART, END = 2.4, 5, 12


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

    chain.at[LINK] = link
    with Rig(chain) as rig:
        rig.background(chain, 200, END)
        rig.later(RESTART - 0.02, ask)
        rig.later(RESTART + 2.18, ask)
        if not CONTROL:
            rig.later(RESTART, rig.kill, TAP)
            rig.later(RESTART, rig.start, TAP)
        rig.run(END + 6)
        rows = rig.verdicts(chain)
    need(len(tries) == 2 and chain.delivered.count(tries[0]) == 1, "the first try alone was not delivered")
    near = [row for row in rows if row["packets"] and row["first"] < sent[1] + 0.01 and sent[1] <= row["last"]]
    # The tagger may give a connection that repeats a packet its own flow. No other connection has one.
    near = [row for row in near if not row["flow"].endswith("-0")] or near
    need(near, "the retry has no verdict")
    print(f"the dropped retry's block: {[row.get('reason', row['verdict']) for row in near]}; {findings(rows)=}")
    return all(row["verdict"] == "clean" or row.get("contents") == "intact" for row in near)


main(job)
