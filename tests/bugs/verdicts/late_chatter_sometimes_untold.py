"""On 24 chains a function forges ARP replies, which a later firewall holds for 0.12 s. All leave the exit.

Each must be told, but some chains miss one. With `--control` the firewall holds nothing.
"""

# Fixed: F47

import os
from functools import partial

from rig import CONTROL, Chain, Rig, findings, main, need, port_of

CHAINS, FORGED, RATE = 24, 12, 100


def forger(phase, frame, out):
    out(frame)
    second, rest = divmod(port_of(frame) - 30000, RATE)
    if rest == phase and second < FORGED:
        out(bytes.fromhex("020000000002 020000000001 0806 0001 0800 06 04 0002") + os.urandom(20))


def is_forged(frame):
    return frame[12:14] != b"\x08\0"


def firewall(frame, out):
    out(frame, 0.12 if is_forged(frame) and not CONTROL else 0)


def job():
    chains = [Chain(f"web{n}", ["", "may_drop = true"]) for n in range(CHAINS)]
    with Rig(*chains) as rig:
        for n, chain in enumerate(chains):
            chain.at.update({"f1": partial(forger, 4 * n + 3), "f2": firewall})
            rig.background(chain, RATE, FORGED + 2)
        rig.run(FORGED + 9)
        told = [sum(findings(rig.verdicts(chain)).values()) for chain in chains]
    need(all(sum(map(is_forged, chain.delivered)) == FORGED for chain in chains), "packets were lost")
    print(f"{FORGED} forged packets left each chain's exit; told: {told}")
    return min(told) < FORGED


main(job)
