"""A function with `may_drop` holds keepalives for 5 s and changes nothing. They differ only in their IP ids.

The chain gets a new key meanwhile. Nobody tampered, so there must be no finding. With --nat the function also
translates them, as it may. With --control the key stays.
"""

# Fixed: N605
# Fixed: N605 --nat

import sys

from rig import A, CONTROL, Chain, Rig, findings, main, need, outcomes, udp

TRANSLATES = "--nat" in sys.argv


def keepalive(n, src=A):
    return udp(5000, b"keepalive", src=src, ident=n + 1)


def job():
    chain = Chain("web", ["may_drop = true" + '; allow = ["nat"]' * TRANSLATES])
    held = {keepalive(n): keepalive(n, bytes([203, 0, 113, 1]) if TRANSLATES else A) for n in range(62)}
    chain.at["f1"] = lambda frame, out: out(held[frame], 5) if frame in held else out(frame)
    with Rig(chain) as rig:
        rig.background(chain, 100, 19)
        rig.stream(chain, 5, 0.5, 12.8, keepalive)
        if not CONTROL:
            rig.later(6, rig.cli_aside, "chain", "rotate-key", "web")
        rig.run(24)
        rows = rig.verdicts(chain)
    need(rows and all(frame in chain.delivered for frame in held.values()), "packets were lost")
    print(f"blocks {outcomes(rows)}; findings {findings(rows)}")
    return findings(rows)


main(job)
