"""While the exit is paused, a function is taken out, and then put back with another whose witness is down.

That change waits, and the chain runs on without either. All its taps and the leaving witness answer. Yet for as long as
the change waits, no injection or reroute gets a finding. With `--control` the exit is not paused.
"""

# Open: N1112

import os
from pathlib import Path

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, udp

END = 28


def job():
    chain, spare = Chain("web", ["", ""]), Chain("spare", ["", "", ""])

    def link(frame, out):
        out(frame, link=len(chain.functions) if frame.endswith(b"round the firewall") else None)

    chain.at["link 0"] = link
    with Rig(chain, spare) as rig:
        longer = Chain("web", ["", "", ""])
        longer.vni = chain.vni
        Path(rig.folder, "new.toml").write_text(longer.toml())
        rig.kill("witness-3")
        rig.background(chain, 100, END)
        if not CONTROL:
            rig.later(0.5, rig.pause, "exit")
            rig.later(5, rig.pause, "exit", False)
        rig.later(1, rig.cli_aside, "chain", "remove-function", "web", "f2")
        rig.later(3, rig.cli_aside, "chain", "apply", "new.toml")
        for when in range(20, 25):
            rig.later(when, rig.send, chain, udp(5000, os.urandom(8) + b"forged"), len(chain.functions))
            rig.later(when + 0.5, rig.send, chain, udp(6000, os.urandom(8) + b"round the firewall"))
        rig.run(END + 4)
        rows = rig.verdicts(chain)
    need(sum(frame.endswith((b"forged", b"firewall")) for frame in chain.delivered) == 10, "the deeds did not arrive")
    need(any(row["last"] > END - 1 for row in rows), "the verdicts are behind")
    print(f"5 injections and 5 reroutes, 19 s and more after f2 left: {outcomes(rows)}; findings {findings(rows)}")
    return sum(findings(rows).values()) < 10


main(job)
