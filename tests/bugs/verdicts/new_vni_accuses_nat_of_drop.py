"""An honest NAT takes 300 ms. A datagram is inside when the chain gets a new VNI, so the witness itself discards it
(K84). The client sends it again 2 s later, and it arrives. That copy must not read `drop at f1`.
With --control the first datagram has left before the change."""

# Fixed: N756

import os
from pathlib import Path

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, udp


def job():
    chains = [Chain(f"c{n}", ['allow = ["nat"]']) for n in range(3)]
    data, stands = os.urandom(30), False
    enters, leaves = udp(4000, data), udp(4000, data, src=bytes([203, 0, 113, 7]))
    with Rig(*chains) as rig:
        rig.chains = chains * 2
        for chain in chains:
            chain.at["f1"] = lambda frame, out: out(leaves, 0.3)
            rig.later(0.2 if CONTROL else 0.98, rig.send, chain, enters)
            rig.later(3, rig.send, chain, enters)
        rig.run(1)
        for chain in chains:
            chain.vni += len(chains)
        Path(rig.folder, "new.toml").write_text("".join(chain.toml() for chain in chains))
        rig.cli_aside("chain", "apply", "new.toml")
        rig.run(11)
        for chain in chains:
            need(chain.delivered, "the retry did not arrive")
            rows = rig.verdicts(chain)
            print(chain.name, len(chain.delivered), findings(rows), outcomes(rows))
            stands |= bool(findings(rows))
    return stands


main(job)
