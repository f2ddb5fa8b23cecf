"""A function is taken out, and 4 s later the verifiers are down for 14 s. No tap has any trouble.

Links inject and reroute long after the old path has closed. The next owner dates that closing by its own start, so its
whole replay gives no finding. With `--control` the change is a new key. `--ledger-too` stops the ledger node as well.
"""

# Fixed: N1015
# Open: N1017 --ledger-too

import os
import sys

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, udp

END = 24
DOWN = ["verifier-1", "verifier-2"] + (["ledger"] if "--ledger-too" in sys.argv else [])


def job():
    chain = Chain("web", ["", ""])

    def link(frame, out):
        out(frame, link=len(chain.functions) if frame.endswith(b"round the firewall") else None)

    chain.at["link 0"] = link
    with Rig(chain) as rig:
        rig.cli(*("chain rotate-key web" if CONTROL else "chain remove-function web f2").split())
        rig.background(chain, 100, END)
        for node in DOWN:
            rig.later(4, rig.kill, node)
            rig.later(18, rig.start, node)
        for when in range(11, 16):
            rig.later(when, rig.send, chain, udp(5000, os.urandom(8) + b"forged"), len(chain.functions))
            rig.later(when, rig.send, chain, udp(6000, os.urandom(8) + b"round the firewall"))
        rig.run(END + 5)
        rows = rig.verdicts(chain)
    need(sum(frame.endswith((b"forged", b"firewall")) for frame in chain.delivered) == 10, "the deeds did not arrive")
    need(any(row["last"] > END - 1 for row in rows), "the verdicts are behind")
    print(f"5 injections and 5 reroutes: {outcomes(rows)}; findings {findings(rows)}")
    return sum(findings(rows).values()) < 10


main(job)
