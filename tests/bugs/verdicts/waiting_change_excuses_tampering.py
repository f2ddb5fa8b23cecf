"""A function is taken out, and 2 s later another is inserted whose witness is down, so that change waits.

The chain runs on, and the witness that left has answered. Yet for as long as the change waits, no injection or reroute
gets a finding. With `--late` the insertion comes after 4.5 s, and with `--control` after 9 s.
"""

# Fixed: N1005

import os
import sys

from rig import CONTROL, FUNCTION, HOST, Chain, Rig, findings, main, need, outcomes, udp

GAP, END = 9 if CONTROL else 4.5 if "--late" in sys.argv else 2, 28


def job():
    chain, spare = Chain("web", ["", ""]), Chain("spare", ["", "", ""])

    def link(frame, out):
        if frame.endswith(b"round the firewall"):
            return rig.send(chain, frame, len(chain.functions))
        out(frame)

    chain.at["link 0"] = link
    insert = f"chain insert-function web f3 --witness witness-3 --address {HOST}:{FUNCTION + 2}"
    with Rig(chain, spare) as rig:
        rig.kill("witness-3")
        rig.background(chain, 100, END)
        rig.later(1, rig.cli_aside, "chain", "remove-function", "web", "f2")
        rig.later(1 + GAP, rig.cli_aside, *insert.split())
        for when in range(20, 25):
            rig.later(when, rig.send, chain, udp(5000, os.urandom(8) + b"forged"), len(chain.functions))
            rig.later(when + 0.5, rig.send, chain, udp(6000, os.urandom(8) + b"round the firewall"))
        rig.run(END + 4)
        rows = rig.verdicts(chain)
    need(sum(frame.endswith((b"forged", b"firewall")) for frame in chain.delivered) == 10, "the deeds did not arrive")
    print(f"5 injections and 5 reroutes, 19 s and more after f2 left: {outcomes(rows)}; findings {findings(rows)}")
    return sum(findings(rows).values()) < 10


main(job)
