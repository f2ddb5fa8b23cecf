"""A function left a chain long ago. Links inject and reroute in the last second before the chain is removed.

The removal makes the verifier expect that function's packets again, so the deeds get no finding.
With `--backlog` they are spread over 5 s in which the tagger's calls are cut off. With `--control` the earlier change
is a new key.
"""

# Fixed: N1006
# Fixed: N1006 --backlog

import os
import subprocess
import sys

from rig import CONTROL, TAGGER, Chain, Rig, findings, main, need, outcomes, udp

BACKLOG, REMOVAL = "--backlog" in sys.argv, 24
CUT = f"table ip cut {{ chain c {{ type filter hook output priority 0; tcp sport {TAGGER} drop; }}; }}"


def job():
    chain = Chain("web", ["", ""])

    def link(frame, out):
        out(frame, link=len(chain.functions) if frame.endswith(b"round the firewall") else None)

    chain.at["link 0"] = link
    with Rig(chain) as rig:
        rig.cli(*("chain rotate-key web" if CONTROL else "chain remove-function web f2").split())
        rig.background(chain, 100, REMOVAL)
        for when in (12, *(REMOVAL - (n + 1) * (0.8 if BACKLOG else 0.05) for n in range(5))):
            rig.later(when, rig.send, chain, udp(5000, os.urandom(8) + b"forged"), len(chain.functions))
            rig.later(when, rig.send, chain, udp(6000, os.urandom(8) + b"round the firewall"))
        if BACKLOG:
            rig.later(REMOVAL - 4.5, subprocess.Popen, ["nft", CUT])
            rig.later(REMOVAL + 0.5, subprocess.Popen, ["nft", "delete table ip cut"])
        rig.later(REMOVAL, rig.cli_aside, "chain", "remove", "web")
        rig.run(REMOVAL + 9)
        rows = rig.verdicts(chain)
    need(sum(frame.endswith((b"forged", b"firewall")) for frame in chain.delivered) == 12, "the deeds did not arrive")
    need(sum(findings(row for row in rows if row["first"] < 13).values()) == 2, "the old path was not closed at 12 s")
    print(f"6 injections and 6 reroutes: {outcomes(rows)}; findings {findings(rows)}")
    return sum(findings(rows).values()) < 12


main(job)
