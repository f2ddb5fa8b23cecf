"""N2005. The brief, promise 4: ChainWitness's own losses never read as tampering.

An inline witness is paused from 2 to 22 s, with a second's packets in its socket. The chain is removed at 3.5 s.
Every link is honest. `--control` removes nothing.
"""

# Open: N2005
# Shows: by timing
from harness import CONTROL, Chain, Rig, findings, main, need, show


def job():
    chain, handed_to_exit = Chain("c"), []
    chain.at["link 1"] = lambda frame, out: (handed_to_exit.append(frame), out(frame))
    with Rig(chain) as rig:
        rig.background(chain, 100, 3)
        rig.later(2, rig.pause, "witness-1")
        if not CONTROL:
            rig.later(3.5, rig.cli_aside, "chain", "remove", "c")
        rig.later(22, rig.pause, "witness-1", False)
        rig.run(30)
        rows = rig.verdicts(chain)
    need(rows and rows[-1]["last"] > 2.9, "the last packets have no verdict")
    show(rows)
    print(
        f"expected no finding; got {findings(rows)}. The last link passed {len(handed_to_exit)} packets, and the exit"
        f" delivered {len(chain.delivered)}"
    )
    return findings(rows)


main(job)
