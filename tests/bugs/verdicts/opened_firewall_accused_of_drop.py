"""A NAT firewall blocks one copy of a keepalive, as `may_drop` lets it. The operator then takes `may_drop` away, and
the firewall passes every later copy. None may read `drop at f1`. With --control no copy is blocked."""

# Fixed: N755

import os
from pathlib import Path

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, udp


def job():
    plans = {"retry": [1, 3.5], "every-2s": [1, 3, 5, 7, 9], "burst": [1, 1.05, 1.1, 3.5, 3.55, 3.6]}
    chains = [Chain(f"{kind}-{n}", ['may_drop = true; allow = ["nat"]']) for kind in plans for n in range(3)]
    data, stands = os.urandom(30), False
    enters, leaves = udp(4000, data), udp(4000, data, src=bytes([203, 0, 113, 7]))
    with Rig(*chains) as rig:
        for chain in chains:
            chain.at["f1"] = lambda frame, out: (rig.now() < 2 and not CONTROL) or out(leaves)
            for when in plans[chain.name[:-2]]:
                rig.later(when, rig.send, chain, enters)
            chain.functions = ['allow = ["nat"]']
        Path(rig.folder, "new.toml").write_text("".join(chain.toml() for chain in chains))
        rig.later(1.5, rig.cli_aside, "chain", "apply", "new.toml")
        rig.run(17)
        for chain in chains:
            passed = [when for when in plans[chain.name[:-2]] if when > 2 or CONTROL]
            need(chain.delivered == [leaves] * len(passed), "packets were lost")
            rows = rig.verdicts(chain)
            print(chain.name, findings(rows), outcomes(rows))
            stands |= bool(findings(rows))
    return stands


main(job)
