"""A packet waits in a paused inline tagger's socket, and its block is dated when the tagger wakes.

With `--control` the tagger is not paused.
"""

# Fixed: N917

from rig import CONTROL, Chain, Rig, main, need, udp


def job():
    chain = Chain("web", [""])
    with Rig(chain) as rig:
        rig.pause("tagger", not CONTROL)
        rig.run(1)
        rig.send(chain, udp(4000, b"waits"))
        came = rig.now()
        rig.run(came + 3)
        rig.pause("tagger", False)
        rows = []
        while not rows and rig.now() < 30:
            rig.run(rig.now() + 1)
            rows = [row for row in rig.verdicts(chain) if row["packets"] > 0]
    need(len(rows) == 1, f"the packet has {len(rows)} verdicts")
    print(f"it came at {came:.2f} s, and its block is dated {rows[0]['first']:.2f} s")
    return rows[0]["first"] > came + 1


main(job)
