"""A quiet chain's NAT firewall blocks a datagram. The chain gets a new key. The client sends the datagram again, and
the firewall lets it out, translated. Its block must not read clean with a policy drop, whether it is delivered
("honest") or the last link drops it ("harmed"). With --control the key stays."""

# Fixed: N753

import os

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, udp


def job():
    functions = ['may_drop = true; allow = ["nat"]']
    chains = [Chain(f"{kind}-{n}", functions) for kind in ("honest", "harmed") for n in range(4)]
    data, stands = os.urandom(30), False
    enters, leaves = udp(4000, data), udp(4000, data, src=bytes([203, 0, 113, 7]))
    with Rig(*chains) as rig:
        for chain in chains:
            chain.at["f1"] = lambda frame, out: out(frame) if frame != enters else rig.now() < 2 or out(leaves)
            if "harmed" in chain.name:
                chain.at["link 1"] = lambda frame, out: frame == leaves or out(frame)
            for when in (1, 3.5):
                rig.later(when, rig.send, chain, enters)
            rig.stream(chain, 100, 3.6, 7, lambda n: udp(30000 + n, os.urandom(24), ident=n))  # These carry the MAC.
            if not CONTROL:
                rig.later(1.3, rig.cli_aside, "chain", "rotate-key", chain.name)
        rig.run(11)
        for chain in chains:
            need(chain.delivered.count(leaves) == ("honest" in chain.name), "wrong packets were delivered")
            rows = [row for row in rig.verdicts(chain) if row["last"] > 3.4 and row["first"] < 3.6]
            print(chain.name, outcomes(rows), [row.get("policy_drops") for row in rows], findings(rows))
            stands |= any(row["verdict"] == "clean" and row.get("policy_drops") for row in rows)
    return stands


main(job)
